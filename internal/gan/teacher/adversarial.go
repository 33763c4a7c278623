package teacher

import (
	"fmt"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/gan/finder"
	"github.com/sketchmix/sketchmix/internal/gan/unet"
	"github.com/sketchmix/sketchmix/internal/nn"
)

const (
	// A step trains on batchSize crops of cropSize pixels.
	batchSize = 4
	cropSize  = 64
	// Muon's learning rates for the kernels, and Adam's for the tile.
	generatorRate, criticRate, tileRate = 0.025, 0.025, 0.004
	// toneSigma is the blur, in pixels at size 128, under which generated and real sketches are compared. With less,
	// a hatch or stipple whose phase differs from the real one counts as an error, and turns gray.
	toneSigma = 1.5
	// The weights of the other losses, where the tone loss of blank paper is 1.
	adversarialWeight, maxEdgeWeight = 1.2, 0.42
	// The band-pass filter of the edge reward, in pixels at size 128.
	edgeFineSigma, edgeCoarseSigma = 0.6, 2
	// pixelWeight is the share of an unblurred error, which removes the dots that the blurred one does not see.
	pixelWeight = 0.12
	// instanceNoise is added to the critic's input, so that it cannot tell real sketches by their exactly white paper.
	instanceNoise = 0.02
	// averagingRate is the rate of the moving average of the weights, which removes the oscillation of adversarial training.
	averagingRate = 0.02
)

// critic is the teacher's private discriminator. It sees only sketches, so displaced lines do not reveal the real ones.
type critic struct {
	parameters nn.Parameters
	layers     []nn.Layer
	// logits has a projection for each layer but the first, which judges texture at that layer's scale.
	logits []nn.Layer
}

func newCritic(random *rand.Rand, optimizer *nn.Optimizer) *critic {
	c := &critic{}
	newLayer := func(size, inputCount, outputCount int, deviation float32) nn.Layer {
		layer := nn.NewLayer(fmt.Sprint("critic", len(c.parameters)/2), size, inputCount, outputCount)
		nn.FillNormal(layer.Kernel.Values, deviation, random)
		c.parameters = append(c.parameters, layer.Kernel, layer.Bias)
		if optimizer.AddAdam(criticRate, layer.Bias); outputCount > 1 {
			optimizer.AddMuon(criticRate, layer.Kernel)
		} else {
			optimizer.AddAdam(criticRate, layer.Kernel)
		}
		return layer
	}
	c.layers = []nn.Layer{newLayer(5, 1, 32, 1), newLayer(3, 32, 32, 1), newLayer(3, 32, 48, 1)}
	c.logits = []nn.Layer{newLayer(1, 32, 1, 0.1), newLayer(1, 48, 1, 0.1)}
	return c
}

// addLoss adds weight times the least-squares loss of classifying sketches as label: 1 is real and 0 is generated.
func (c *critic) addLoss(tape *nn.Tape, sketches *nn.Tensor, label, weight float32, random *rand.Rand) {
	const inputGain = 3 // Ink has an RMS near 1/3.
	// Without a random shift, the strides of the critic leave a checkerboard in the generator's lines.
	const maxShift = 4
	top, left := random.IntN(maxShift), random.IntN(maxShift)
	sketches = tape.Crop(sketches, top, left, sketches.Height-maxShift, sketches.Width-maxShift)
	noise := tape.NewInput(sketches.Shape)
	clear(noise.Values)
	addNoise(noise.Values, instanceNoise, random)
	hidden := tape.Combine(sketches, inputGain, noise, inputGain)
	for index, layer := range c.layers {
		if hidden = tape.ApplyLeakyReLUInPlace(tape.ApplyLayer(hidden, layer, 2), unet.Slope); index > 0 {
			tape.AddSquaredError(tape.ApplyAffine(tape.ApplyLayer(hidden, c.logits[index-1], 1), 1, 0.5-label), nil, weight/2)
		}
	}
}

