package nn

import "github.com/sketchmix/sketchmix/internal/model/nn/kernel"

// viewImages returns values from the pixel (top, left) on, with one block per image and one row per image row.
func viewImages(values []float32, shape Shape, top, left int) kernel.Operand {
	rowStride := shape.Width * shape.ChannelCount
	return kernel.Operand{Values: values[shape.GetOffset(0, top, left):], BlockStride: shape.Height * rowStride, RowStride: rowStride}
}

// viewImage is viewImages from the image imageIndex on.
func viewImage(values []float32, shape Shape, imageIndex, top, left int) kernel.Operand {
	return viewImages(values, shape, imageIndex*shape.Height+top, left)
}

func getImageExtent(shape Shape) kernel.Extent {
	return kernel.Extent{BlockCount: shape.BatchSize, RowCount: shape.Height, ColumnCount: shape.Width * shape.ChannelCount}
}

// addShifted adds scale times the pixel (y+top, x+left) of source to the pixel (y, x) of result, wherever both exist.
func addShifted(result []float32, resultShape Shape, source []float32, sourceShape Shape, top, left int, scale float32) {
	y, x, overlap := max(0, -top), max(0, -left), resultShape
	overlap.Height, overlap.Width = min(resultShape.Height, sourceShape.Height-top)-y, min(resultShape.Width, sourceShape.Width-left)-x
	if overlap.Height > 0 && overlap.Width > 0 {
		addOperand(getImageExtent(overlap), viewImages(result, resultShape, y, x), viewImages(source, sourceShape, y+top, x+left), scale)
	}
}

// Crop returns the same rectangle of every image. Pixels outside x are zero.
func (t *Tape) Crop(x *Tensor, top, left, height, width int) *Tensor {
	output := t.NewInput(Shape{x.BatchSize, height, width, x.ChannelCount})
	clear(output.Values)
	addShifted(output.Values, output.Shape, x.Values, x.Shape, top, left, 1)
	call := operation{output: output, inputs: [3]*Tensor{x}, integers: [3]int{top, left}}
	call.backpropagate = func(t *Tape, call *operation) {
		x, output := call.inputs[0], call.output
		addShifted(t.GetGradients(x), x.Shape, output.gradients, output.Shape, -call.integers[0], -call.integers[1], 1)
	}
	return t.recordOperation(call)
}

// sliceRows treats x and the output as rowCount rows each, and copies the columns from firstColumn on.
func (t *Tape) sliceRows(x *Tensor, shape Shape, rowCount, firstColumn int) *Tensor {
	call := operation{output: t.NewInput(shape), inputs: [3]*Tensor{x}, integers: [3]int{rowCount, firstColumn}}
	copyOperand(viewColumns(call.output.Values, x.Values, rowCount, firstColumn))
	call.backpropagate = func(t *Tape, call *operation) {
		extent, part, whole := viewColumns(call.output.gradients, t.GetGradients(call.inputs[0]), call.integers[0], call.integers[1])
		addOperand(extent, whole, part, 1)
	}
	return t.recordOperation(call)
}

// concatenateRows treats its inputs as rowCount rows each, and appends each row of second to that of first.
func (t *Tape) concatenateRows(first, second *Tensor, shape Shape, rowCount int) *Tensor {
	call := operation{output: t.NewInput(shape), inputs: [3]*Tensor{first, second}}
	call.integers = [3]int{0, len(first.Values) / rowCount, rowCount}
	for i, input := range call.inputs[:2] {
		extent, part, whole := viewColumns(input.Values, call.output.Values, rowCount, call.integers[i])
		copyOperand(extent, whole, part)
	}
	call.backpropagate = func(t *Tape, call *operation) {
		for i, input := range call.inputs[:2] {
			if input.needsGradients {
				extent, part, whole := viewColumns(t.GetGradients(input), call.output.gradients, call.integers[2], call.integers[i])
				addOperand(extent, part, whole, 1)
			}
		}
	}
	return t.recordOperation(call)
}

// viewColumns returns the matrix part, and as many columns of the matrix whole from firstColumn on.
func viewColumns(part, whole []float32, rowCount, firstColumn int) (kernel.Extent, kernel.Operand, kernel.Operand) {
	extent := kernel.Extent{BlockCount: 1, RowCount: rowCount, ColumnCount: len(part) / rowCount}
	return extent, viewRows(part, extent.ColumnCount), viewRows(whole[firstColumn:], len(whole)/rowCount)
}

// SliceChannels returns count channels of x, starting at first.
func (t *Tape) SliceChannels(x *Tensor, first, count int) *Tensor {
	return t.sliceRows(x, x.WithChannels(count), x.CountPixels(), first)
}

// SliceBatch returns count images of x, starting at first.
func (t *Tape) SliceBatch(x *Tensor, first, count int) *Tensor {
	return t.sliceRows(x, Shape{count, x.Height, x.Width, x.ChannelCount}, 1, x.GetOffset(first, 0, 0))
}

// ConcatenateChannels returns the channels of first followed by those of second.
func (t *Tape) ConcatenateChannels(first, second *Tensor) *Tensor {
	checkShape("second", second.Shape, first.WithChannels(second.ChannelCount))
	return t.concatenateRows(first, second, first.WithChannels(first.ChannelCount+second.ChannelCount), first.CountPixels())
}

// ConcatenateBatches returns the images of first followed by those of second.
func (t *Tape) ConcatenateBatches(first, second *Tensor) *Tensor {
	shape := Shape{second.BatchSize, first.Height, first.Width, first.ChannelCount}
	checkShape("second", second.Shape, shape)
	shape.BatchSize += first.BatchSize
	return t.concatenateRows(first, second, shape, 1)
}

// padChannels appends zero channels to x until their number is a multiple of kernel.LaneCount.
func (t *Tape) padChannels(x *Tensor) *Tensor {
	zeros := t.NewInput(x.WithChannels(roundUpToLanes(x.ChannelCount) - x.ChannelCount))
	clear(zeros.Values)
	return t.ConcatenateChannels(x, zeros)
}
