package network

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

const (
	planeCount = kernel.NoisePlaneCount
	// outputScale maps activations of unit scale to the range of ink.
	outputScale = 0.45
)

// Generator draws a sketch of a prepared photo. A U-Net gives each pixel's ink, and the gains with which three trained
// noise planes are added to it. Each image takes its own random crop of each plane, which is the source of random strokes.
type Generator struct {
	body   unet
	output nn.Layer
	// Planes are periodic in both directions.
	Planes *nn.Parameter
}

// NewGenerator returns a generator of zeros, whose noise planes repeat every planeSize pixels.
func NewGenerator(architecture Architecture, planeSize int) *Generator {
	body := newUNet("body", architecture)
	return &Generator{
		body: body, output: nn.NewLayer("output", 1, body.getFeatureCount(), 4*(1+planeCount)),
		Planes: nn.NewParameter("planes", nn.NewShape(planeCount, planeSize, planeSize, 1)),
	}
}

// ListParameters returns all weights.
func (g *Generator) ListParameters() nn.Parameters {
	return slices.Concat(listWeights(g.body.layers...), g.body.position, nn.Parameters{g.output.Kernel, g.output.Bias, g.Planes})
}

// Initialize sets random weights.
func (g *Generator) Initialize(random *rand.Rand) {
	InitializeKernels(listWeights(g.body.layers...), random)
	g.ResetStyle(random)
}

// StartFrom copies the U-Net of d, which has the same architecture and already computes the style's features. It freezes the
// encoder, and calls ResetStyle.
func (g *Generator) StartFrom(d *Discriminator, random *rand.Rand) {
	for index, layer := range d.body.layers {
		layer.FoldModulation(g.body.layers[index])
	}
	for index, kernel := range d.body.position {
		copy(g.body.position[index].Values, kernel.Values)
	}
	append(listWeights(g.body.layers[:g.body.countEncoderLayers()]...), g.body.position...).SetTrainable(false)
	g.ResetStyle(random)
}

// CopyTone follows StartFrom, and makes the generator draw the tone that d predicts with faint noise, instead of a uniform gray.
// The first hatchCount planes hold lines.
func (g *Generator) CopyTone(d *Discriminator, hatchCount int) {
	const noiseBias, hatchBias = 0.5, 1.5 // From noiseBias, a grid of dots sometimes fades away.
	for channel := range g.output.Bias.Values {
		if g.output.Bias.Values[channel] = noiseBias; channel%(1+planeCount) <= hatchCount {
			g.output.Bias.Values[channel] = hatchBias
		}
	}
	// The first channel of an embedding is toneGain times the ink.
	for ink := 0; ink < g.output.Kernel.ChannelCount; ink += 1 + planeCount {
		g.output.SetFlatResponse(ink, d.projection, 0, projectionScale/toneGain/outputScale)
	}
}

// FixPlanes sets the noise planes to values, followed by zeros, and excludes them from training.
func (g *Generator) FixPlanes(values []float32) {
	clear(g.Planes.Values[copy(g.Planes.Values, values):])
	nn.Parameters{g.Planes}.SetTrainable(false)
}

// GetDecoder returns the layers that follow the encoder, in an architecture with a gate.
func (g *Generator) GetDecoder() (block, gate, output nn.Layer) {
	layers := g.body.layers[g.body.countEncoderLayers():]
	return layers[0], layers[1], g.output
}

// ResetStyle keeps the features of the photo, and makes the generator draw faint noise.
func (g *Generator) ResetStyle(random *rand.Rand) {
	// Ink and gains start near 0.2: a plane with a gain of 0 gets no gradient.
	const kernelDeviation, initialBias, planeDeviation = 0.1, 2, 0.5
	fillUniform(g.output.Kernel.Values, kernelDeviation, random)
	for i := range g.output.Bias.Values {
		g.output.Bias.Values[i] = initialBias
	}
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	size := g.Planes.Width
	// Smooth planes let long dashes and wobble form, which gradient descent does not reach from white noise.
	for index, sigma := range [planeCount]float32{0.3, 0.8, 1.8} {
		noise := tape.NewInput(nn.NewShape(1, size, size, 1))
		nn.FillNormal(noise.Values, 1, random)
		values := tape.Blur(noise, nn.NewGaussianTaps(float64(sigma))).Values
		scale := planeDeviation * float32(size) / float32(math.Sqrt(float64(nn.ComputeDotProduct(values, values))))
		nn.CombineValues(g.Planes.Values[index*size*size:][:size*size], values, scale, values, 0)
	}
}

