package teacher

import (
	"fmt"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

const (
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

func (c *critic) startTraining(random *rand.Rand, optimizer *nn.Optimizer, rate float32) {
	for _, layer := range c.layers {
		nn.FillNormal(layer.Kernel.Values, 1, random)
		optimizer.AddAdam(rate, layer.Bias)
		optimizer.AddMuon(rate, layer.Kernel)
	}
	for _, layer := range c.logits {
		nn.FillNormal(layer.Kernel.Values, 0.1, random)
		optimizer.AddAdam(rate, layer.Bias, layer.Kernel)
	}
}

// addLoss adds weight times the least-squares loss of classifying the first fakeCount of sketches as generated, and the others as real.
func (c *critic) addLoss(tape *nn.Tape, sketches *nn.Tensor, fakeCount int, weight float32, random *rand.Rand) {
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
		if hidden = tape.ApplyActivatedLayer(hidden, layer, 2, unet.Slope); index > 0 {
			logits := tape.ApplyLayer(hidden, c.logits[index-1], 1)
			labels, fakeLength := tape.NewInput(logits.Shape), fakeCount*logits.Height*logits.Width
			for pixel := range labels.Values {
				labels.Values[pixel] = plane.ConvertBool(pixel >= fakeLength) - 0.5
			}
			tape.AddSquaredError(logits, labels, weight/2)
		}
	}
}

func convertInk(destination []float32, inks []uint8) {
	kernel.ConvertBytes(destination, inks, 1.0/255, 0)
}

// addToneLosses adds the generator's losses, other than the critic's, to the gradients of fakes.
func (s *shard) addToneLosses(e example, fakes *nn.Tensor) {
	tape, targets := s.tape, e.targets
	interior := s.selectInterior(e.photos, s.coarseTaps)
	marked := s.selectMarkedRegion(e.photos, interior)
	residuals := s.removeWaves(tape.Combine(fakes, 1, s.compensateTargets(targets, fakes, marked), -1))
	residuals = s.maskRareResiduals(residuals, e)
	s.amplifyMeanErrors(residuals, e.positions, fakes, interior)
	residuals = s.widenToneLoss(residuals, marked)
	tape.AddSquaredError(residuals, nil, pixelWeight*s.toneWeight)
	blurred := tape.Blur(residuals, s.toneTaps)
	tape.AddSquaredError(blurred, nil, s.toneWeight)
	s.measureCropError(e.crop, blurred, interior)
	if len(s.warps) > 0 && s.edgeWeight > 0 {
		s.addEdgeReward(e.photos, fakes, targets, interior)
	}
}

// selectInterior returns a soft mask of the garments without their outlines, whose margin grows with the blur of taps.
func (s *shard) selectInterior(photos *nn.Tensor, taps []float32) *nn.Tensor {
	coverage := s.tape.Blur(s.tape.SliceChannels(photos, 0, 1), taps)
	return s.tape.Clamp(s.tape.ApplyAffine(coverage, 5/finder.MaskValue, -4), 0, 1) // 0 up to a coverage of 80%
}

// compensateTargets darkens the interior of targets while the teacher draws too little ink there. The critic forbids gray, and the
// tone loss then prefers blank paper to a stroke whose position the photo does not determine.
func (s *shard) compensateTargets(targets, fakes, interior *nn.Tensor) *nn.Tensor {
	const strength, minInk = 1.5, 0.005
	for index, ink := range []*nn.Tensor{targets, fakes} {
		s.measuredInks[index] = nn.ComputeDotProduct(ink.Values, interior.Values) / float32(len(ink.Values))
	}
	gain := max(strength*(s.inkMeans[0]-s.inkMeans[1])/(s.inkMeans[0]+minInk), 0)
	return s.tape.Multiply(targets, s.tape.ApplyAffine(interior, gain, 1))
}

func (s *shard) mergeInkMeans() {
	const rate = 0.01 / shardCount
	for index, ink := range s.measuredInks {
		s.inkMeans[index] += rate * (ink - s.inkMeans[index])
	}
}
