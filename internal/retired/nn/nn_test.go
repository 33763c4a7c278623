package nn

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/retired/nn/kernel"
)

const testSize = 16

func createRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func listTensorValues(tensor Tensor) (values []*float32) {
	for _, plane := range tensor {
		for y := range plane.GetSize() {
			values = append(values, listVectorValues(plane.GetRow(y))...)
		}
	}
	return values
}

func listVectorValues(vectors []Vector) []*float32 { return listValues(kernel.Flatten(vectors)) }

func listValues(floats []float32) (values []*float32) {
	for i := range floats {
		values = append(values, &floats[i])
	}
	return values
}

func fillUniform(random *rand.Rand, values []*float32, low, high float32) {
	for _, value := range values {
		*value = low + (high-low)*random.Float32()
	}
}

func createRandomTensor(random *rand.Rand, channelCount, size int) Tensor {
	tensor := NewTensor(channelCount, size)
	fillUniform(random, listTensorValues(tensor), -1, 1)
	return tensor
}

func copyValues(values []*float32) (copied []float32) {
	for _, value := range values {
		copied = append(copied, *value)
	}
	return copied
}

// createLinearLoss returns a function that runs forward and returns Σ output·outputGradient, for the current outputGradient.
func createLinearLoss(forward func(), output, outputGradient []*float32) func() float64 {
	weights := copyValues(outputGradient)
	return func() (loss float64) {
		forward()
		for i, value := range output {
			loss += float64(*value) * float64(weights[i])
		}
		return loss
	}
}

// requireGradient compares gradients with central differences of computeLoss along random directions of inputs.
func requireGradient(t *testing.T, name string, computeLoss func() float64, inputs, gradients []*float32) {
	t.Helper()
	const stepSize = 3e-4
	random, original, direction := createRandom(), copyValues(inputs), make([]float32, len(inputs))
	computeLossAt := func(distance float32) float64 {
		for i, input := range inputs {
			*input = original[i] + distance*direction[i]
		}
		return computeLoss()
	}
	for range 3 {
		var derivative, squareSum float64
		for i, gradient := range gradients {
			direction[i] = 2*random.Float32() - 1
			derivative += float64(*gradient * direction[i])
			squareSum += float64(*gradient * *gradient)
		}
		difference := (computeLossAt(stepSize) - computeLossAt(-stepSize)) / (2 * stepSize)
		require.InDelta(t, difference, derivative, 0.02*math.Sqrt(squareSum), name)
	}
	computeLossAt(0)
}

var convolutionShapes = [][2]int{{1, 16}, {6, 16}, {16, 16}, {16, 1}, {5, 3}, {12, 32}}

func createRandomConvolution(random *rand.Rand, inputCount, outputCount int) *Convolution {
	convolution := NewConvolution(inputCount, outputCount, true)
	for _, parameter := range convolution.GetParameters() {
		parameter.FillUniform(random, 0.3)
	}
	return convolution
}

func TestConvolutionMatchesDefinition(t *testing.T) {
	const image = 5
	for _, shape := range convolutionShapes {
		for _, size := range []int{4, 12, 16} {
			random := createRandom()
			convolution, input, output := createRandomConvolution(random, shape[0], shape[1]), createRandomTensor(random, shape[0], size), NewTensor(shape[1], size)
			convolution.Forward(output, input)
			var expected, actual []float32
			for index := range len(output) * size * size {
				channel, y, x := index/size/size, index/size%size, index%size
				sum := convolution.Biases.Values[channel]
				for k := range len(input) * TapCount {
					if sourceY, sourceX := y+k%TapCount/3-1, x+k%3-1; min(sourceY, sourceX) >= 0 && max(sourceY, sourceX) < size {
						sum += convolution.Weights.Values[k*len(output)+channel] * input[k/TapCount].GetRow(sourceY)[sourceX][image]
					}
				}
				expected, actual = append(expected, sum), append(actual, output[channel].GetRow(y)[x][image])
			}
			require.InDeltaSlice(t, expected, actual, 1e-4, "shape %v, size %d", shape, size)
		}
	}
}

func TestConcurrentConvolutionsDoNotShareScratch(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(index), 0))
			convolution, input := createRandomConvolution(random, 4, 4), createRandomTensor(random, 4, testSize)
			expected, actual := NewTensor(4, testSize), NewTensor(4, testSize)
			convolution.Forward(expected, input)
			for range 500 {
				convolution.Forward(actual, input)
				require.True(t, slices.Equal(expected[3].padded, actual[3].padded))
			}
		})
	}
}

