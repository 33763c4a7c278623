package nn

import (
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// MixNoise returns images of one channel with 2×2 pixels per pixel of blocks. Each pixel has four channels of blocks: an offset,
// and its gains for the three planes of noise. Its value is scale * (offset + Σ gain*noise). noise is as CropPeriodic returns it.
func (t *Tape) MixNoise(blocks, noise *Tensor, scale float32) *Tensor {
	output := t.NewInput(blocks.multiplySize(2).WithChannels(1))
	checkShape("blocks", blocks.Shape, blocks.WithChannels(kernel.LaneCount))
	checkShape("noise", noise.Shape, Shape{kernel.NoisePlaneCount * output.BatchSize, output.Height, output.Width, 1})
	call := operation{output: output, inputs: [3]*Tensor{blocks, noise}, scalars: [2]float32{scale}}
	newNoiseMix(&call).ComputeImage(output.Values)
	call.backpropagate = func(t *Tape, call *operation) {
		blocks, noise := t.newGradientTerm(call.inputs[0]), t.newGradientTerm(call.inputs[1])
		newNoiseMix(call).ComputeGradients(blocks.gradients, noise.gradients, call.output.gradients)
		t.moveGradients(call.inputs[0], blocks, 1)
		t.moveGradients(call.inputs[1], noise, 1)
	}
	return t.recordOperation(call)
}

func newNoiseMix(call *operation) *kernel.NoiseMix {
	blocks := call.inputs[0]
	return &kernel.NoiseMix{
		Blocks: blocks.Values, Noise: call.inputs[1].Values, Scale: call.scalars[0],
		BlockRowCount: blocks.BatchSize * blocks.Height, BlockColumnCount: blocks.Width,
	}
}

// CropPeriodic returns cropCount crops of each image of planes, ordered by plane. The planes repeat in both directions, and
// seed selects the positions.
func (t *Tape) CropPeriodic(planes *Tensor, cropCount, height, width int, seed uint64) *Tensor {
	crops := t.NewInput(Shape{planes.BatchSize * cropCount, height, width, planes.ChannelCount})
	visitPeriodicCrops(crops.Values, crops.Shape, planes.Values, planes.Shape, seed, copyOperand)
	call := operation{output: crops, inputs: [3]*Tensor{planes}, seed: seed}
	call.backpropagate = func(t *Tape, call *operation) {
		crops, planes := call.output, call.inputs[0]
		visitPeriodicCrops(crops.gradients, crops.Shape, t.GetGradients(planes), planes.Shape, call.seed,
			func(extent kernel.Extent, crop, plane kernel.Operand) {
				kernel.Apply(kernel.Add, extent, kernel.Constants{}, plane, crop)
			})
	}
	return t.recordOperation(call)
}

// visitPeriodicCrops calls visit for each rectangle of a crop that lies within one period of its plane.
func visitPeriodicCrops(
	crops []float32, shape Shape, planes []float32, period Shape, seed uint64,
	visit func(_ kernel.Extent, crop, plane kernel.Operand),
) {
	var offsets rand.PCG
	offsets.Seed(seed, seed)
	for index := range shape.BatchSize {
		firstTop, firstLeft := int(offsets.Uint64()%uint64(period.Height)), int(offsets.Uint64()%uint64(period.Width))
		planeIndex := index * period.BatchSize / shape.BatchSize
		for y, top := 0, firstTop; y < shape.Height; y, top = y+period.Height-top, 0 {
			for x, left := 0, firstLeft; x < shape.Width; x, left = x+period.Width-left, 0 {
				rectangle := Shape{1, min(shape.Height-y, period.Height-top), min(shape.Width-x, period.Width-left), shape.ChannelCount}
				visit(getImageExtent(rectangle), viewImage(crops, shape, index, y, x), viewImage(planes, period, planeIndex, top, left))
			}
		}
	}
}
