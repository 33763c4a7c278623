package nn

import "github.com/sketchmix/sketchmix/internal/model/nn/kernel"

// viewPhase returns the pixels of values whose coordinates modulo factor are (phase/factor, phase%factor), with one
// block per row of the batch.
func viewPhase(values []float32, shape Shape, factor, phase int) kernel.Operand {
	return kernel.Operand{
		Values:      values[shape.GetOffset(0, phase/factor, phase%factor):],
		BlockStride: factor * shape.Width * shape.ChannelCount, RowStride: factor * shape.ChannelCount,
	}
}

func getPhaseExtent(coarse Shape) kernel.Extent {
	return kernel.Extent{BlockCount: coarse.BatchSize * coarse.Height, RowCount: coarse.Width, ColumnCount: coarse.ChannelCount}
}

func (s Shape) multiplySize(factor int) Shape {
	return Shape{s.BatchSize, s.Height * factor, s.Width * factor, s.ChannelCount}
}

func (s Shape) divideSize(factor int) Shape {
	coarse := Shape{s.BatchSize, s.Height / factor, s.Width / factor, s.ChannelCount}
	checkShape("a tensor that is downsampled", s, coarse.multiplySize(factor))
	return coarse
}

// sumBlocks adds scale times the sum of each block of factor×factor pixels of fine to coarse, or overwrites it if isUnset.
func sumBlocks(coarse []float32, isUnset bool, fine []float32, coarseShape Shape, factor int, scale float32) {
	sum := weightedSum{extent: getPhaseExtent(coarseShape), result: viewPhase(coarse, coarseShape, 1, 0), isUnset: isUnset}
	for phase := range factor * factor {
		sum.addTerm(viewPhase(fine, coarseShape.multiplySize(factor), factor, phase), scale)
	}
	sum.flushTerms()
}

// AveragePool returns the mean of each block of factor×factor pixels.
func (t *Tape) AveragePool(x *Tensor, factor int) *Tensor {
	call := operation{output: t.NewInput(x.divideSize(factor)), inputs: [3]*Tensor{x}, integers: [3]int{factor}}
	sumBlocks(call.output.Values, true, x.Values, call.output.Shape, factor, 1/float32(factor*factor))
	call.backpropagate = func(t *Tape, call *operation) {
		x, output, factor := call.inputs[0], call.output, call.integers[0]
		sum := weightedSum{extent: getPhaseExtent(output.Shape)}
		isUnset := t.prepareGradients(x)
		for phase := range factor * factor {
			sum.result, sum.isUnset = viewPhase(x.gradients, x.Shape, factor, phase), isUnset
			sum.addTerm(viewPhase(output.gradients, output.Shape, 1, 0), 1/float32(factor*factor))
			sum.flushTerms()
		}
	}
	return t.recordOperation(call)
}

// AddUpsampled returns fine plus scale times coarse, whose pixels are repeated to the size of fine.
func (t *Tape) AddUpsampled(fine, coarse *Tensor, scale float32) *Tensor {
	factor := fine.Width / coarse.Width
	checkShape("fine", fine.Shape, coarse.multiplySize(factor))
	call := operation{output: t.NewInput(fine.Shape), inputs: [3]*Tensor{fine, coarse}, scalars: [2]float32{scale}}
	for phase := range factor * factor {
		kernel.Apply(kernel.Combine, getPhaseExtent(coarse.Shape), kernel.Constants{1, scale},
			viewPhase(call.output.Values, fine.Shape, factor, phase), viewPhase(fine.Values, fine.Shape, factor, phase),
			viewPhase(coarse.Values, coarse.Shape, 1, 0))
	}
	call.backpropagate = func(t *Tape, call *operation) {
		fine, coarse := call.inputs[0], call.inputs[1]
		if coarse.needsGradients {
			isUnset := t.prepareGradients(coarse)
			sumBlocks(coarse.gradients, isUnset, call.output.gradients, coarse.Shape, fine.Width/coarse.Width, call.scalars[0])
		}
		t.moveGradients(fine, call.output, 1)
	}
	return t.recordOperation(call)
}

// viewBlockRow returns the values of one row of every factor×factor block: in an image of fineShape, and in the channels of
// its coarse form.
func viewBlockRow(fine, coarse []float32, fineShape Shape, factor, row int) (kernel.Extent, kernel.Operand, kernel.Operand) {
	rowShape := fineShape.divideSize(factor).WithChannels(factor * fineShape.ChannelCount)
	coarseView := viewPhase(coarse[row*rowShape.ChannelCount:], rowShape.WithChannels(factor*rowShape.ChannelCount), 1, 0)
	return getPhaseExtent(rowShape), viewPhase(fine, fineShape, factor, row*factor), coarseView
}

// MoveSpaceToDepth turns each block of factor×factor pixels into one pixel. Its channels are ordered by row, column and
// original channel.
func (t *Tape) MoveSpaceToDepth(x *Tensor, factor int) *Tensor {
	output := t.NewInput(x.divideSize(factor).WithChannels(factor * factor * x.ChannelCount))
	for row := range factor {
		extent, fine, coarse := viewBlockRow(x.Values, output.Values, x.Shape, factor, row)
		copyOperand(extent, coarse, fine)
	}
	return t.recordOperation(operation{output: output, inputs: [3]*Tensor{x}, backpropagate: func(t *Tape, call *operation) {
		x, factor := call.inputs[0], call.inputs[0].Width/call.output.Width
		for row := range factor {
			extent, fine, coarse := viewBlockRow(t.GetGradients(x), call.output.gradients, x.Shape, factor, row)
			addOperand(extent, fine, coarse, 1)
		}
	}})
}

// MoveDepthToSpace is the inverse of MoveSpaceToDepth.
func (t *Tape) MoveDepthToSpace(x *Tensor, factor int) *Tensor {
	output := t.NewInput(x.multiplySize(factor).WithChannels(x.ChannelCount / (factor * factor)))
	checkShape("x", x.Shape, x.WithChannels(factor*factor*output.ChannelCount))
	for row := range factor {
		extent, fine, coarse := viewBlockRow(output.Values, x.Values, output.Shape, factor, row)
		copyOperand(extent, fine, coarse)
	}
	return t.recordOperation(operation{output: output, inputs: [3]*Tensor{x}, backpropagate: func(t *Tape, call *operation) {
		x, factor := call.inputs[0], call.output.Width/call.inputs[0].Width
		for row := range factor {
			extent, fine, coarse := viewBlockRow(call.output.gradients, t.GetGradients(x), call.output.Shape, factor, row)
			addOperand(extent, coarse, fine, 1)
		}
	}})
}
