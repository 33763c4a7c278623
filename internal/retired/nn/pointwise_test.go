package nn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPointwiseGradient(t *testing.T) {
	var layer Pointwise
	random, weights := createRandom(), NewParameter(7*4)
	weights.FillUniform(random, 1)
	input, output, gradient := createRandomTensor(random, 7, testSize), NewTensor(4, testSize), createRandomTensor(random, 4, testSize)
	computeLoss := createLinearLoss(func() { layer.Forward(output, input, weights.Values) }, listTensorValues(output), listTensorValues(gradient))
	layer.BackwardParameters(weights.Gradients, input, gradient)
	requireGradient(t, "weights", computeLoss, listValues(weights.Values), listValues(weights.Gradients))
}

func TestActivationGradient(t *testing.T) {
	random := createRandom()
	input, output, gradient := createRandomTensor(random, 1, testSize), NewTensor(1, testSize), createRandomTensor(random, 1, testSize)
	computeLoss := createLinearLoss(func() { output[0].SetActivated(input[0], 0.1) }, listTensorValues(output), listTensorValues(gradient))
	gradient[0].ScaleWhereNegative(input[0], 1, 0, 0.1)
	requireGradient(t, "input", computeLoss, listTensorValues(input), listTensorValues(gradient))
}

func TestReductionGradient(t *testing.T) {
	for _, size := range []int{4, 16} {
		random := createRandom()
		input, inputGradient, output, gradient := createRandomTensor(random, 1, size), NewTensor(1, size), NewTensor(1, 4), createRandomTensor(random, 1, 4)
		computeLoss := createLinearLoss(func() { output[0].SetReduced(input[0]) }, listTensorValues(output), listTensorValues(gradient))
		inputGradient[0].SetReducedGradient(gradient[0])
		requireGradient(t, "input", computeLoss, listTensorValues(input), listTensorValues(inputGradient))
	}
}

func TestResizingPreservesLinearFunctions(t *testing.T) {
	createLinearPlane := func(size int) Tensor {
		tensor := NewTensor(1, size)
		for y := range size {
			for x := range size {
				tensor[0].GetRow(y)[x] = Broadcast((float32(x+3*y) + 2) / float32(size)) // x + 3y at the pixel's center, in image widths.
			}
		}
		return tensor
	}
	resized := NewTensor(1, 16)
	resized[0].SetResized(createLinearPlane(4)[0])
	require.InDeltaSlice(t, copyValues(listTensorValues(createLinearPlane(16))), copyValues(listTensorValues(resized)), 1e-5)
}
