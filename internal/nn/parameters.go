package nn

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// Parameter is a named tensor that outlives training steps.
type Parameter struct {
	Tensor
	Name string
}

// NewParameter returns a trainable parameter of zeros.
func NewParameter(name string, shape Shape) *Parameter {
	values := NewFloats(shape.CountValues())
	return &Parameter{Name: name, Tensor: Tensor{Shape: shape, Values: values, needsGradients: true, isParameter: true}}
}

// FillNormal sets values to normal samples with mean 0.
func FillNormal(values []float32, deviation float32, random *rand.Rand) {
	for i := range values {
		values[i] = deviation * float32(random.NormFloat64())
	}
}

// Parameters is an ordered list of parameters.
type Parameters []*Parameter

// SetTrainable selects whether the parameters receive gradients. Call it between steps.
func (p Parameters) SetTrainable(isTrainable bool) {
	for _, parameter := range p {
		parameter.needsGradients = isTrainable
	}
}

// CountValues returns the number of weights.
func (p Parameters) CountValues() (count int) {
	for _, parameter := range p {
		count += len(parameter.Values)
	}
	return count
}

// AppendValues appends the weights to values, in order.
func (p Parameters) AppendValues(values []float32) []float32 {
	for _, parameter := range p {
		values = append(values, parameter.Values...)
	}
	return values
}

// SetValues copies the weights from the result of AppendValues.
func (p Parameters) SetValues(values []float32) error {
	if len(values) != p.CountValues() {
		return fmt.Errorf("got %d weights, expected %d", len(values), p.CountValues())
	}
	for _, parameter := range p {
		values = values[copy(parameter.Values, values):]
	}
	return nil
}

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

// ApplyLayer convolves x with the effective kernel and bias of layer.
func (t *Tape) ApplyLayer(x *Tensor, layer Layer, stride int) *Tensor {
	return t.ApplyActivatedLayer(x, layer, stride, 1)
}

// ApplyActivatedLayer is ApplyLayer followed by ApplyLeakyReLU, with a slope from 0 to 1.
func (t *Tape) ApplyActivatedLayer(x *Tensor, layer Layer, stride int, slope float32) *Tensor {
	weights, biases := t.resolveLayer(layer, 1)
	return t.applyConvolution(x, weights, biases, stride, slope, 0)
}

// ApplyResidualLayer returns a positive scale times the sum of x and ApplyActivatedLayer with a stride of 1.
func (t *Tape) ApplyResidualLayer(x *Tensor, layer Layer, slope, scale float32) *Tensor {
	checkShape("x", x.Shape, x.WithChannels(layer.Kernel.ChannelCount))
	weights, biases := t.resolveLayer(layer, scale)
	return t.applyConvolution(x, weights, biases, 1, slope, scale)
}

// resolveLayer returns factor times the effective kernel and bias of layer.
func (t *Tape) resolveLayer(layer Layer, factor float32) (weights, biases *Tensor) {
	scale := factor * float32(math.Sqrt(2/float64(layer.Kernel.CountPixels())))
	if layer.Gain == nil {
		return t.ApplyAffine(&layer.Kernel.Tensor, scale, 0), t.ApplyAffine(&layer.Bias.Tensor, factor*biasScale, 0)
	}
	weights = t.ScaleChannels(&layer.Kernel.Tensor, t.ApplyAffine(&layer.Gain.Tensor, gainScale*scale, scale))
	return weights, t.Combine(&layer.Bias.Tensor, factor*biasScale, &layer.Shift.Tensor, factor*shiftScale)
}
