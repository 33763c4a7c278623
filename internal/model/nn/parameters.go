package nn

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// Parameter is a named tensor that outlives training steps.
type Parameter struct {
	Tensor
	Name string
	// replicas are in the order in which their gradients are summed.
	replicas Parameters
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

// AddReplicas makes each of replicas share the values of its counterpart, whose optimizer then adds their gradients. Several tapes can
// so train one network at the same time, with a result that does not depend on their timing.
func (p Parameters) AddReplicas(replicas Parameters) {
	for index, parameter := range p {
		replicas[index].Values, replicas[index].needsGradients = parameter.Values, parameter.needsGradients
		parameter.replicas = append(parameter.replicas, replicas[index])
	}
}

// takeGradients returns the sum of the gradients of p and its replicas, or nil, and clears them.
func (p *Parameter) takeGradients() (sums []float32) {
	sums, p.gradients = p.gradients, nil
	for _, replica := range p.replicas {
		if gradients := replica.takeGradients(); sums == nil {
			sums = gradients
		} else if gradients != nil {
			AddScaledValues(sums, gradients, 1)
		}
	}
	return sums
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
	values = slices.Grow(values, p.CountValues())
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
