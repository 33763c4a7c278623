package nn

import (
	"fmt"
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