// Generate returns ink from 0 to 1 for a batch of prepared photos.
func (g *Generator) Generate(tape *nn.Tape, photos *nn.Tensor, random *rand.Rand) *nn.Tensor {
	return g.drawInk(tape, g.computeOutput(tape, g.EncodePhotos(tape, photos)), random)
}

// EncodePhotos returns the features of the U-Net's encoder.
func (g *Generator) EncodePhotos(tape *nn.Tape, photos *nn.Tensor) *nn.Tensor {
	return g.body.applyEncoder(tape, photos, skipLayer)
}

// GenerateTwice takes a result of EncodePhotos, and returns two unclamped sketches with independent noise. The first hatchCount
// planes hold dark lines, and their negative gains, which would draw light ones, are added to the loss.
func (g *Generator) GenerateTwice(tape *nn.Tape, encoded *nn.Tensor, hatchCount int, random *rand.Rand) (first, second *nn.Tensor) {
	const negativeGainWeight = 16
	output := g.computeOutput(tape, encoded)
	if hatchCount > 0 {
		signs := tape.NewInput(g.output.Bias.Shape)
		for channel := range signs.Values {
			index := channel%(1+planeCount) - 1
			signs.Values[channel] = -plane.ConvertBool(index >= 0 && index < hatchCount)
		}
		tape.AddSquaredError(tape.ApplyLeakyReLU(tape.ScaleChannels(output, signs), 0), nil, negativeGainWeight)
	}
	return g.injectNoise(tape, output, random), g.injectNoise(tape, output, random)
}

// GenerateVariants takes a result of EncodePhotos, and returns count sketches with independent noise.
func (g *Generator) GenerateVariants(tape *nn.Tape, encoded *nn.Tensor, count int, random *rand.Rand) (sketches []*nn.Tensor) {
	output := g.computeOutput(tape, encoded)
	for range count {
		sketches = append(sketches, g.drawInk(tape, output, random))
	}
	return sketches
}

func (g *Generator) computeOutput(tape *nn.Tape, encoded *nn.Tensor) *nn.Tensor {
	return tape.ApplyLayer(g.body.applyDecoder(tape, encoded, skipLayer), g.output, 1)
}

func (g *Generator) drawInk(tape *nn.Tape, output *nn.Tensor, random *rand.Rand) *nn.Tensor {
	return tape.Clamp(g.injectNoise(tape, output, random), 0, 1)
}

// injectNoise returns the full-size ink for the output layer's result.
func (g *Generator) injectNoise(tape *nn.Tape, output *nn.Tensor, random *rand.Rand) *nn.Tensor {
	noise := tape.CropPeriodic(&g.Planes.Tensor, output.BatchSize, 2*output.Height, 2*output.Width, random.Uint64())
	return tape.MixNoise(output, noise, outputScale)
}

// Draw returns the sketch of one square prepared photo. It is safe for concurrent use.
func (g *Generator) Draw(prepared []uint8, seed uint64) []uint8 {
	return g.DrawVariants(prepared, seed)[0]
}

// DrawVariants is Draw for each of seeds, with one pass through the U-Net.
func (g *Generator) DrawVariants(prepared []uint8, seeds ...uint64) (sketches [][]uint8) {
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	channelCount := g.body.architecture.ChannelCount
	size := int(math.Sqrt(float64(len(prepared) / channelCount)))
	photo := tape.NewInput(nn.NewShape(1, size, size, channelCount))
	ConvertPhoto(photo.Values, prepared)
	output := g.computeOutput(tape, g.EncodePhotos(tape, photo))
	for _, seed := range seeds {
		ink := g.drawInk(tape, output, rand.New(rand.NewPCG(seed, seed)))
		sketches = append(sketches, plane.EncodeBytes(plane.Plane{Width: size, Height: size, Values: ink.Values}))
	}
	return sketches
}
