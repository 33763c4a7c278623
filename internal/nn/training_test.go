package nn

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBFloat16StaysWithinOnePercentOfFloat32(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 100 {
		x, weights, biases, stride := newRandomConvolution(random)
		computeResults := func(tape *Tape) [][]float32 {
			clear(x.gradients)
			clear(weights.gradients)
			output := tape.Convolve(x, weights, biases, stride)
			tape.AddSquaredError(output, nil, 1)
			tape.Backpropagate()
			return [][]float32{output.Values, slices.Clone(x.gradients), slices.Clone(weights.gradients)}
		}
		expected := computeResults(new(Tape))
		for i, difference := range computeResults(&Tape{AllowsBFloat16: true}) {
			AddScaledValues(difference, expected[i], -1)
			relativeError := ComputeDotProduct(difference, difference) / ComputeDotProduct(expected[i], expected[i])
			require.Less(t, math.Sqrt(float64(relativeError)), 0.01, "result %d of %v, %v, stride %d", i, x.Shape, weights.Shape, stride)
		}
	}
}

func TestLossesMatchDefinitions(t *testing.T) {
	x := newRandomTensor(rand.New(rand.NewPCG(9, 10)), Shape{3, 21, 21, 3})
	var tape Tape
	squaredError, softplus := tape.AddSquaredError(x, nil, 3), tape.AddSoftplusLoss(x, -2, 5)
	var squareSum, softplusSum float64
	count := float64(len(x.Values))
	for i := range x.Values {
		value := float64(x.Values[i])
		squareSum, softplusSum = squareSum+value*value, softplusSum+math.Log1p(math.Exp(-2*value))
		require.InDelta(t, 6*value-10/(1+math.Exp(2*value)), count*float64(x.gradients[i]), 1e-4)
	}
	require.InEpsilon(t, squareSum/count, squaredError, 1e-5)
	require.InEpsilon(t, softplusSum/count, softplus, 1e-5)
}

func TestClampPassesOnlyGradientsThatLeadBackIntoRange(t *testing.T) {
	var tape Tape
	x := tape.NewVariable(Shape{1, 1, 5, 1})
	copy(x.Values, []float32{-1, -1, 0.5, 2, 2})
	output := tape.Clamp(x, 0, 1)
	copy(tape.GetGradients(output), []float32{1, -1, 1, 1, -1})
	tape.Backpropagate()
	require.Equal(t, []float32{0, 0, 0.5, 1, 1}, output.Values)
	require.Equal(t, []float32{0, -1, 1, 1, 0}, tape.GetGradients(x))
}

func TestOrthogonalizationEqualizesColumnNorms(t *testing.T) {
	for _, columnCount := range []int{8, 32} {
		matrix := newRandomTensor(rand.New(rand.NewPCG(11, 12)), Shape{3, 3, 16, columnCount}).Values
		for i := 0; i < len(matrix); i += columnCount {
			matrix[i] *= 10
		}
		result, squares := make([]float32, len(matrix)), make([]float32, columnCount)
		getOrthogonalizer(144, columnCount).addOrthogonalized(result, matrix, 1)
		addChannelProducts(squares, result, result)
		for _, sum := range squares {
			require.InDelta(t, 1, math.Sqrt(float64(sum)/144), 0.35)
		}
		require.Positive(t, ComputeDotProduct(result, matrix))
	}
}

func TestTrainingFitsBlurWithoutGrowingTheTape(t *testing.T) {
	random := rand.New(rand.NewPCG(13, 14))
	first, second := NewLayer("first", 3, 1, 16), NewLayer("second", 1, 16, 1)
	FillNormal(first.Kernel.Values, 1, random)
	optimizer := NewOptimizer(0.8, 0.99)
	optimizer.AddMuon(0.03, first.Kernel)
	optimizer.AddAdam(0.03, first.Bias, second.Kernel, second.Bias)
	tape, taps := Tape{AllowsBFloat16: true}, NewGaussianTaps(0.4)
	computeGradients := func() float32 {
		tape.Reset()
		input := tape.NewInput(Shape{2, 8, 8, 1})
		FillNormal(input.Values, 1, random)
		output := tape.ApplyLayer(tape.ApplyLeakyReLU(tape.ApplyLayer(input, first, 1), 0.2), second, 1)
		defer tape.Backpropagate()
		return tape.AddSquaredError(output, tape.Blur(input, taps), 1)
	}
	initialLoss := computeGradients()
	for step := range 200 {
		computeGradients()
		optimizer.ApplyStep(1 - float32(step)/200)
	}
	require.Less(t, computeGradients(), initialLoss/100)
	require.Zero(t, testing.AllocsPerRun(10, func() { computeGradients() }))
}

func TestBlurAndPoolEqualTheirConvolutions(t *testing.T) {
	random := rand.New(rand.NewPCG(15, 16))
	x, zero := newRandomTensor(random, Shape{2, 66, 70, 1}), &NewParameter("", Shape{1, 1, 1, 1}).Tensor
	var tape Tape
	for size := 1; size < 10; size++ {
		taps, weights := newRandomTensor(random, Shape{1, 1, 1, size}).Values, newRandomTensor(random, Shape{size, size, 1, 1})
		for i := range weights.Values {
			weights.Values[i] = taps[i/size] * taps[i%size]
		}
		tape.Reset()
		require.InDeltaSlice(t, computeReferenceConvolution(x, weights, zero, 1), tape.Blur(x, taps).Values, 1e-4)
	}
	quarters := NewConstant(Shape{2, 2, 1, 1}, []float32{0.25, 0.25, 0.25, 0.25})
	require.InDeltaSlice(t, computeReferenceConvolution(x, quarters, zero, 2), tape.AveragePool(x, 2).Values, 1e-5)
}
