package nn

import "github.com/sketchmix/sketchmix/internal/nn/kernel"

// Convolve returns the cross-correlation of x with weights, plus biases unless those are nil. weights has the shape
// {size, size, x.ChannelCount, outputCount}. x is padded with (size-1)/2 zeros above and on the left, and the output has
// ceil(x.Height/stride) × ceil(x.Width/stride) pixels.
func (t *Tape) Convolve(x, weights, biases *Tensor, stride int) *Tensor {
	size, outputCount := weights.Height, weights.ChannelCount
	checkShape("weights", weights.Shape, Shape{size, size, x.ChannelCount, outputCount})
	if biases == nil {
		biases = t.WrapValues(Shape{1, 1, 1, outputCount}, t.allocateZeros(outputCount))
	}
	checkShape("biases", biases.Shape, Shape{1, 1, 1, outputCount})
	if outputCount%kernel.LaneCount != 0 {
		weights, biases = t.padChannels(weights), t.padChannels(biases)
	}

	plan := t.getPlan(convolutionGeometry{x.Shape, size, stride, weights.ChannelCount})
	output, padded := t.NewInput(plan.getOutputShape()), t.padImages(x.Values, x.Shape, plan.getMargin())
	plan.getForward().Compute(output.Values, biases.Values, padded, weights.Values)
	flopCount := 2 * output.CountPixels() * plan.getFanIn() * outputCount
	t.FLOPCount += int64(flopCount)
	t.record(operation{
		output: output, inputs: [3]*Tensor{x, weights, biases}, saved: padded, convolution: plan, integers: [3]int{flopCount},
		backpropagate: backpropagateConvolution,
	})
	if output.ChannelCount != outputCount {
		return t.SliceChannels(output, 0, outputCount)
	}
	return output
}

func (t *Tape) getPlan(geometry convolutionGeometry) *convolutionPlan {
	plan := t.convolutions[geometry]
	if plan == nil {
		if t.convolutions == nil {
			t.convolutions = map[convolutionGeometry]*convolutionPlan{}
		}
		plan = &convolutionPlan{convolutionGeometry: geometry}
		t.convolutions[geometry] = plan
	}
	return plan
}

// padImages returns values with a border of margin zeros around each image.
func (t *Tape) padImages(values []float32, shape Shape, margin int) []float32 {
	if margin == 0 {
		return values
	}
	padded := t.allocateZeros(shape.addMargin(margin).CountValues())
	copyOperand(getImageExtent(shape), viewImages(padded, shape.addMargin(margin), margin, margin), viewImages(values, shape, 0, 0))
	return padded
}

func backpropagateConvolution(t *Tape, call *operation) {
	x, weights, plan, outputGradients := call.inputs[0], call.inputs[1], call.convolution, call.output.gradients
	AddChannelSums(t.GetGradients(call.inputs[2]), outputGradients)
	if weights.needsGradients {
		plan.getWeightGradient().Accumulate(t.GetGradients(weights), call.saved, outputGradients)
		t.FLOPCount += int64(call.integers[0])
	}
	if !x.needsGradients {
		return
	}
	t.FLOPCount += int64(call.integers[0])
	gradients := t.GetGradients(x)
	defer t.rewind(t.arenaPosition)
	rowLength := roundUpToLanes(plan.getFanIn())
	transposed := t.allocate(plan.outputCount * rowLength)
	if x.ChannelCount%kernel.LaneCount != 0 {
		clear(transposed)
		kernel.Transpose(transposed, weights.Values, plan.getFanIn(), plan.outputCount, rowLength)
		t.addPatchGradients(plan, gradients, outputGradients, transposed)
		return
	}
	kernel.Transpose(transposed, weights.Values, plan.getFanIn(), plan.outputCount, rowLength)
	padded := t.padImages(outputGradients, call.output.Shape, plan.getMargin())
	for _, product := range plan.getInputGradients() {
		product.Accumulate(gradients, padded, transposed)
	}
}

// addPatchGradients backpropagates to an input whose channels do not fill vectors. It computes the gradients of each patch
// with the patch's values in the lanes, and then adds the overlapping patches, one tap at a time.
func (t *Tape) addPatchGradients(plan *convolutionPlan, gradients, outputGradients, transposed []float32) {
	output, rowLength, paddedShape := plan.getOutputShape(), roundUpToLanes(plan.getFanIn()), plan.input.addMargin(plan.getMargin())
	pixelCount, channelCount := output.CountPixels(), plan.input.ChannelCount
	patches, planes := t.allocate(pixelCount*rowLength), t.allocate((pixelCount+kernel.LaneCount)*rowLength)
	plan.getPatchGradient().Compute(patches, t.allocateZeros(rowLength), outputGradients, transposed)
	planeStride := pixelCount + kernel.LaneCount // Not a power of two, which would map all planes to one cache set.
	kernel.Transpose(planes, patches, pixelCount, rowLength, planeStride)

	padded := t.allocateZeros(paddedShape.CountValues())
	for i := range plan.getFanIn() {
		tap := i / channelCount
		result := viewImages(padded[i%channelCount:], paddedShape, tap/plan.size, tap%plan.size)
		result.RowStride *= plan.stride
		source := viewImages(planes[i*planeStride:], output.WithChannels(1), 0, 0)
		addSpread(getImageExtent(output.WithChannels(1)), result, source, plan.stride*channelCount)
	}
	addShifted(gradients, plan.input, padded, paddedShape, plan.getCenter(), plan.getCenter(), 1)
}

// addSpread adds column i of source to column i*step of result.
func addSpread(extent kernel.Extent, result, source kernel.Operand, step int) {
	if step == 1 {
		addOperand(extent, result, source, 1)
		return
	}
	for block := range extent.BlockCount {
		for row := range extent.RowCount {
			sums := result.Values[block*result.BlockStride+row*result.RowStride:]
			for i, value := range source.Values[block*source.BlockStride+row*source.RowStride:][:extent.ColumnCount] {
				sums[i*step] += value
			}
		}
	}
}
