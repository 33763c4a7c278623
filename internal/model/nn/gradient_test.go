package nn

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func newRandomTensor(random *rand.Rand, shape Shape) *Tensor {
	parameter := NewParameter("", shape)
	FillNormal(parameter.Values, 1, random)
	return &parameter.Tensor
}

// checkGradients compares the gradients of a random projection of network's output with central differences.
func checkGradients(t *testing.T, random *rand.Rand, network func(*Tape) *Tensor, inputs ...*Tensor) {
	t.Helper()
	var tape Tape
	for _, input := range inputs {
		clear(input.gradients)
	}
	output := network(&tape)
	projection := newRandomTensor(random, output.Shape).Values
	copy(tape.GetGradients(output), projection)
	tape.Backpropagate()
	computeLoss := func(input *Tensor, index int, change float32) (loss float64) {
		defer func(original float32) { input.Values[index] = original }(input.Values[index])
		input.Values[index] += change
		tape.ResetForInference()
		for i, value := range network(&tape).Values {
			loss += float64(value) * float64(projection[i])
		}
		return loss
	}
	const step = 1.0 / 256
	for inputIndex, input := range inputs {
		for range 12 {
			index := random.IntN(len(input.Values))
			expected := (computeLoss(input, index, step) - computeLoss(input, index, -step)) / (2 * step)
			actual := tape.GetGradients(input)[index]
			require.InDelta(t, expected, actual, 0.03+0.005*math.Abs(expected), "input %d, index %d", inputIndex, index)
		}
	}
}

func computeReferenceConvolution(x, weights, biases *Tensor, stride int) (values []float32) {
	center := (weights.Height - 1) / 2
	x.visitPixels(0, 0, stride, func(imageIndex, top, left int) {
		for output, sum := range biases.Values {
			weights.visitPixels(0, 0, 1, func(tapY, tapX, input int) {
				if row, column := top+tapY-center, left+tapX-center; row >= 0 && row < x.Height && column >= 0 && column < x.Width {
					sum += x.Values[x.GetOffset(imageIndex, row, column)+input] * weights.Values[weights.GetOffset(tapY, tapX, input)+output]
				}
			})
			values = append(values, sum)
		}
	})
	return values
}

func newRandomConvolution(random *rand.Rand) (x, weights, biases *Tensor, stride int) {
	channelCounts := []int{1, 3, 4, 16, 16, 16, 24, 32, 64}
	inputCount, outputCount := channelCounts[random.IntN(8)], channelCounts[random.IntN(9)]
	size := 1 + random.IntN(5)
	x = newRandomTensor(random, Shape{1 + random.IntN(4), 1 + random.IntN(6), 1 + random.IntN(18), inputCount})
	weights = newRandomTensor(random, Shape{size, size, inputCount, outputCount})
	return x, weights, newRandomTensor(random, Shape{1, 1, 1, outputCount}), 1 + random.IntN(3)
}

func TestConvolutionMatchesDefinitionOnRandomShapes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		x, weights, biases, stride := newRandomConvolution(random)
		t.Run(fmt.Sprint(x.Shape, weights.Shape, stride), func(t *testing.T) {
			network := func(tape *Tape) *Tensor { return tape.Convolve(x, weights, biases, stride) }
			require.InDeltaSlice(t, computeReferenceConvolution(x, weights, biases, stride), network(new(Tape)).Values, 1e-3)
			checkGradients(t, random, network, x, weights, biases)
		})
	}
}

func TestGradientsMatchCentralDifferences(t *testing.T) {
	for _, channelCount := range []int{4, 20, 32} {
		random := rand.New(rand.NewPCG(3, 4))
		a, b := newRandomTensor(random, Shape{2, 4, 8, channelCount}), newRandomTensor(random, Shape{2, 4, 8, channelCount})
		for i, value := range a.Values { // Keeps the differences away from the kink of the ReLU.
			a.Values[i] += float32(math.Copysign(0.1, float64(value)))
		}
		layer := NewLayer("layer", 3, channelCount, 16).WithModulation("layer")
		FillNormal(layer.Kernel.Values, 1, random)
		for name, network := range map[string]func(tape *Tape, a, b *Tensor) *Tensor{
			"combine":      func(tape *Tape, a, b *Tensor) *Tensor { return tape.Combine(a, 2, tape.ApplyAffine(b, 3, 1), -1) },
			"multiply":     func(tape *Tape, a, b *Tensor) *Tensor { return tape.Multiply(a, b) },
			"leaky ReLU":   func(tape *Tape, a, _ *Tensor) *Tensor { return tape.ApplyLeakyReLU(a, 0.2) },
			"shared input": func(tape *Tape, a, _ *Tensor) *Tensor { return tape.Combine(tape.ApplyLeakyReLU(a, 0), 2, a, 1) },
			"gate":         func(tape *Tape, a, _ *Tensor) *Tensor { return tape.ApplyGate(a) },
			"pool":         func(tape *Tape, a, b *Tensor) *Tensor { return tape.AddUpsampled(a, tape.AveragePool(b, 2), 0.5) },
			"upsample": func(tape *Tape, a, _ *Tensor) *Tensor {
				zeros := tape.NewInput(a.multiplySize(3))
				clear(zeros.Values)
				return tape.AddUpsampled(zeros, a, 1)
			},
			"space to depth": func(tape *Tape, a, _ *Tensor) *Tensor { return tape.MoveSpaceToDepth(a, 4) },
			"depth to space": func(tape *Tape, a, _ *Tensor) *Tensor { return tape.MoveDepthToSpace(a, 2) },
			"blur":           func(tape *Tape, a, _ *Tensor) *Tensor { return tape.Blur(a, []float32{1, 2, -1, 0.5}) },
			"crop":           func(tape *Tape, a, _ *Tensor) *Tensor { return tape.Crop(a, -1, 2, 4, 9) },
			"layer":          func(tape *Tape, a, _ *Tensor) *Tensor { return tape.ApplyLayer(a, layer, 2) },
			"periodic crops": func(tape *Tape, a, _ *Tensor) *Tensor { return tape.CropPeriodic(a, 2, 9, 11, 1) },
			"batches":        func(tape *Tape, a, b *Tensor) *Tensor { return tape.SliceBatch(tape.ConcatenateBatches(a, b), 1, 2) },
			"channels": func(tape *Tape, a, b *Tensor) *Tensor {
				return tape.SliceChannels(tape.ConcatenateChannels(a, b), 2, 2*channelCount-3)
			},
		} {
			t.Run(fmt.Sprint(name, channelCount), func(t *testing.T) {
				random := rand.New(rand.NewPCG(5, 6))
				inputs := []*Tensor{a, b, &layer.Kernel.Tensor, &layer.Bias.Tensor, &layer.Gain.Tensor, &layer.Shift.Tensor}
				checkGradients(t, random, func(tape *Tape) *Tensor { return network(tape, a, b) }, inputs...)
				// Unlike parameters, intermediate tensors have no gradients until the first contribution.
				checkGradients(t, random, func(tape *Tape) *Tensor {
					return tape.ApplyAffine(network(tape, tape.ApplyAffine(a, 1, 0), tape.ApplyAffine(b, 1, 0)), 1, 0)
				}, inputs...)
			})
		}
	}
}