// sampleCrops returns the same random crops of prepared photos, of their registered sketches and of the sketches as drawn.
func (r *run) sampleCrops(random *rand.Rand) (crops inputs, targets, reals *nn.Tensor) {
	size := r.pairs.Size
	side := min(cropSize, size)
	crops = r.live.newInputs(&r.tape, batchSize, side)
	targets, reals = r.tape.NewInput(crops.photos.WithChannels(1)), r.tape.NewInput(crops.photos.WithChannels(1))
	for image := range batchSize {
		index, top, left := random.IntN(len(r.registered)), random.IntN(size-side+1), random.IntN(size-side+1)
		crops.loadCrop(image, r.prepared[index], size, top, left)
		for y := range side {
			start := (top+y)*size + left
			convertInk(targets.Values[targets.GetOffset(image, y, 0):], r.registered[index][start:][:side])
			convertInk(reals.Values[reals.GetOffset(image, y, 0):], r.pairs.GetSketch(index)[start:][:side])
		}
	}
	return crops, targets, reals
}

func convertInk(destination []float32, inks []uint8) {
	for index, ink := range inks {
		destination[index] = float32(ink) * (1.0 / 255)
	}
}

// trainStep updates the generator, the critic and the moving average once.
func (r *run) trainStep() {
	random, tape := rand.New(rand.NewPCG(r.options.Seed, uint64(r.stepIndex)+1)), &r.tape
	tape.Reset()
	crops, targets, reals := r.sampleCrops(random)
	fakes := r.live.generateSketches(tape, crops, r.matchTileOffsets(targets, random), random)
	interior := r.selectInterior(crops.photos)
	residuals := r.removeWaves(tape.Combine(fakes, 1, r.compensateTargets(targets, fakes, interior), -1))
	residuals = r.widenToneLoss(residuals, interior)
	tape.AddSquaredError(residuals, nil, pixelWeight*r.toneWeight)
	tape.AddSquaredError(tape.Blur(residuals, r.toneTaps), nil, r.toneWeight)
	if len(r.warps) > 0 {
		r.addEdgeReward(crops.photos, fakes, targets, interior)
	}
	// The adversarial loss fades in, once the generator draws lines and the critic tells them from real ones.
	if ramp := min(1, 10*float32(r.stepIndex)/float32(r.plan.stepCount)-0.5); ramp > 0 {
		r.critic.parameters.SetTrainable(false)
		r.critic.addLoss(tape, fakes, 1, ramp*adversarialWeight, random)
	}
	tape.Backpropagate()
	r.critic.parameters.SetTrainable(true)
	r.critic.addLoss(tape, tape.WrapValues(fakes.Shape, fakes.Values), 0, 1, random)
	r.critic.addLoss(tape, reals, 1, 1, random)
	tape.Backpropagate()
	r.optimizer.ApplyStep(unet.ComputeRateFactor(r.stepIndex, r.plan.stepCount))
	r.stepIndex++
	rate, averages := min(1, max(averagingRate, 8/float32(r.stepIndex))), r.average.ListParameters()
	for index, parameter := range r.live.ListParameters() {
		nn.CombineValues(averages[index].Values, averages[index].Values, 1-rate, parameter.Values, rate)
	}
}

// selectInterior returns a soft mask of the garments without their outlines.
func (r *run) selectInterior(photos *nn.Tensor) *nn.Tensor {
	coverage := r.tape.Blur(r.tape.SliceChannels(photos, 0, 1), r.coarseTaps)
	return r.tape.Clamp(r.tape.ApplyAffine(coverage, 5/finder.MaskValue, -4), 0, 1) // 0 up to a coverage of 80%
}

// compensateTargets darkens the interior of targets while the teacher draws too little ink there. The critic forbids gray, and the
// tone loss then prefers blank paper to a stroke whose position the photo does not determine.
func (r *run) compensateTargets(targets, fakes, interior *nn.Tensor) *nn.Tensor {
	const meanRate, strength, minInk = 0.01, 1.5, 0.005
	for index, ink := range []*nn.Tensor{targets, fakes} {
		r.inkMeans[index] += meanRate * (nn.ComputeDotProduct(ink.Values, interior.Values)/float32(len(ink.Values)) - r.inkMeans[index])
	}
	gain := max(strength*(r.inkMeans[0]-r.inkMeans[1])/(r.inkMeans[0]+minInk), 0)
	return r.tape.Multiply(targets, r.tape.ApplyAffine(interior, gain, 1))
}
