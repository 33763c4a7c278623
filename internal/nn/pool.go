package nn

import "github.com/sketchmix/sketchmix/internal/nn/kernel"

// poolChannelCount is the number of channels that RegionPool processes at once.
const poolChannelCount = 4

// RegionPool is a leaky ReLU, followed by the weighted mean and standard deviation of each channel within each region of
// each image. Statistics have the shape [2][channel][region]: all means, then all deviations.
// It keeps no state between calls, so one RegionPool serves all layers of one width.
type RegionPool struct {
	channelCount, regionCount int
	slope                     float32
	scratch                   Tensor
	regions, planes           [][]Vector // Reused operand lists.
}

// NewRegionPool returns a layer for planes of size×size pixels. slope is that of the leaky ReLU: it may be negative, and
// 1 pools the input itself.
func NewRegionPool(channelCount, regionCount, size int, slope float32) *RegionPool {
	return &RegionPool{channelCount: channelCount, regionCount: regionCount, slope: slope, scratch: NewTensor(2*poolChannelCount+1, size)}
}

// GetStatisticCount returns the length of a slice of statistics.
func (p *RegionPool) GetStatisticCount() int { return 2 * p.channelCount * p.regionCount }

// Forward sets statistics and, unless it is nil, output to the activation of input. The weights of a plane of regions sum
// to 1 in each image, or to less in an empty region. A deviation is sqrt(variance + 1e-4).
func (p *RegionPool) Forward(statistics []Vector, output, input, regions Tensor) {
	const epsilon = 1e-4
	means, deviations := p.splitStatistics(statistics)
	shape := input[0].getShape()
	p.regions = regions.appendPixels(p.regions[:0])
	for first := 0; first < p.channelCount; first += poolChannelCount {
		count := min(poolChannelCount, p.channelCount-first)
		activations, squares := p.scratch[:count], p.scratch[poolChannelCount:][:count]
		if output != nil {
			activations = output[first:][:count]
		}
		for i, plane := range activations {
			kernel.Activate(plane.getPixels(), input[first+i].getPixels(), Broadcast(1), Vector{}, p.slope, shape)
			squares[i].SetProduct(plane, plane)
		}
		p.planes = squares.appendPixels(activations.appendPixels(p.planes[:0]))
		kernel.Correlate(means[first*p.regionCount:], 1, p.regionCount, p.regions, p.planes[:count], shape)
		kernel.Correlate(deviations[first*p.regionCount:], 1, p.regionCount, p.regions, p.planes[count:], shape)
	}
	kernel.ConvertToDeviations(deviations, means, epsilon, kernel.NewFlatShape(len(means)))
}

// Backward sets inputGradient from outputGradient, which may be nil or inputGradient itself, and statisticGradients, which
// it overwrites. statistics is Forward's result for the same input and regions.
func (p *RegionPool) Backward(inputGradient, outputGradient Tensor, statisticGradients, statistics []Vector, input, regions Tensor) {
	means, deviations := p.splitStatistics(statistics)
	shiftWeights, scaleWeights := p.splitStatistics(statisticGradients)
	kernel.ConvertToDeviationsBackward(shiftWeights, scaleWeights, means, deviations, kernel.NewFlatShape(len(means)))
	shape := input[0].getShape()
	p.regions, p.planes = regions.appendPixels(p.regions[:0]), p.scratch.appendPixels(p.planes[:0])
	for first := 0; first < p.channelCount; first += poolChannelCount {
		count := min(poolChannelCount, p.channelCount-first)
		shifts, scales, activation := p.planes[:count], p.planes[poolChannelCount:][:count], p.planes[2*poolChannelCount]
		kernel.MultiplyLanes(shifts, p.regions, kernel.Matrix[Vector]{Values: shiftWeights[first*p.regionCount:], OutputStride: p.regionCount, InputStride: 1}, shape)
		kernel.MultiplyLanes(scales, p.regions, kernel.Matrix[Vector]{Values: scaleWeights[first*p.regionCount:], OutputStride: p.regionCount, InputStride: 1}, shape)
		for i := range count {
			gradient, pixels := inputGradient[first+i], input[first+i].getPixels()
			if outputGradient == nil {
				gradient.Clear()
			} else {
				gradient.Set(outputGradient[first+i])
			}
			kernel.Activate(activation, pixels, Broadcast(1), Vector{}, p.slope, shape)
			kernel.AddAffine(gradient.getPixels(), activation, scales[i], shifts[i], shape)
			kernel.ActivateBackward(gradient.getPixels(), pixels, Broadcast(1), Vector{}, p.slope, shape)
		}
	}
}

func (p *RegionPool) splitStatistics(statistics []Vector) (means, deviations []Vector) {
	count := p.channelCount * p.regionCount
	return statistics[:count], statistics[count : 2*count]
}
