package nn

import "github.com/sketchmix/sketchmix/internal/model/nn/kernel"

func backpropagateConvolution(t *Tape, call *operation) {
	plan, x, weights, residualScale := call.convolution, call.inputs[0], call.inputs[1], call.scalars[1]
	gradients, pendingScale := t.backpropagateActivation(call), float32(1)
	if residualScale != 0 {
		if plan.winograd != nil && x.gradients == nil { // The output transform scales without a further pass.
			pendingScale, residualScale = residualScale, 1
		}
		t.moveGradients(x, call.output, residualScale)
		call.output.gradients = gradients
	}
	for _, input := range call.inputs[:2] {
		if input.needsGradients {
			t.countFLOPs(plan, call.integers[0])
		}
	}
	if plan.winograd != nil {
		t.addWinogradGradients(plan.winograd, x, weights, gradients, pendingScale)
		return
	}
	if weights.needsGradients {
		t.addWeightGradients(plan, weights, x.Values, call.saved, gradients)
	}
	if x.needsGradients {
		t.addInputGradients(plan, x, weights.Values, gradients)
	}
}

// backpropagateActivation returns the gradients of a convolution before its activation, and adds their sums to those of
// the biases.
func (t *Tape) backpropagateActivation(call *operation) []float32 {
	output, sums, slope, residualScale := call.output, t.GetGradients(call.inputs[2]), call.scalars[0], call.scalars[1]
	gradients, residuals := output.gradients, output.Values
	if residualScale != 0 {
		gradients, residuals = t.newGradientTerm(output).gradients, call.inputs[0].Values
	} else if slope == 1 {
		AddChannelSums(sums, gradients)
		return gradients
	}
	if sums == nil {
		sums = t.allocateZeros(output.ChannelCount)
	}
	kernel.ApplySummed(kernel.ActivationBackward, kernel.Constants{slope, residualScale},
		sums, gradients, output.gradients, output.Values, residuals)
	return gradients
}

// addWeightGradients pads inputs if padded is nil.
func (t *Tape) addWeightGradients(plan *convolutionPlan, weights *Tensor, inputs, padded, outputGradients []float32) {
	isUnset := t.prepareGradients(weights)
	defer t.restorePosition(t.arenaPosition)
	product := plan.getWeightGradient()
	if padded == nil {
		padded = t.padImages(inputs, plan.input, plan.getMargin(), false)
	}
	if plan.packsPixels() {
		padded, outputGradients = t.packShifted(padded, plan.secondHalfOffset), t.packShifted(outputGradients, len(outputGradients)/2)
	}
	if isUnset {
		product.Compute(weights.gradients, nil, padded, outputGradients, 1)
	} else {
		product.Accumulate(weights.gradients, padded, outputGradients)
	}
}

func (t *Tape) addInputGradients(plan *convolutionPlan, x *Tensor, weights, outputGradients []float32) {
	fillsVectors := plan.input.ChannelCount%kernel.LaneCount == 0
	isUnset := fillsVectors && plan.size >= plan.stride && t.prepareGradients(x)
	gradients := t.GetGradients(x)
	defer t.restorePosition(t.arenaPosition)
	isPacked := plan.packsOutputChannels()
	transposed := t.packRows(t.transposeMatrix(weights, plan.outputCount), roundUpToLanes(plan.getFanIn()), isPacked)
	if !fillsVectors {
		t.addPatchGradients(plan, gradients, t.padImages(outputGradients, plan.getOutputShape(), 0, isPacked), transposed)
		return
	}
	padded := t.padImages(outputGradients, plan.getOutputShape(), plan.getMargin(), isPacked)
	for _, product := range plan.getInputGradients() {
		if isUnset {
			product.Compute(gradients, nil, padded, transposed, 1)
		} else {
			product.Accumulate(gradients, padded, transposed)
		}
	}
}

// addPatchGradients backpropagates to an input whose channels do not fill vectors. It computes the gradients of each patch
// with the patch's values in the lanes, and then adds the overlapping patches, one tap at a time.
func (t *Tape) addPatchGradients(plan *convolutionPlan, gradients, outputGradients, transposed []float32) {
	output, rowLength := plan.getOutputShape(), roundUpToLanes(plan.getFanIn())
	pixelCount, channelCount := output.CountPixels(), plan.input.ChannelCount
	patches, planes := t.allocateValues(pixelCount*rowLength), t.allocateValues((pixelCount+kernel.LaneCount)*rowLength)
	plan.getPatchGradient().Compute(patches, nil, outputGradients, transposed, 1)
	planeStride := pixelCount + kernel.LaneCount // Not a power of two, which would map all planes to one cache set.
	kernel.Transpose(planes, patches, pixelCount, rowLength, planeStride)

	// The input pixels whose coordinates are equal modulo the stride form an image of the output's size.
	shape := output.WithChannels(1)
	sums := t.allocateValues(pixelCount)
	Shape{channelCount, plan.stride, plan.stride, 1}.visitPixels(0, 0, 1, func(channel, top, left int) {
		clear(sums)
		tapTop, tapLeft := top+plan.getCenter(), left+plan.getCenter()
		taps := Shape{1, plan.size, plan.size, channelCount}
		taps.visitPixels(tapTop%plan.stride, tapLeft%plan.stride, plan.stride, func(_, y, x int) {
			source := planes[(taps.GetOffset(0, y, x)+channel)*planeStride:]
			addShifted(sums, shape, source, shape, (tapTop-y)/plan.stride, (tapLeft-x)/plan.stride, 1)
		})
		if top < plan.input.Height && left < plan.input.Width {
			phase := Shape{shape.BatchSize, (plan.input.Height-top-1)/plan.stride + 1, (plan.input.Width-left-1)/plan.stride + 1, 1}
			result := viewImages(gradients[channel:], plan.input, top, left)
			result.RowStride *= plan.stride
			addSpread(getImageExtent(phase), result, viewImages(sums, shape, 0, 0), plan.stride*channelCount)
		}
	})
}

// addSpread adds column i of source to column i*step of result.
func addSpread(extent kernel.Extent, result, source kernel.Operand, step int) {
	for block := range extent.BlockCount {
		for row := range extent.RowCount {
			sums := result.Values[block*result.BlockStride+row*result.RowStride:]
			for i, value := range source.Values[block*source.BlockStride+row*source.RowStride:][:extent.ColumnCount] {
				sums[i*step] += value
			}
		}
	}
}
