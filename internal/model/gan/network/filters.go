package network

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/nn"
)

const (
	// EmbeddingSize is the number of channels in which the discriminator compares a sketch with a photo.
	EmbeddingSize = 16
	// ToneChannelCount channels measure ink above a threshold. The others measure the contrast of strokes.
	ToneChannelCount = 3
	// WideChannelCount channels of the lowest frequency follow the tone channels.
	WideChannelCount = 4
	filterSize       = 5
	// The gains balance tone against contrast.
	toneGain, contrastGain = 2, 1.25
)

// SketchFilters is the sketch side of the discriminator's distance branch. Its weights are fixed and public.
type SketchFilters struct {
	kernel, biases *nn.Tensor
	bank           *nn.FilterBank
	// blurTaps average the tone channels, and leave the others unchanged.
	blurTaps []float32
}

// gaborWaves are the frequencies in cycles per pixel, and the phases, of the contrast filters: three rings of four
// directions, and the checkerboard. A phase of 0 in the middle ring would make that channel resemble the sketch.
var gaborWaves = [EmbeddingSize - ToneChannelCount]struct{ x, y, phase float64 }{
	{0.15, 0.06, 1.2}, {-0.06, 0.15, 1.2}, {-0.15, 0.06, 1.2}, {-0.06, -0.15, 1.2},
	{0.3, 0, -0.9}, {0, 0.3, -0.9}, {0.21, 0.21, 0.9}, {-0.21, 0.21, 0.9},
	{0.5, 0, math.Pi}, {0, 0.5, math.Pi}, {0.34, 0.34, 2}, {-0.34, 0.34, -2},
	{0.5, 0.5, 0},
}

// NewSketchFilters returns filters whose tone channels are averaged over toneWindow×toneWindow positions, an odd number.
func NewSketchFilters(toneWindow int) *SketchFilters {
	newConstant := func(shape nn.Shape) *nn.Tensor { return nn.NewConstant(shape, nn.NewFloats(shape.CountValues())) }
	f := &SketchFilters{
		kernel: newConstant(nn.NewShape(filterSize, filterSize, 1, EmbeddingSize)),
		biases: newConstant(nn.NewShape(1, 1, 1, EmbeddingSize)), blurTaps: nn.NewFloats(toneWindow * EmbeddingSize),
	}
	for i := range f.blurTaps {
		if i%EmbeddingSize < ToneChannelCount {
			f.blurTaps[i] = 1 / float32(toneWindow)
		} else if i/EmbeddingSize == toneWindow/2 {
			f.blurTaps[i] = 1
		}
	}
	setFilter := func(channel int, taps []float32, scale float32) {
		for i, tap := range taps {
			f.kernel.Values[i*EmbeddingSize+channel] = scale * tap
		}
	}
	// The tone channels have thresholds of 0, 0.3 and 0.6 of full ink.
	point, pointSum := sampleFilter(func(x, y float64) float64 { return math.Exp(-(x*x + y*y) / 0.4) })
	for channel := range ToneChannelCount {
		setFilter(channel, point, toneGain/pointSum)
		f.biases.Values[channel] = -0.3 * toneGain * float32(channel)
	}
	computeWindow := func(x, y float64) float64 { return math.Exp(-(x*x + y*y) / 3) }
	window, windowSum := sampleFilter(computeWindow)
	for index, wave := range gaborWaves {
		taps, sum := sampleFilter(func(x, y float64) float64 {
			return computeWindow(x, y) * math.Cos(2*math.Pi*(wave.x*x+wave.y*y)+wave.phase)
		})
		nn.AddScaledValues(taps, window, -sum/windowSum)
		setFilter(ToneChannelCount+index, taps, float32(contrastGain/math.Sqrt(float64(nn.ComputeDotProduct(taps, taps)))))
	}
	f.bank = nn.NewFilterBank(f.kernel, f.biases)
	return f
}

func sampleFilter(computeTap func(x, y float64) float64) (taps []float32, sum float32) {
	for i := range filterSize * filterSize {
		tap := float32(computeTap(float64(i%filterSize-filterSize/2), float64(i/filterSize-filterSize/2)))
		taps, sum = append(taps, tap), sum+tap
	}
	return taps, sum
}

// ComputeResponses returns the rectified response of each filter at each pixel of sketches.
func (f *SketchFilters) ComputeResponses(tape *nn.Tape, sketches *nn.Tensor) *nn.Tensor {
	return tape.ApplyLeakyReLUInPlace(tape.Convolve(sketches, f.kernel, f.biases, 1), 0)
}

// EmbedSketches returns one embedding per 2×2 pixels. The tone channels are blurred, so that none is a small copy of the sketch.
func (f *SketchFilters) EmbedSketches(tape *nn.Tape, sketches *nn.Tensor) *nn.Tensor {
	return tape.BlurChannels(tape.PoolFilterResponses(sketches, f.bank), f.blurTaps)
}
