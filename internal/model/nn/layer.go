package nn

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// The factors between a Layer's stored and effective values. They let one learning rate and one quantizer step suit all
// of its parameters.
const (
	biasScale  = 0.2
	gainScale  = 0.5
	shiftScale = 0.4
)

// Layer is a convolution whose parameters are stored at unit scale. Its effective kernel is
// Kernel * sqrt(2/fan-in) * (1 + 0.5*Gain), and its effective bias is 0.2*Bias + 0.4*Shift.
type Layer struct {
	Kernel, Bias *Parameter
	Gain, Shift  *Parameter // The modulation (FiLM) of each output channel. Both are nil in a layer without one.
}

// NewLayer returns a layer of zeros with the parameters name.weight and name.bias. Its kernel should be filled with normal
// samples of deviation 1.
func NewLayer(name string, size, inputCount, outputCount int) Layer {
	return Layer{
		Kernel: NewParameter(name+".weight", Shape{size, size, inputCount, outputCount}),
		Bias:   NewParameter(name+".bias", Shape{1, 1, 1, outputCount}),
	}
}

// WithModulation returns a layer that shares l's kernel and bias, and has the new parameters name.gain and name.shift.
func (l Layer) WithModulation(name string) Layer {
	l.Gain, l.Shift = NewParameter(name+".gain", l.Bias.Shape), NewParameter(name+".shift", l.Bias.Shape)
	return l
}

// FoldModulation sets the kernel and the bias of destination so that, with no modulation, it computes what l does.
func (l Layer) FoldModulation(destination Layer) {
	if l.Gain == nil {
		copy(destination.Kernel.Values, l.Kernel.Values)
		copy(destination.Bias.Values, l.Bias.Values)
		return
	}
	gains := NewFloats(len(l.Gain.Values))
	for i, gain := range l.Gain.Values {
		gains[i] = 1 + gainScale*gain
	}
	kernel.ApplyPerChannel(kernel.Multiply, destination.Kernel.Values, l.Kernel.Values, gains)
	CombineValues(destination.Bias.Values, l.Bias.Values, 1, l.Shift.Values, shiftScale/biasScale)
}

// SetFlatResponse makes an output channel of the pointwise layer l compute scale times sourceChannel of source, for an input
// whose pixels are all equal. Neither layer has a modulation.
func (l Layer) SetFlatResponse(channel int, source Layer, sourceChannel int, scale float32) {
	sums := make([]float32, l.Kernel.Width*source.Kernel.ChannelCount)
	AddChannelSums(sums, source.Kernel.Values)
	for input := range l.Kernel.Width {
		sum := sums[input*source.Kernel.ChannelCount+sourceChannel]
		l.Kernel.Values[input*l.Kernel.ChannelCount+channel] = scale * sum * source.getKernelScale() / l.getKernelScale()
	}
	l.Bias.Values[channel] = scale * source.Bias.Values[sourceChannel]
}

// getKernelScale returns the factor between the stored and the effective kernel.
func (l Layer) getKernelScale() float32 {
	return float32(math.Sqrt(2 / float64(l.Kernel.CountPixels())))
}

// ApplyLayer convolves x with the effective kernel and bias of layer.
func (t *Tape) ApplyLayer(x *Tensor, layer Layer, stride int) *Tensor {
	return t.ApplyActivatedLayer(x, layer, stride, 1)
}

// ApplyActivatedLayer is ApplyLayer followed by ApplyLeakyReLU, with a slope from 0 to 1.
func (t *Tape) ApplyActivatedLayer(x *Tensor, layer Layer, stride int, slope float32) *Tensor {
	return t.convolveLayer(x, layer, stride, slope, 1, 0)
}

// ApplyResidualLayer returns a positive scale times the sum of x and ApplyActivatedLayer with a stride of 1.
func (t *Tape) ApplyResidualLayer(x *Tensor, layer Layer, slope, scale float32) *Tensor {
	checkShape("x", x.Shape, x.WithChannels(layer.Kernel.ChannelCount))
	return t.convolveLayer(x, layer, 1, slope, scale, scale)
}

// convolveLayer is applyConvolution with factor times the effective kernel and bias of layer.
func (t *Tape) convolveLayer(x *Tensor, layer Layer, stride int, slope, factor, residualScale float32) *Tensor {
	scale := factor * layer.getKernelScale()
	if layer.Gain == nil {
		weights, biases := t.ApplyAffine(&layer.Kernel.Tensor, scale, 0), t.ApplyAffine(&layer.Bias.Tensor, factor*biasScale, 0)
		return t.applyConvolution(x, weights, biases, stride, slope, residualScale)
	}
	gains := t.ApplyAffine(&layer.Gain.Tensor, gainScale*scale, scale)
	weights := t.ScaleChannels(&layer.Kernel.Tensor, gains)
	biases := t.Combine(&layer.Bias.Tensor, factor*biasScale, &layer.Shift.Tensor, factor*shiftScale)
	if !gains.needsGradients || !biases.needsGradients || !layer.canSkipKernelGradients() {
		return t.applyConvolution(x, weights, biases, stride, slope, residualScale)
	}
	output := t.applyConvolution(x, t.WrapValues(weights.Shape, weights.Values), biases, stride, slope, residualScale)
	call := &t.operations[len(t.operations)-1]
	call.gains, call.backpropagate = gains, backpropagateFrozenKernel
	return output
}

// canSkipKernelGradients reports whether backpropagateFrozenKernel applies to l.
func (l Layer) canSkipKernelGradients() bool {
	const minFactor = 1e-3 // Dividing by it leaves about four of a float32's seven digits.
	isNearZero := func(gain float32) bool { return math.Abs(float64(1+gainScale*gain)) < minFactor }
	return !l.Kernel.needsGradients && l.Kernel.ChannelCount%kernel.LaneCount == 0 && !slices.ContainsFunc(l.Gain.Values, isNearZero)
}

// backpropagateFrozenKernel finds the gradients of call.gains without those of the kernel, which are a third of the products.
// For a channel's values v before the activation and y after it, gain·∂gain = Σ (v - bias)·∂v = Σ y·∂y - bias·∂bias.
func backpropagateFrozenKernel(t *Tape, call *operation) {
	output, biases := call.output, call.inputs[2]
	sums := t.allocateZeros(output.ChannelCount)
	if residualScale := call.scalars[1]; residualScale != 0 {
		addChannelProducts(sums, output.gradients, call.inputs[0].Values)
		scaleValues(sums, sums, -residualScale)
	}
	addChannelProducts(sums, output.gradients, output.Values)
	backpropagateConvolution(t, call)
	for i, gain := range call.gains.Values {
		sums[i] = (sums[i] - biases.Values[i]*biases.gradients[i]) / gain
	}
	t.addGradients(call.gains, sums, 1)
}
