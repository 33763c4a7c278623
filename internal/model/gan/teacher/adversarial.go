package teacher

import (
	"fmt"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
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

// newCritic returns a critic of zeros.
func newCritic() *critic {
	c := &critic{}
	newLayer := func(size, inputCount, outputCount int) nn.Layer {
		layer := nn.NewLayer(fmt.Sprint("critic", len(c.parameters)/2), size, inputCount, outputCount)
		c.parameters = append(c.parameters, layer.Kernel, layer.Bias)
		return layer
	}
	c.layers = []nn.Layer{newLayer(5, 1, 32), newLayer(3, 32, 32), newLayer(3, 32, 48)}
	c.logits = []nn.Layer{newLayer(1, 32, 1), newLayer(1, 48, 1)}
	return c
}

func (c *critic) startTraining(random *rand.Rand, optimizer *nn.Optimizer) {
	for _, layer := range c.layers {
		nn.FillNormal(layer.Kernel.Values, 1, random)
		optimizer.AddAdam(criticRate, layer.Bias)
		optimizer.AddMuon(criticRate, layer.Kernel)
	}
	for _, layer := range c.logits {
		nn.FillNormal(layer.Kernel.Values, 0.1, random)
		optimizer.AddAdam(criticRate, layer.Bias, layer.Kernel)
	}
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

func convertInk(destination []float32, inks []uint8) {
	for index, ink := range inks {
		destination[index] = float32(ink) * (1.0 / 255)
	}
}

// addToneLosses adds the generator's losses, other than the critic's, to the gradients of b.fakes.
func (r *run) addToneLosses(b batch) {
	tape, fakes, targets := &r.tape, b.fakes, b.targets
	interior := r.selectInterior(b.photos)
	residuals := r.removeWaves(tape.Combine(fakes, 1, r.compensateTargets(targets, fakes, interior), -1))
	residuals = r.maskRareResiduals(residuals, b)
	r.amplifyMeanErrors(residuals, b.positions, fakes, interior)
	residuals = r.widenToneLoss(residuals, interior)
	tape.AddSquaredError(residuals, nil, pixelWeight*r.toneWeight)
	tape.AddSquaredError(tape.Blur(residuals, r.toneTaps), nil, r.toneWeight)
	if len(r.warps) > 0 {
		r.addEdgeReward(b.photos, fakes, targets, interior)
	}
	tape.Backpropagate()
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
