package nn

import (
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/retired/nn/kernel"
)

// Parameter is a trainable array. Change the elements of Values and Gradients, never the slices themselves.
type Parameter struct {
	Values, Gradients []float32
	// values and gradients are the same memory, padded to whole vectors.
	values, gradients []Vector
}

// NewParameter returns count zeros.
func NewParameter(count int) *Parameter {
	vectorCount := (count + kernel.LaneCount - 1) / kernel.LaneCount
	values, gradients := make([]Vector, vectorCount), make([]Vector, vectorCount)
	return &Parameter{Values: kernel.Flatten(values)[:count], Gradients: kernel.Flatten(gradients)[:count], values: values, gradients: gradients}
}

// FillUniform draws each value from [-bound, bound).
func (p *Parameter) FillUniform(random *rand.Rand, bound float32) {
	for i := range p.Values {
		p.Values[i] = (2*random.Float32() - 1) * bound
	}
}

// Adam is the optimizer of Kingma and Ba, with an epsilon of 1e-8.
type Adam struct {
	parameters             []*Parameter
	meanDecay, squareDecay float64
	stepCount              int
	// means and squares are the moments, with one slice per parameter.
	means, squares [][]Vector
}

// NewAdam returns an optimizer of parameters. The decays are usually called β1 and β2.
func NewAdam(parameters []*Parameter, meanDecay, squareDecay float64) *Adam {
	adam := &Adam{parameters: parameters, meanDecay: meanDecay, squareDecay: squareDecay}
	for _, parameter := range parameters {
		adam.means = append(adam.means, make([]Vector, len(parameter.values)))
		adam.squares = append(adam.squares, make([]Vector, len(parameter.values)))
	}
	return adam
}

// Step updates the parameters and zeroes their gradients.
func (a *Adam) Step(learningRate float32) {
	const epsilon = 1e-8
	a.stepCount++
	meanCorrection := 1 - math.Pow(a.meanDecay, float64(a.stepCount))
	rootCorrection := math.Sqrt(1 - math.Pow(a.squareDecay, float64(a.stepCount)))
	step := kernel.AdamStep{
		MeanDecay: float32(a.meanDecay), SquareDecay: float32(a.squareDecay),
		StepSize: learningRate * float32(rootCorrection/meanCorrection), Epsilon: float32(epsilon * rootCorrection),
	}
	for i, parameter := range a.parameters {
		kernel.UpdateAdam(parameter.values, parameter.gradients, a.means[i], a.squares[i], step)
	}
}
