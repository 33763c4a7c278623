package retired

import (
	"fmt"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

func listParameters(convolutions []*nn.Convolution) (parameters []*nn.Parameter) {
	for _, convolution := range convolutions {
		parameters = append(parameters, convolution.GetParameters()...)
	}
	return parameters
}

// listConvolutionTensors returns views of a convolution's weights and biases.
func listConvolutionTensors(prefix string, convolution *nn.Convolution) []model.NamedTensor {
	tensors := []model.NamedTensor{{
		Name: prefix + ".weight", Shape: []int{convolution.InputCount, 3, 3, convolution.OutputCount}, Values: convolution.Weights.Values,
	}}
	if convolution.Biases != nil {
		tensors = append(tensors, createFlatTensor(prefix+".bias", convolution.Biases.Values))
	}
	return tensors
}

func createFlatTensor(name string, values []float32) model.NamedTensor {
	return model.NamedTensor{Name: name, Shape: []int{len(values)}, Values: values}
}

func listValues(tensors []model.NamedTensor) (arrays [][]float32) {
	for _, tensor := range tensors {
		arrays = append(arrays, tensor.Values)
	}
	return arrays
}

func gatherValues(arrays [][]float32) []float32 { return slices.Concat(arrays...) }

// scatterValues is the inverse of gatherValues.
func scatterValues(arrays [][]float32, values []float32) error {
	expectedCount := 0
	for _, array := range arrays {
		expectedCount += len(array)
	}
	if err := checkValues(values, expectedCount); err != nil {
		return err
	}
	for _, array := range arrays {
		values = values[copy(array, values):]
	}
	return nil
}

// checkValues returns an error unless values holds expectedCount finite numbers.
func checkValues(values []float32, expectedCount int) error {
	if len(values) != expectedCount {
		return fmt.Errorf("got %d values, expected %d", len(values), expectedCount)
	}
	for i, value := range values {
		if !(value >= -math.MaxFloat32 && value <= math.MaxFloat32) {
			return fmt.Errorf("value %d is %g, expected a finite number", i, value)
		}
	}
	return nil
}

// addScaled adds values·scale to sums.
func addScaled(sums, values []float32, scale float32) {
	for i, value := range values {
		sums[i] += value * scale
	}
}
