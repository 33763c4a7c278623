package nn

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// requireEqualNetworks compares the outputs of two networks, and the gradients of inputs under a squared error.
func requireEqualNetworks(t *testing.T, tolerance float64, expected, actual func(*Tape) *Tensor, inputs ...*Tensor) {
	t.Helper()
	computeResults := func(tape *Tape, network func(*Tape) *Tensor) [][]float32 {
		output := network(tape)
		tape.AddSquaredError(output, nil, 1)
		tape.Backpropagate()
		results := [][]float32{output.Values}
		for _, input := range inputs {
			results = append(results, slices.Clone(input.gradients))
			clear(input.gradients)
		}
		return results
	}
	results := computeResults(new(Tape), expected)
	defer func(original bool) { isBFloat16Enabled = original }(isBFloat16Enabled)
	for _, mode := range []string{"exact", "float32", "bfloat16"} {
		isBFloat16Enabled = mode == "bfloat16" && kernel.HasBFloat16()
		tape := &Tape{AllowsApproximation: mode != "exact"}
		copy(tape.allocateValues(arenaChunkSize), slices.Repeat([]float32{float32(math.NaN())}, arenaChunkSize))
		tape.Reset()
		for i, difference := range computeResults(tape, actual) {
			AddScaledValues(difference, results[i], -1)
			relativeError := math.Sqrt(float64(ComputeDotProduct(difference, difference) / ComputeDotProduct(results[i], results[i])))
			require.Less(t, relativeError, tolerance, "%s: result %d for the input %v", mode, i, inputs[0].Shape)
		}
	}
}

func TestApproximateConvolutionStaysWithinOnePercentOfExact(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 100 {
		x, weights, biases, stride := newRandomConvolution(random)
		network := func(tape *Tape) *Tensor { return tape.Convolve(x, weights, biases, stride) }
		requireEqualNetworks(t, 0.01, network, network, x, weights)
	}
}

func TestFusedAndWinogradLayersEqualSeparateOperations(t *testing.T) {
	random := rand.New(rand.NewPCG(17, 18))
	for range 12 {
		x := newRandomTensor(random, Shape{1 + random.IntN(3), 8 + random.IntN(9), 8 + random.IntN(9), 16 * (1 + random.IntN(3))})
		width, isShared := 16*(1+random.IntN(2)), random.IntN(2) == 0
		first, second := NewLayer("first", 3, x.ChannelCount, width), NewLayer("second", 3, width, width).WithModulation("second")
		inputs := []*Tensor{
			x, &first.Kernel.Tensor, &first.Bias.Tensor, &second.Kernel.Tensor, &second.Gain.Tensor, &second.Shift.Tensor,
		}
		for _, input := range inputs {
			FillNormal(input.Values, 1, random)
		}
		// A second use gives the residual layer's input gradients before that layer adds to them.
		addSkip := func(tape *Tape, output, hidden *Tensor) *Tensor {
			if isShared {
				return tape.Combine(output, 1, hidden, 1)
			}
			return output
		}
		requireEqualNetworks(t, 5e-3, func(tape *Tape) *Tensor {
			hidden := tape.ApplyLeakyReLU(tape.ApplyLayer(x, first, 1), 0.2)
			return addSkip(tape, tape.Combine(hidden, 0.7, tape.ApplyLeakyReLU(tape.ApplyLayer(hidden, second, 1), 0.2), 0.7), hidden)
		}, func(tape *Tape) *Tensor {
			hidden := tape.ApplyActivatedLayer(x, first, 1, 0.2)
			return addSkip(tape, tape.ApplyResidualLayer(hidden, second, 0.2, 0.7), hidden)
		}, inputs...)
	}
}

func TestFrozenKernelGivesTheSameGradientsToItsModulation(t *testing.T) {
	random := rand.New(rand.NewPCG(23, 24))
	for _, firstGain := range []float32{0.3, -1 / gainScale, -5} { // The effective factor is positive, zero and negative.
		x, layer := newRandomTensor(random, Shape{2, 8, 8, 16}), NewLayer("layer", 3, 16, 16).WithModulation("layer")
		for _, parameter := range []*Parameter{layer.Kernel, layer.Gain, layer.Shift} {
			FillNormal(parameter.Values, 1, random)
		}
		layer.Gain.Values[0] = firstGain
		newNetwork := func(isKernelTrainable bool) func(*Tape) *Tensor {
			return func(tape *Tape) *Tensor {
				Parameters{layer.Kernel}.SetTrainable(isKernelTrainable)
				return tape.ApplyLayer(tape.ApplyResidualLayer(tape.ApplyActivatedLayer(x, layer, 1, 0.2), layer, 0.2, 0.7), layer, 1)
			}
		}
		requireEqualNetworks(t, 1e-3, newNetwork(true), newNetwork(false), x, &layer.Gain.Tensor, &layer.Shift.Tensor)
	}
}

func TestFilterBankEqualsSeparateOperations(t *testing.T) {
	random := rand.New(rand.NewPCG(19, 20))
	for range 10 {
		x := newRandomTensor(random, Shape{1 + random.IntN(3), 2 + 2*random.IntN(5), 4 + 4*random.IntN(5), 1})
		weights, biases := newRandomTensor(random, Shape{5, 5, 1, 16}), newRandomTensor(random, Shape{1, 1, 1, 16})
		requireEqualNetworks(t, 1e-5, func(tape *Tape) *Tensor {
			return tape.AveragePool(tape.ApplyLeakyReLU(tape.Convolve(x, weights, biases, 1), 0), 2)
		}, func(tape *Tape) *Tensor { return tape.PoolFilterResponses(x, NewFilterBank(weights, biases)) }, x)
	}
}

func TestOrthogonalizationOfWideMatrixEqualsThatWithZeroRows(t *testing.T) {
	square := newRandomTensor(rand.New(rand.NewPCG(21, 22)), Shape{1, 1, 32, 32}).Values
	wide, expected, actual := square[:16*32], make([]float32, 32*32), make([]float32, 32*32)
	clear(square[len(wide):])
	getOrthogonalizer(32, 32).addOrthogonalized(new(arena), expected, square, 1)
	getOrthogonalizer(16, 32).addOrthogonalized(new(arena), actual[:len(wide)], wide, 1)
	require.InDeltaSlice(t, expected, actual, 1e-3)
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
		getOrthogonalizer(144, columnCount).addOrthogonalized(new(arena), result, matrix, 1)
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
	tape, taps := Tape{AllowsApproximation: true}, NewGaussianTaps(0.4)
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
