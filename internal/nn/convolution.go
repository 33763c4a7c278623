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

	plan := t.getPlan(convolutionGeometry{x.Shape, size, stride, weights.ChannelCount, t.AllowsBFloat16 && kernel.HasBFloat16()})
	output := t.NewInput(plan.getOutputShape())
	t.computeOutputs(plan, output.Values, x.Values, weights.Values, biases.Values)
	flopCount := 2 * output.CountPixels() * plan.getFanIn() * outputCount
	t.FLOPCount += int64(flopCount)
	t.recordOperation(operation{
		output: output, inputs: [3]*Tensor{x, weights, biases}, convolution: plan, integers: [3]int{flopCount},
		backpropagate: backpropagateConvolution,
	})
	if output.ChannelCount != outputCount {
		return t.SliceChannels(output, 0, outputCount)
	}
	return output
}

func (t *Tape) computeOutputs(plan *convolutionPlan, outputs, inputs, weights, biases []float32) {
	defer t.restorePosition(t.arenaPosition)
	isPacked := plan.packsInputChannels()
	padded := t.padImages(inputs, plan.input, plan.getMargin(), isPacked)
	if !plan.packsKernelRows() {
		plan.getForward().Compute(outputs, biases, padded, t.packRows(weights, plan.outputCount, isPacked))
		return
	}
	rowLength, offset := len(weights)/plan.size, plan.size/2
	packed := t.packShifted(weights, offset*rowLength)
	if plan.size%2 == 1 { // The middle row is in two pairs, and must count once.
		kernel.ApplyFlat(kernel.PackOperands, kernel.PackConstants, packed[:rowLength], weights, t.allocateZeros(rowLength))
	}
	plan.getForward().Compute(outputs, biases, t.packShifted(padded, plan.input.addMargin(plan.getMargin()).GetOffset(0, offset, 0)), packed)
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

// padImages returns values with a border of margin zeros around each image, and with pairs of channels if isPacked is set.
func (t *Tape) padImages(values []float32, shape Shape, margin int, isPacked bool) []float32 {
	if margin == 0 && !isPacked {
		return values
	}
	inner, function := shape.packChannels(isPacked), kernel.Copy
	if isPacked {
		function = kernel.PackAdjacent
	}
	outer := inner.addMargin(margin)
	padded := t.allocateValues(outer.CountValues())
	if margin > 0 {
		clearMargins(padded, inner, margin)
	}
	kernel.Apply(function, getImageExtent(inner), kernel.Constants{}, viewImages(padded, outer, margin, margin), viewImages(values, shape, 0, 0))
	return padded
}

// clearMargins zeroes at least the border of padded, whose interior has the shape inner.
func clearMargins(padded []float32, inner Shape, margin int) {
	// minSelectiveLength is the size, that of an L1 cache, from which one call per row costs less than clearing everything.
	const minSelectiveLength = 8192
	outer, start := inner.addMargin(margin), 0
	for imageIndex := 0; imageIndex < inner.BatchSize && len(padded) >= minSelectiveLength; imageIndex++ {
		for y := range inner.Height {
			end := outer.GetOffset(imageIndex, margin+y, margin)
			clear(padded[start:end])
			start = end + inner.Width*inner.ChannelCount
		}
	}
	clear(padded[start:])
}

// packRows returns matrix with rows 2i and 2i+1 as one row of pairs if isPacked is set, and matrix otherwise.
func (t *Tape) packRows(matrix []float32, columnCount int, isPacked bool) []float32 {
	if !isPacked {
		return matrix
	}
	packed := t.allocateValues(len(matrix) / 2)
	extent := kernel.Extent{BlockCount: 1, RowCount: len(packed) / columnCount, ColumnCount: columnCount}
	kernel.Apply(kernel.PackOperands, extent, kernel.PackConstants,
		viewRows(packed, columnCount), viewRows(matrix, 2*columnCount), viewRows(matrix[columnCount:], 2*columnCount))
	return packed
}

// packShifted returns the pairs of values[i] and values[i+offset].
func (t *Tape) packShifted(values []float32, offset int) []float32 {
	packed := t.allocateValues(len(values) - offset)
	// The last vector overlaps the one before it, which is faster than a scalar remainder.
	end, last := len(packed)/kernel.LaneCount*kernel.LaneCount, max(0, len(packed)-kernel.LaneCount)
	kernel.ApplyFlat(kernel.PackOperands, kernel.PackConstants, packed[:end], values, values[offset:])
	if end < len(packed) {
		kernel.ApplyFlat(kernel.PackOperands, kernel.PackConstants, packed[last:], values[last:], values[last+offset:])
	}
	return packed
}

func backpropagateConvolution(t *Tape, call *operation) {
	x, weights, outputGradients := call.inputs[0], call.inputs[1], call.output.gradients
	AddChannelSums(t.GetGradients(call.inputs[2]), outputGradients)
	if weights.needsGradients {
		t.addWeightGradients(call.convolution, t.GetGradients(weights), x.Values, outputGradients)
		t.FLOPCount += int64(call.integers[0])
	}
	if x.needsGradients {
		t.addInputGradients(call.convolution, x, weights.Values, outputGradients)
		t.FLOPCount += int64(call.integers[0])
	}
}

func (t *Tape) addWeightGradients(plan *convolutionPlan, gradients, inputs, outputGradients []float32) {
	defer t.restorePosition(t.arenaPosition)
	product, padded := plan.getWeightGradient(), t.padImages(inputs, plan.input, plan.getMargin(), false)
	if plan.packsPixels() {
		padded, outputGradients = t.packShifted(padded, plan.secondHalfOffset), t.packShifted(outputGradients, len(outputGradients)/2)
	}
	product.Accumulate(gradients, padded, outputGradients)
}

func (t *Tape) addInputGradients(plan *convolutionPlan, x *Tensor, weights, outputGradients []float32) {
	fillsVectors := plan.input.ChannelCount%kernel.LaneCount == 0
	isUnset := fillsVectors && plan.size >= plan.stride && t.prepareGradients(x)
	gradients := t.GetGradients(x)
	defer t.restorePosition(t.arenaPosition)
	rowLength, isPacked := roundUpToLanes(plan.getFanIn()), plan.packsOutputChannels()
	transposed := t.allocateValues(plan.outputCount * rowLength)
	if rowLength > plan.getFanIn() {
		clear(transposed)
	}
	kernel.Transpose(transposed, weights, plan.getFanIn(), plan.outputCount, rowLength)
	transposed = t.packRows(transposed, rowLength, isPacked)
	if !fillsVectors {
		t.addPatchGradients(plan, gradients, t.padImages(outputGradients, plan.getOutputShape(), 0, isPacked), transposed)
		return
	}
	padded := t.padImages(outputGradients, plan.getOutputShape(), plan.getMargin(), isPacked)
	for _, product := range plan.getInputGradients() {
		if isUnset {
			product.Compute(gradients, t.allocateZeros(x.ChannelCount), padded, transposed)
		} else {
			product.Accumulate(gradients, padded, transposed)
		}
	}
}

// addPatchGradients backpropagates to an input whose channels do not fill vectors. It computes the gradients of each patch
// with the patch's values in the lanes, and then adds the overlapping patches, one tap at a time.
func (t *Tape) addPatchGradients(plan *convolutionPlan, gradients, outputGradients, transposed []float32) {
	output, rowLength, paddedShape := plan.getOutputShape(), roundUpToLanes(plan.getFanIn()), plan.input.addMargin(plan.getMargin())
	pixelCount, channelCount := output.CountPixels(), plan.input.ChannelCount
	patches, planes := t.allocateValues(pixelCount*rowLength), t.allocateValues((pixelCount+kernel.LaneCount)*rowLength)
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
