package nn

import (
	"fmt"

	"github.com/sketchmix/sketchmix/internal/retired/nn/kernel"
)

// TapCount is the number of weights in a 3×3 filter.
const TapCount = kernel.TapCount

// Convolution is a 3×3 convolution with zero padding and stride 1.
type Convolution struct {
	InputCount, OutputCount int
	// Weights has the shape [input channel][3][3][output channel].
	Weights *Parameter
	// Biases is nil in a convolution without biases.
	Biases *Parameter

	taps, planes [][]Vector // Reused operand lists.
	laneSums     []Vector
}

// NewConvolution returns a convolution whose parameters are 0.
func NewConvolution(inputCount, outputCount int, hasBiases bool) *Convolution {
	convolution := &Convolution{InputCount: inputCount, OutputCount: outputCount, Weights: NewParameter(inputCount * TapCount * outputCount)}
	if hasBiases {
		convolution.Biases = NewParameter(outputCount)
	}
	return convolution
}

// GetParameters returns the weights and, if present, the biases.
func (c *Convolution) GetParameters() []*Parameter {
	if c.Biases == nil {
		return []*Parameter{c.Weights}
	}
	return []*Parameter{c.Weights, c.Biases}
}

// Forward sets output to the convolution of input.
func (c *Convolution) Forward(output, input Tensor) {
	c.checkChannelCounts(len(input), len(output))
	var biases []float32
	if c.Biases != nil {
		biases = c.Biases.Values
	}
	if kernel.CanUseWinograd(len(input), len(output), input[0].getShape()) {
		c.setWinogradOperands(input, output)
		kernel.ConvolveWinograd(c.planes, c.taps, c.getFilters(c.Weights.Values), biases, input[0].getShape())
		return
	}
	c.setOperands(input, output)
	weights := kernel.Matrix{Values: c.Weights.Values, OutputStride: 1, InputStride: c.OutputCount}
	kernel.Multiply(c.planes, c.taps, weights, biases, input[0].getShape())
}

// BackwardInput sets inputGradient to the gradient of the first len(inputGradient) input channels.
func (c *Convolution) BackwardInput(inputGradient, outputGradient Tensor) {
	c.checkChannelCounts(max(len(inputGradient), c.InputCount), len(outputGradient))
	if kernel.CanUseWinograd(len(outputGradient), len(inputGradient), outputGradient[0].getShape()) {
		c.setWinogradOperands(outputGradient, inputGradient)
		flipped := kernel.Filters{
			Values: c.Weights.Values, FirstTap: (TapCount - 1) * c.OutputCount, TapStride: -c.OutputCount, OutputStride: TapCount * c.OutputCount, InputStride: 1,
		}
		kernel.ConvolveWinograd(c.planes, c.taps, flipped, nil, outputGradient[0].getShape())
		return
	}
	c.taps, c.planes = c.taps[:0], inputGradient.appendPixels(c.planes[:0])
	for tap := range TapCount {
		for _, plane := range outputGradient {
			c.taps = append(c.taps, plane.getTap(TapCount-1-tap))
		}
	}
	weights := kernel.Matrix{Values: c.Weights.Values, OutputStride: TapCount * c.OutputCount, InputStride: 1}
	kernel.Multiply(c.planes, c.taps, weights, nil, outputGradient[0].getShape())
}

// BackwardParameters adds to the gradients of the weights and biases.
func (c *Convolution) BackwardParameters(input, outputGradient Tensor) {
	c.checkChannelCounts(len(input), len(outputGradient))
	if kernel.CanUseWinograd(len(input), len(outputGradient), input[0].getShape()) {
		c.setWinogradOperands(input, outputGradient)
		kernel.CorrelateWinograd(c.getFilters(c.Weights.Gradients), c.taps, c.planes, input[0].getShape())
	} else {
		c.addWeightGradientsDirectly(input, outputGradient)
	}
	if c.Biases != nil {
		for channel, plane := range outputGradient {
			sum, _ := plane.SumMoments(plane)
			c.Biases.Gradients[channel] += sum.Sum()
		}
	}
}

func (c *Convolution) addWeightGradientsDirectly(input, outputGradient Tensor) {
	const chunkTapCount = 24 // A multiple of every tile height, and small enough that laneSums stays in the L1 cache.
	if c.laneSums == nil {
		c.laneSums = make([]Vector, chunkTapCount*c.OutputCount)
	}
	c.setOperands(input, outputGradient)
	for first := 0; first < len(c.taps); first += chunkTapCount {
		taps := c.taps[first:min(first+chunkTapCount, len(c.taps))]
		kernel.Correlate(c.laneSums, c.OutputCount, 1, taps, c.planes, input[0].getShape())
		kernel.AddLaneSums(c.Weights.Gradients[first*c.OutputCount:][:len(taps)*c.OutputCount], c.laneSums)
	}
}

// getFilters returns a view of the weights or of their gradients.
func (c *Convolution) getFilters(values []float32) kernel.Filters {
	return kernel.Filters{Values: values, OutputStride: 1, InputStride: TapCount * c.OutputCount, TapStride: c.OutputCount}
}

// setWinogradOperands lists the padded planes of input and the planes of output.
func (c *Convolution) setWinogradOperands(input, output Tensor) {
	c.taps, c.planes = c.taps[:0], output.appendPixels(c.planes[:0])
	for _, plane := range input {
		c.taps = append(c.taps, plane.padded)
	}
}

// setOperands lists the shifted views of input in the order of the weights, and the planes of output.
func (c *Convolution) setOperands(input, output Tensor) {
	c.taps, c.planes = c.taps[:0], output.appendPixels(c.planes[:0])
	for _, plane := range input {
		for tap := range TapCount {
			c.taps = append(c.taps, plane.getTap(tap))
		}
	}
}

func (c *Convolution) checkChannelCounts(inputCount, outputCount int) {
	if inputCount != c.InputCount || outputCount != c.OutputCount {
		panic(fmt.Sprintf("nn: got %d input and %d output channels, expected %d and %d", inputCount, outputCount, c.InputCount, c.OutputCount))
	}
}
