package nn

import "github.com/sketchmix/sketchmix/internal/nn/kernel"

// poolChannelCount is the number of channels that RegionPool processes at once.
const poolChannelCount = 4

// RegionPool computes the weighted mean and standard deviation of each channel within each region of each image.
// Statistics have the shape [2][channel][region]: all means, then all deviations.
type RegionPool struct {
	channelCount, regionCount int
	scratch                   Tensor
	regions, planes           [][]Vector // Reused operand lists.
}

// NewRegionPool returns a layer for planes of size×size pixels.
func NewRegionPool(channelCount, regionCount, size int) *RegionPool {
	return &RegionPool{channelCount: channelCount, regionCount: regionCount, scratch: NewTensor(2*poolChannelCount, size)}
}

// GetStatisticCount returns the length of a slice of statistics.
func (p *RegionPool) GetStatisticCount() int { return 2 * p.channelCount * p.regionCount }

// Forward sets statistics. The weights of a plane of regions sum to 1 in each image, or to less in an empty region.
// A deviation is sqrt(variance + 1e-4).
func (p *RegionPool) Forward(statistics []Vector, features, regions Tensor) {
	const epsilon = 1e-4
	means, deviations := p.splitStatistics(statistics)
	shape := features[0].getShape()
	p.regions = regions.appendPixels(p.regions[:0])
	for first := 0; first < p.channelCount; first += poolChannelCount {
		channels := features[first:min(first+poolChannelCount, p.channelCount)]
		p.planes = channels.appendPixels(p.planes[:0])
		kernel.Correlate(means[first*p.regionCount:], 1, p.regionCount, p.regions, p.planes, shape)
		for i, plane := range channels {
			p.scratch[i].SetProduct(plane, plane)
		}
		p.planes = p.scratch[:len(channels)].appendPixels(p.planes[:0])
		kernel.Correlate(deviations[first*p.regionCount:], 1, p.regionCount, p.regions, p.planes, shape)
	}
	kernel.ConvertToDeviations(deviations, means, epsilon, kernel.NewFlatShape(len(means)))
}

// Backward adds the gradient of the features to featureGradients. statistics is Forward's result for the same features
// and regions. It overwrites statisticGradients.
func (p *RegionPool) Backward(featureGradients Tensor, statisticGradients, statistics []Vector, features, regions Tensor) {
	means, deviations := p.splitStatistics(statistics)
	shiftWeights, scaleWeights := p.splitStatistics(statisticGradients)
	kernel.ConvertToDeviationsBackward(shiftWeights, scaleWeights, means, deviations, kernel.NewFlatShape(len(means)))
	shape := features[0].getShape()
	p.regions = regions.appendPixels(p.regions[:0])
	for first := 0; first < p.channelCount; first += poolChannelCount {
		count := min(poolChannelCount, p.channelCount-first)
		p.planes = p.scratch.appendPixels(p.planes[:0])
		shifts, scales := p.planes[:count], p.planes[poolChannelCount:][:count]
		kernel.MultiplyLanes(shifts, p.regions, kernel.Matrix[Vector]{Values: shiftWeights[first*p.regionCount:], OutputStride: p.regionCount, InputStride: 1}, shape)
		kernel.MultiplyLanes(scales, p.regions, kernel.Matrix[Vector]{Values: scaleWeights[first*p.regionCount:], OutputStride: p.regionCount, InputStride: 1}, shape)
		for i := range count {
			kernel.AddAffine(featureGradients[first+i].getPixels(), features[first+i].getPixels(), scales[i], shifts[i], shape)
		}
	}
}

func (p *RegionPool) splitStatistics(statistics []Vector) (means, deviations []Vector) {
	count := p.channelCount * p.regionCount
	return statistics[:count], statistics[count : 2*count]
}
