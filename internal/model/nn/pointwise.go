package nn

import "github.com/sketchmix/sketchmix/internal/model/nn/kernel"

// Combine returns leftScale*left + rightScale*right.
func (t *Tape) Combine(left *Tensor, leftScale float32, right *Tensor, rightScale float32) *Tensor {
	checkShape("right", right.Shape, left.Shape)
	output := t.NewInput(left.Shape)
	CombineValues(output.Values, left.Values, leftScale, right.Values, rightScale)
	return t.recordOperation(operation{
		output: output, inputs: [3]*Tensor{left, right}, scalars: [2]float32{leftScale, rightScale}, backpropagate: backpropagateSum,
	})
}

// ApplyAffine returns scale*x + shift.
func (t *Tape) ApplyAffine(x *Tensor, scale, shift float32) *Tensor {
	output := t.NewInput(x.Shape)
	kernel.ApplyFlat(kernel.Combine, kernel.Constants{scale, 0, shift}, output.Values, x.Values, x.Values)
	return t.recordOperation(operation{
		output: output, inputs: [3]*Tensor{x}, scalars: [2]float32{scale}, backpropagate: backpropagateSum,
	})
}

func backpropagateSum(t *Tape, call *operation) {
	t.addGradients(call.inputs[1], call.output.gradients, call.scalars[1])
	t.moveGradients(call.inputs[0], call.output, call.scalars[0])
}

// Multiply returns the element-wise product of two tensors of the same shape.
func (t *Tape) Multiply(left, right *Tensor) *Tensor {
	checkShape("right", right.Shape, left.Shape)
	output := t.NewInput(left.Shape)
	kernel.ApplyFlat(kernel.Multiply, kernel.Constants{}, output.Values, left.Values, right.Values)
	return t.recordOperation(operation{output: output, inputs: [3]*Tensor{left, right}, backpropagate: func(t *Tape, call *operation) {
		for i, input := range call.inputs[:2] {
			kernel.ApplyFlat(kernel.AddProduct, kernel.Constants{}, t.GetGradients(input), call.output.gradients, call.inputs[1-i].Values)
		}
	}})
}

// ScaleChannels multiplies each channel of x by its entry in gains.
func (t *Tape) ScaleChannels(x, gains *Tensor) *Tensor {
	checkShape("gains", gains.Shape, Shape{1, 1, 1, x.ChannelCount})
	output := t.NewInput(x.Shape)
	kernel.ApplyPerChannel(kernel.Multiply, output.Values, x.Values, gains.Values)
	return t.recordOperation(operation{output: output, inputs: [3]*Tensor{x, gains}, backpropagate: func(t *Tape, call *operation) {
		x, gains := call.inputs[0], call.inputs[1]
		if x.needsGradients {
			function := kernel.AddProduct
			if t.prepareGradients(x) {
				function = kernel.Multiply
			}
			kernel.ApplyPerChannel(function, x.gradients, call.output.gradients, gains.Values)
		}
		addChannelProducts(t.GetGradients(gains), call.output.gradients, x.Values)
	}})
}

// ApplyLeakyReLU returns x where it is positive and slope*x elsewhere. slope is at most 1; -1 gives the absolute value.
func (t *Tape) ApplyLeakyReLU(x *Tensor, slope float32) *Tensor {
	return t.recordLeakyReLU(t.NewInput(x.Shape), x, slope)
}

// ApplyLeakyReLUInPlace is ApplyLeakyReLU with half the memory, for the result of a convolution or a sum that has no other
// use. It overwrites the values of x. slope is from 0 to 1.
func (t *Tape) ApplyLeakyReLUInPlace(x *Tensor, slope float32) *Tensor {
	return t.recordLeakyReLU(t.WrapValues(x.Shape, x.Values), x, slope)
}

func (t *Tape) recordLeakyReLU(output, x *Tensor, slope float32) *Tensor {
	call := operation{output: output, inputs: [3]*Tensor{x}, scalars: [2]float32{slope}}
	kernel.ApplyFlat(kernel.LeakyReLU, kernel.Constants{slope}, call.output.Values, x.Values)
	call.backpropagate = func(t *Tape, call *operation) {
		kernel.ApplyFlat(kernel.LeakyReLUBackward, kernel.Constants{call.scalars[0]},
			call.output.gradients, call.output.gradients, call.inputs[0].Values)
		t.moveGradients(call.inputs[0], call.output, 1)
	}
	return t.recordOperation(call)
}

// ApplyGate returns the first half of the channels times a sigmoid of the second half g. The sigmoid is
// 1/2 + g/(2*sqrt(1+g*g)), which is close to the logistic function of 2*g and needs no exponential.
func (t *Tape) ApplyGate(x *Tensor) *Tensor {
	half := x.ChannelCount / 2
	checkShape("x", x.Shape, x.WithChannels(2*half))
	output := t.NewInput(x.WithChannels(half))
	kernel.Apply(kernel.Gate, getPixelExtent(output.Shape), kernel.GateConstants,
		viewRows(output.Values, half), viewRows(x.Values, 2*half), viewRows(x.Values[half:], 2*half))
	return t.recordOperation(operation{output: output, inputs: [3]*Tensor{x}, backpropagate: func(t *Tape, call *operation) {
		term := t.newGradientTerm(call.inputs[0])
		values, gradients, half := term.Values, term.gradients, call.output.ChannelCount
		kernel.Apply(kernel.GateBackward, getPixelExtent(call.output.Shape), kernel.GateConstants,
			viewRows(gradients, 2*half), viewRows(gradients[half:], 2*half), viewRows(call.output.gradients, half),
			viewRows(values, 2*half), viewRows(values[half:], 2*half))
		t.moveGradients(call.inputs[0], term, 1)
	}})
}

// Clamp limits x to [low, high]. Outside that range, a gradient passes only if descent moves the value toward the range,
// so a saturated value can recover.
func (t *Tape) Clamp(x *Tensor, low, high float32) *Tensor {
	output := t.NewInput(x.Shape)
	kernel.ApplyFlat(kernel.Clamp, kernel.Constants{low, high}, output.Values, x.Values)
	return t.recordOperation(operation{output: output, inputs: [3]*Tensor{x}, backpropagate: func(t *Tape, call *operation) {
		x, output := call.inputs[0], call.output
		kernel.ApplyFlat(kernel.ClampBackward, kernel.Constants{}, t.GetGradients(x), output.gradients, x.Values, output.Values)
	}})
}
