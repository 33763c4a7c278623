package nn

import (
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/nn/kernel"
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
	// StepCount, Means and Squares are the optimizer's state. The moments have one slice per parameter.
	StepCount      int
	Means, Squares [][]float32
	means, squares [][]Vector
}

// NewAdam returns an optimizer of parameters. The decays are usually called β1 and β2.
func NewAdam(parameters []*Parameter, meanDecay, squareDecay float64) *Adam {
	adam := &Adam{parameters: parameters, meanDecay: meanDecay, squareDecay: squareDecay}
	for _, parameter := range parameters {
		moments := NewParameter(len(parameter.Values))
		adam.Means, adam.Squares = append(adam.Means, moments.Values), append(adam.Squares, moments.Gradients)
		adam.means, adam.squares = append(adam.means, moments.values), append(adam.squares, moments.gradients)
	}
	return adam
}

// Step updates the parameters and zeroes their gradients.
func (a *Adam) Step(learningRate float32) {
	const epsilon = 1e-8
	a.StepCount++
	meanCorrection := 1 - math.Pow(a.meanDecay, float64(a.StepCount))
	rootCorrection := math.Sqrt(1 - math.Pow(a.squareDecay, float64(a.StepCount)))
	step := kernel.AdamStep{
		MeanDecay: float32(a.meanDecay), SquareDecay: float32(a.squareDecay),
		StepSize: learningRate * float32(rootCorrection/meanCorrection), Epsilon: float32(epsilon * rootCorrection),
	}
	for i, parameter := range a.parameters {
		kernel.UpdateAdam(parameter.values, parameter.gradients, a.means[i], a.squares[i], step)
	}
}
