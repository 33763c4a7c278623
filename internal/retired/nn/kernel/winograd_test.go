package kernel

import (
	"testing"

	"pgregory.net/rapid"
)

// convolutionCase has operands for a Winograd kernel and for its direct reference.
type convolutionCase struct {
	inputs, taps, outputs [][]Vector
	filters               Filters
}

func (c *testCase) createConvolution() (layer convolutionCase) {
	columnCount := 16 * (1 + c.random.IntN(2))
	c.shape = Shape{RowCount: 4 * (1 + c.random.IntN(2)), ColumnCount: columnCount, RowStride: columnCount + 1}
	for range minWinogradChannelCount + c.random.IntN(7) {
		input := c.createVectors((c.shape.RowCount+2)*c.shape.RowStride + 1)
		layer.inputs = append(layer.inputs, input)
		for tap := range TapCount {
			layer.taps = append(layer.taps, input[tap/3*c.shape.RowStride+tap%3:])
		}
	}
	for range minWinogradChannelCount + c.random.IntN(7) {
		layer.outputs = append(layer.outputs, c.createOperand())
	}
	outputCount := len(layer.outputs)
	layer.filters = Filters{Values: Flatten(c.createVectors(len(layer.taps))), OutputStride: 1, InputStride: TapCount * outputCount, TapStride: outputCount}
	return layer
}

func callConvolve(c *testCase) {
	layer := c.createConvolution()
	biases := [][]float32{nil, Flatten(c.createVectors(1))}[c.random.IntN(2)]
	if active == nil {
		Multiply(layer.outputs, layer.taps, Matrix{layer.filters.Values, 1, len(layer.outputs)}, biases, c.shape)
	} else {
		ConvolveWinograd(layer.outputs, layer.inputs, layer.filters, biases, c.shape)
	}
}

func callCorrelate(c *testCase) {
	layer := c.createConvolution()
	if active == nil {
		laneSums := make([]Vector, len(layer.taps)*len(layer.outputs))
		Correlate(laneSums, len(layer.outputs), 1, layer.taps, layer.outputs, c.shape)
		AddLaneSums(layer.filters.Values[:len(laneSums)], laneSums)
	} else {
		CorrelateWinograd(layer.filters, layer.inputs, layer.outputs, c.shape)
	}
}

func TestWinogradMatchesDirectReference(t *testing.T) {
	for _, set := range getSupportedInstructionSets() {
		t.Run(set.name+"/Convolve", rapid.MakeCheck(createComparison(set, callConvolve, 2e-4)))
		t.Run(set.name+"/Correlate", rapid.MakeCheck(createComparison(set, callCorrelate, 2e-3))) // Sums of up to 4,096 products.
	}
}
