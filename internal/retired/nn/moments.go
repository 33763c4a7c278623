package nn

import (
	"fmt"

	"github.com/sketchmix/sketchmix/internal/retired/nn/kernel"
)

// Regions holds the nonzero weights of a batch's masks, for MomentPool. The zero value is ready for SetMasks.
type Regions struct {
	sparse kernel.SparseMasks
	planes [][]Vector // Reused operand list.
}

// SetMasks copies masks, which has one plane per region.
func (r *Regions) SetMasks(masks Tensor) {
	r.planes = masks.appendPixels(r.planes[:0])
	r.sparse.SetMasks(r.planes, masks[0].getShape())
}

// Clone returns a compact copy.
func (r *Regions) Clone() Regions { return Regions{sparse: r.sparse.Clone()} }

// MomentPool is a leaky ReLU, followed by the weighted sums of each channel and of its square within each region, over
// the whole batch. Sums have the shape [value, square][channel][region].
//
// It moves 16 channels at a time into the lanes, so that its time follows the number of nonzero weights and not that of regions.
type MomentPool struct {
	channelCount, regionCount int
	slope                     float32
	// samples and gradients hold one row of pixels, and moments a pair of vectors per region.
	samples, gradients, moments []Vector
	// spare stands for the channels that pad the last group of 16.
	spare Plane
}

// NewMomentPool returns a layer for planes of size×size pixels, which uses the first regionCount regions.
// slope is that of the leaky ReLU, and may be negative.
func NewMomentPool(channelCount, regionCount, size int, slope float32) *MomentPool {
	return &MomentPool{
		channelCount: channelCount, regionCount: regionCount, slope: slope, spare: NewPlane(size),
		samples: make([]Vector, size*BatchSize), gradients: make([]Vector, size*BatchSize), moments: make([]Vector, 2*regionCount),
	}
}

// Forward adds to sums.
func (p *MomentPool) Forward(sums []float32, input Tensor, regions *Regions) {
	p.checkOperands(sums, input)
	for first := 0; first < p.channelCount; first += kernel.LaneCount {
		clear(p.moments)
		for y := range p.spare.size {
			p.loadSamples(input[first:], y)
			regions.sparse.AddMoments(p.moments, p.samples, y, p.slope)
		}
		for lane := range min(kernel.LaneCount, p.channelCount-first) {
			values, squares := p.getChannelSums(sums, first+lane)
			for region := range values {
				values[region] += p.moments[2*region][lane]
				squares[region] += p.moments[2*region+1][lane]
			}
		}
	}
}

// Backward sets inputGradient from sumGradients.
func (p *MomentPool) Backward(inputGradient Tensor, sumGradients []float32, input Tensor, regions *Regions) {
	p.checkOperands(sumGradients, input)
	inputGradient.Clear()
	for first := 0; first < p.channelCount; first += kernel.LaneCount {
		clear(p.moments)
		for lane := range min(kernel.LaneCount, p.channelCount-first) {
			values, squares := p.getChannelSums(sumGradients, first+lane)
			for region := range values {
				p.moments[2*region][lane], p.moments[2*region+1][lane] = values[region], 2*squares[region]
			}
		}
		for y := range p.spare.size {
			p.loadSamples(input[first:], y)
			clear(p.gradients)
			regions.sparse.AddGradients(p.gradients, p.moments, p.samples, y, p.slope)
			rows := p.getRows(inputGradient[first:], y)
			kernel.ScatterAdd(&rows, p.gradients, 0, 1, kernel.NewFlatShape(len(p.gradients)))
		}
	}
	for channel, plane := range inputGradient {
		kernel.ActivateBackward(plane.getPixels(), input[channel].getPixels(), Broadcast(1), Vector{}, p.slope, plane.getShape())
	}
}

func (p *MomentPool) checkOperands(sums []float32, input Tensor) {
	if expectedCount := 2 * p.channelCount * p.regionCount; len(input) != p.channelCount || len(sums) != expectedCount {
		panic(fmt.Sprintf("nn: got %d channels and %d sums, expected %d and %d", len(input), len(sums), p.channelCount, expectedCount))
	}
}

func (p *MomentPool) getChannelSums(sums []float32, channel int) (values, squares []float32) {
	return sums[channel*p.regionCount:][:p.regionCount], sums[(p.channelCount+channel)*p.regionCount:][:p.regionCount]
}

// getRows returns row y of the first 16 channels.
func (p *MomentPool) getRows(channels Tensor, y int) (rows [kernel.LaneCount][]float32) {
	for lane := range rows {
		plane := p.spare
		if lane < len(channels) {
			plane = channels[lane]
		}
		rows[lane] = kernel.Flatten(plane.GetRow(y))
	}
	return rows
}

func (p *MomentPool) loadSamples(channels Tensor, y int) {
	rows := p.getRows(channels, y)
	kernel.Gather(p.samples, &rows, 0, 1, kernel.NewFlatShape(len(p.samples)))
}
