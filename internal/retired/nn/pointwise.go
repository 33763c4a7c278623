package nn

import "github.com/sketchmix/sketchmix/internal/retired/nn/kernel"

// Pointwise is a 1×1 convolution without biases. The caller owns its weights, whose shape is [input][output].
type Pointwise struct {
	inputs, outputs [][]Vector // Reused operand lists.
	laneSums        []Vector
}

// Forward sets each channel of output to a weighted sum of the channels of input.
func (p *Pointwise) Forward(output, input Tensor, weights []float32) {
	p.inputs, p.outputs = input.appendPixels(p.inputs[:0]), output.appendPixels(p.outputs[:0])
	kernel.Multiply(p.outputs, p.inputs, kernel.Matrix{Values: weights, OutputStride: 1, InputStride: len(output)}, nil, input[0].getShape())
}

// BackwardParameters adds to weightGradients.
func (p *Pointwise) BackwardParameters(weightGradients []float32, input, outputGradient Tensor) {
	if len(p.laneSums) != len(weightGradients) {
		p.laneSums = make([]Vector, len(weightGradients))
	}
	p.inputs, p.outputs = input.appendPixels(p.inputs[:0]), outputGradient.appendPixels(p.outputs[:0])
	kernel.Correlate(p.laneSums, len(outputGradient), 1, p.inputs, p.outputs, input[0].getShape())
	kernel.AddLaneSums(weightGradients, p.laneSums)
}

// SetActivated sets p to the leaky ReLU of source.
func (p Plane) SetActivated(source Plane, slope float32) {
	kernel.Activate(p.getPixels(), source.getPixels(), Broadcast(1), Vector{}, slope, p.getShape())
}

// ScaleWhereNegative multiplies p by factor where source·scale + shift is at most 0. With a scale of 1 and a shift of 0
// it is the backward pass of SetActivated.
func (p Plane) ScaleWhereNegative(source Plane, scale, shift, factor float32) {
	kernel.ActivateBackward(p.getPixels(), source.getPixels(), Broadcast(scale), Broadcast(shift), factor, p.getShape())
}

// SetClamped sets p to source, clamped to [low, high].
func (p Plane) SetClamped(source Plane, low, high float32) {
	kernel.Ramp(p.getPixels(), source.getPixels(), Broadcast(1), Vector{}, low, high, p.getShape())
}