func TestConvolutionGradients(t *testing.T) {
	for _, shape := range convolutionShapes {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			random := createRandom()
			convolution := createRandomConvolution(random, shape[0], shape[1])
			input, inputGradient := createRandomTensor(random, shape[0], testSize), createRandomTensor(random, shape[0], testSize)
			output, outputGradient := NewTensor(shape[1], testSize), createRandomTensor(random, shape[1], testSize)
			computeLoss := createLinearLoss(func() { convolution.Forward(output, input) }, listTensorValues(output), listTensorValues(outputGradient))
			convolution.BackwardParameters(input, outputGradient)
			for _, parameter := range convolution.GetParameters() {
				requireGradient(t, "parameter", computeLoss, listValues(parameter.Values), listValues(parameter.Gradients))
			}
			for _, count := range []int{(shape[0] + 1) / 2, shape[0]} {
				convolution.BackwardInput(inputGradient[:count], outputGradient)
				requireGradient(t, "input", computeLoss, listTensorValues(input[:count]), listTensorValues(inputGradient[:count]))
			}
		})
	}
}

func TestProjectionGradient(t *testing.T) {
	random := createRandom()
	projection := NewProjection(CreateOrthonormalRows(random, 5, 12), 12)
	input, inputGradient, output, outputGradient := make([]Vector, 12*8), make([]Vector, 12*8), make([]Vector, 5*8), make([]Vector, 5*8)
	fillUniform(random, listVectorValues(input), -1, 1)
	fillUniform(random, listVectorValues(outputGradient), -1, 1)
	projection.Backward(inputGradient, outputGradient)
	computeLoss := createLinearLoss(func() { projection.Forward(output, input) }, listVectorValues(output), listVectorValues(outputGradient))
	requireGradient(t, "input", computeLoss, listVectorValues(input), listVectorValues(inputGradient))

	projection.Forward(output, inputGradient)
	require.InDeltaSlice(t, kernel.Flatten(outputGradient), kernel.Flatten(output), 1e-5, "orthonormal rows give P·Pᵀ = I")
}

func TestAdamMatchesDefinition(t *testing.T) {
	const meanDecay, squareDecay, learningRate = 0.8, 0.99, 0.1
	parameter := NewParameter(19)
	adam := NewAdam([]*Parameter{parameter}, meanDecay, squareDecay)
	var value, mean, square float64
	for step, gradient := range []float64{0.5, -2, 0, 1e-3} {
		parameter.Gradients[18] += float32(gradient)
		adam.Step(learningRate)
		mean, square = meanDecay*mean+(1-meanDecay)*gradient, squareDecay*square+(1-squareDecay)*gradient*gradient
		value -= learningRate * mean / (1 - math.Pow(meanDecay, float64(step+1))) / (math.Sqrt(square/(1-math.Pow(squareDecay, float64(step+1)))) + 1e-8)
		require.InDelta(t, value, parameter.Values[18], 1e-6)
	}
}

func TestPlaneOperations(t *testing.T) {
	source, result, pixels := NewPlane(4), NewPlane(4), make([]uint8, 16)
	var images [BatchSize][]uint8
	for image := range images {
		images[image] = make([]uint8, 16)
	}
	copy(images[3], []uint8{0, 51, 102, 255})
	source.SetImages(&images)
	requireFirstRow := func(expected ...uint8) {
		t.Helper()
		result.ReadImage(pixels, 3)
		require.Equal(t, expected, pixels[:4])
	}
	result.SetRamp(source, 0.5, 0.1)
	requireFirstRow(255, 191, 64, 0)
	result.SetAffine(source, Vector{3: 2}, Vector{3: -0.6})
	requireFirstRow(0, 0, 51, 255)
	result.SetActivated(result, -1)
	requireFirstRow(153, 51, 51, 255)
	result.SetFiltered(source, &[TapCount]float32{5: 1})
	requireFirstRow(51, 102, 255, 0)
	result.SetWeightedSum(result, 1, source, -1)
	requireFirstRow(51, 51, 153, 0)
	result.SetProduct(source, source)
	requireFirstRow(0, 10, 41, 255)
}

func TestCropsAndTheirGradient(t *testing.T) {
	for _, size := range []int{4, 16, 32} {
		random, texture, rowStride := createRandom(), NewParameter((size+4)*(size+4)), size+4
		texture.FillUniform(random, 1)
		crops, gradientCrops := Crops{RowStride: rowStride}, Crops{RowStride: rowStride}
		for image := range BatchSize {
			offset := random.IntN(5)*rowStride + random.IntN(5)
			crops.Values[image], gradientCrops.Values[image] = texture.Values[offset:], texture.Gradients[offset:]
		}
		output, gradient := NewTensor(1, size), createRandomTensor(random, 1, size)
		computeLoss := createLinearLoss(func() { output[0].SetCrops(&crops, 4) }, listTensorValues(output), listTensorValues(gradient))
		gradient[0].AddToCrops(&gradientCrops, 4)
		requireGradient(t, "texture", computeLoss, listValues(texture.Values), listValues(texture.Gradients))
		require.Equal(t, 4*crops.Values[7][2*rowStride+3], output[0].GetRow(2)[3][7])
	}
}
