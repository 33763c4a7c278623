package nn

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/nn/kernel"
)

// RegionPool is a leaky ReLU, followed by the weighted mean and standard deviation of each channel within each region of
// each image. Statistics have the shape [2][channel][region]: all means, then all deviations.
// It keeps no state between calls, so one RegionPool serves all layers of one width.
type RegionPool struct {
	channelCount, regionCount int
	pooling                   kernel.Pooling
	// discarded and zeros stand for every channel of a nil output and of a nil output gradient.
	discarded, zeros         Tensor
	outputs, outputGradients [][]Vector // Reused operand lists.
}

// NewRegionPool returns a layer for planes of size×size pixels. slope is that of the leaky ReLU: it may be negative, and
// 1 pools the input itself.
func NewRegionPool(channelCount, regionCount, size int, slope float32) *RegionPool {
	return &RegionPool{
		channelCount: channelCount, regionCount: regionCount,
		// The kernels treat a plane as one run of vectors. The border between its rows is 0 in every operand and result.
		pooling:   kernel.Pooling{Slope: slope, PixelCount: size * (size + 1)},
		discarded: slices.Repeat(NewTensor(1, size), channelCount), zeros: slices.Repeat(NewTensor(1, size), channelCount),
	}
}

// GetStatisticCount returns the length of a slice of statistics.
func (p *RegionPool) GetStatisticCount() int { return 2 * p.channelCount * p.regionCount }

// Forward sets statistics and, unless it is nil, output to the activation of input. The weights of a plane of regions sum
// to 1 in each image, or to less in an empty region. A deviation is sqrt(variance + 1e-4).
func (p *RegionPool) Forward(statistics []Vector, output, input, regions Tensor) {
	const epsilon = 1e-4
	if output == nil {
		output = p.discarded
	}
	p.setOperands(output, input, regions)
	p.pooling.Forward(statistics, p.outputs)
	means, deviations := p.splitStatistics(statistics)
	kernel.ConvertToDeviations(deviations, means, epsilon, kernel.NewFlatShape(len(means)))
}

// Backward sets inputGradient from outputGradient, which may be nil or inputGradient itself, and statisticGradients, which
// it overwrites. statistics is Forward's result for the same input and regions.
func (p *RegionPool) Backward(inputGradient, outputGradient Tensor, statisticGradients, statistics []Vector, input, regions Tensor) {
	means, deviations := p.splitStatistics(statistics)
	shiftWeights, scaleWeights := p.splitStatistics(statisticGradients)
	kernel.ConvertToDeviationsBackward(shiftWeights, scaleWeights, means, deviations, kernel.NewFlatShape(len(means)))
	if outputGradient == nil {
		outputGradient = p.zeros
	}
	p.setOperands(inputGradient, input, regions)
	p.outputGradients = outputGradient.appendPixels(p.outputGradients[:0])
	p.pooling.Backward(p.outputs, p.outputGradients, statisticGradients)
}

func (p *RegionPool) setOperands(output, input, regions Tensor) {
	p.outputs = output.appendPixels(p.outputs[:0])
	p.pooling.Inputs, p.pooling.Regions = input[:p.channelCount].appendPixels(p.pooling.Inputs[:0]), regions[:p.regionCount].appendPixels(p.pooling.Regions[:0])
}

func (p *RegionPool) splitStatistics(statistics []Vector) (means, deviations []Vector) {
	count := p.channelCount * p.regionCount
	return statistics[:count], statistics[count : 2*count]
}
