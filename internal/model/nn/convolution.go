package nn

import "github.com/sketchmix/sketchmix/internal/model/nn/kernel"

// Convolve returns the cross-correlation of x with weights, plus biases unless those are nil. weights has the shape
// {size, size, x.ChannelCount, outputCount}. x is padded with (size-1)/2 zeros above and on the left, and the output has
// ceil(x.Height/stride) × ceil(x.Width/stride) pixels.
func (t *Tape) Convolve(x, weights, biases *Tensor, stride int) *Tensor {
	return t.applyConvolution(x, weights, biases, stride, 1, 0)
}

// applyConvolution returns max(v, slope*v) + residualScale*x, where v is the result of Convolve.
func (t *Tape) applyConvolution(x, weights, biases *Tensor, stride int, slope, residualScale float32) *Tensor {
	size, outputCount := weights.Height, weights.ChannelCount
	checkShape("weights", weights.Shape, Shape{size, size, x.ChannelCount, outputCount})
	if biases == nil {
		biases = t.WrapValues(Shape{1, 1, 1, outputCount}, t.allocateZeros(outputCount))
	}
	checkShape("biases", biases.Shape, Shape{1, 1, 1, outputCount})
	if outputCount%kernel.LaneCount != 0 {
		weights, biases = t.padChannels(weights), t.padChannels(biases)
	}

	geometry := convolutionGeometry{x.Shape, size, stride, weights.ChannelCount, t.AllowsApproximation}
	output := t.NewInput(geometry.getOutputShape())
	if t.isInference && !geometry.usesWinograd() {
		geometry.input.BatchSize = x.countGroupImages()
	}
	plan := t.getPlan(geometry)
	epilogue := kernel.Epilogue{Biases: biases.Values, Slope: slope}
	if residualScale != 0 {
		epilogue.Addends, epilogue.AddendScale = x.Values, residualScale
	}
	var padded []float32 // The weight gradient reuses it.
	if plan.winograd != nil {
		t.computeWinogradOutputs(plan.winograd, output.Values, x.Values, weights.Values, epilogue)
	} else {
		padded = t.computeOutputs(plan, output.Values, x.Values, weights, epilogue)
	}
	flopCount := 2 * output.CountPixels() * plan.getFanIn() * outputCount
	t.countFLOPs(plan, flopCount)
	t.recordOperation(operation{
		output: output, inputs: [3]*Tensor{x, weights, biases}, convolution: plan, integers: [3]int{flopCount},
		scalars: [2]float32{slope, residualScale}, saved: padded, backpropagate: backpropagateConvolution,
	})
	if output.ChannelCount != outputCount {
		return t.SliceChannels(output, 0, outputCount)
	}
	return output
}

func (t *Tape) countFLOPs(plan *convolutionPlan, count int) {
	if t.FLOPCount += int64(count); plan.winograd != nil {
		t.SavedFLOPCount += int64(count) * 3 / 4
	}
}

// countGroupImages returns the largest divisor of the batch size whose images stay in the L2 cache beside their padded copy.
func (s Shape) countGroupImages() int {
	const maxValueCount = 48 << 10
	count := s.BatchSize
	for count > 1 && (s.BatchSize%count != 0 || s.GetOffset(count, 0, 0) > maxValueCount) {
		count--
	}
	return count
}

// computeOutputs applies plan to each group of images in inputs. It returns the padded input if the weight gradient can use it.
func (t *Tape) computeOutputs(plan *convolutionPlan, outputs, inputs []float32, weights *Tensor, epilogue kernel.Epilogue) (padded []float32) {
	if !plan.packsInputChannels() && !t.isInference && weights.needsGradients {
		padded = t.padImages(inputs, plan.input, plan.getMargin(), false)
	}
	defer t.restorePosition(t.arenaPosition)
	right := t.packRows(weights.Values, plan.outputCount, plan.packsInputChannels())
	if plan.packsKernelRows() {
		rowLength := len(weights.Values) / plan.size
		right = t.packShifted(weights.Values, plan.size/2*rowLength)
		if plan.size%2 == 1 { // The middle row is in two pairs, and must count once.
			kernel.ApplyFlat(kernel.PackOperands, kernel.PackConstants, right[:rowLength], weights.Values, t.allocateZeros(rowLength))
		}
	}
	position, inputLength, outputLength := t.arenaPosition, plan.input.CountValues(), plan.getOutputShape().CountValues()
	for group := range len(inputs) / inputLength {
		t.restorePosition(position)
		left := padded
		if left == nil {
			left = t.padImages(inputs[group*inputLength:], plan.input, plan.getMargin(), plan.packsInputChannels())
		}
		if plan.packsKernelRows() {
			left = t.packShifted(left, plan.input.addMargin(plan.getMargin()).GetOffset(0, plan.size/2, 0))
		}
		plan.getForward().Compute(outputs[group*outputLength:], epilogue.Biases, left, right, epilogue.Slope)
	}
	if epilogue.Addends != nil {
		AddScaledValues(outputs, epilogue.Addends, epilogue.AddendScale)
	}
	return padded
}

func (t *Tape) getPlan(geometry convolutionGeometry) *convolutionPlan {
	plan := t.convolutions[geometry]
	if plan == nil {
		if t.convolutions == nil {
			t.convolutions = map[convolutionGeometry]*convolutionPlan{}
		}
		plan = &convolutionPlan{convolutionGeometry: geometry}
		if geometry.usesWinograd() {
			plan.winograd = newWinogradPlan(geometry)
		}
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
	clearMargins(padded, inner, margin)
	kernel.Apply(function, getImageExtent(inner), kernel.Constants{},
		viewImages(padded, outer, margin, margin), viewImages(values, shape, 0, 0))
	return padded
}

// clearMargins zeroes the border of padded, whose interior has the shape inner.
func clearMargins(padded []float32, inner Shape, margin int) {
	if margin == 0 {
		return
	}
	outer := inner.addMargin(margin)
	// The right margin of each row adjoins the left one of the next.
	sides := Shape{inner.BatchSize, inner.Height + 1, 2 * margin, inner.ChannelCount}
	kernel.Apply(kernel.Clear, getImageExtent(sides), kernel.Constants{}, viewImages(padded, outer, margin-1, margin+inner.Width))
	ends := viewImages(padded, outer, 0, 0)
	ends.RowStride *= margin + inner.Height
	extent := getImageExtent(Shape{inner.BatchSize, 2, margin * outer.Width, inner.ChannelCount})
	kernel.Apply(kernel.Clear, extent, kernel.Constants{}, ends)
}

// transposeMatrix returns the transpose of matrix, with its rows padded with zeros to a multiple of kernel.LaneCount.
func (a *arena) transposeMatrix(matrix []float32, columnCount int) []float32 {
	rowCount := len(matrix) / columnCount
	transposed := a.allocateValues(columnCount * roundUpToLanes(rowCount))
	if len(transposed) > len(matrix) {
		clear(transposed)
	}
	kernel.Transpose(transposed, matrix, rowCount, columnCount, roundUpToLanes(rowCount))
	return transposed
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
