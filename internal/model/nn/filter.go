package nn

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// FilterBank holds 16 constant filters of 5×5 taps for images of one channel. It is immutable.
type FilterBank struct {
	// The values include the factor of the mean over 2×2 pixels.
	weights, mirroredWeights, biases []float32
}

// NewFilterBank copies weights and biases, which are as for Convolve.
func NewFilterBank(weights, biases *Tensor) *FilterBank {
	checkShape("weights", weights.Shape, Shape{kernel.FilterSize, kernel.FilterSize, 1, kernel.LaneCount})
	bank := &FilterBank{NewFloats(len(weights.Values)), NewFloats(len(weights.Values)), NewFloats(kernel.LaneCount)}
	AddScaledValues(bank.weights, weights.Values, 0.25)
	AddScaledValues(bank.biases, biases.Values, 0.25)
	reverseRows(bank.mirroredWeights, bank.weights, kernel.LaneCount)
	return bank
}

func reverseRows(result, matrix []float32, columnCount int) {
	for start := 0; start < len(matrix); start += columnCount {
		copy(result[len(matrix)-start-columnCount:], matrix[start:][:columnCount])
	}
}

// PoolFilterResponses returns the mean over 2×2 pixels of the positive part of x's convolution with bank. The width of x is a
// multiple of 4.
func (t *Tape) PoolFilterResponses(x *Tensor, bank *FilterBank) *Tensor {
	const margin = kernel.FilterSize / 2
	checkShape("x", x.Shape, x.WithChannels(1))
	output := t.NewInput(x.divideSize(2).WithChannels(kernel.LaneCount))
	// The responses have the margin that their gradients need. Without a backward pass, all rows overwrite each other.
	responseShape, isSaved := x.addMargin(margin).WithChannels(kernel.LaneCount), x.needsGradients && !t.isInference
	if !isSaved {
		responseShape.BatchSize, responseShape.Height = 1, 1
	}
	responses := t.NewInput(responseShape)
	defer t.restorePosition(t.arenaPosition)
	padded, rows := t.padImages(x.Values, x.Shape, margin, false), viewRows(responses.Values, 0)
	for imageIndex := range x.BatchSize {
		for y := 0; y < x.Height; y += 2 {
			if isSaved {
				rows = viewImage(responses.Values, responseShape, imageIndex, y+margin, margin)
			}
			kernel.ApplyFilterBank(output.Values[output.GetOffset(imageIndex, y/2, 0):], rows,
				viewImage(padded, x.addMargin(margin), imageIndex, y, 0), bank.weights, bank.biases, x.Width)
		}
	}
	t.FLOPCount += int64(2 * len(x.Values) * len(bank.weights))
	return t.recordOperation(operation{
		output: output, inputs: [3]*Tensor{x, responses}, saved: bank.mirroredWeights, backpropagate: backpropagateFilterBank,
	})
}

func backpropagateFilterBank(t *Tape, call *operation) {
	const margin = kernel.FilterSize / 2
	x, responses, output := call.inputs[0], call.inputs[1], call.output
	gradients, imageShape := t.GetGradients(x), Shape{1, x.Height, x.Width, kernel.LaneCount}
	extent := kernel.Extent{BlockCount: output.Height, RowCount: output.Width, ColumnCount: kernel.LaneCount}
	for imageIndex := range x.BatchSize {
		image := responses.Values[responses.GetOffset(imageIndex, 0, 0):responses.GetOffset(imageIndex+1, 0, 0)]
		pooled := viewPhase(output.gradients[output.GetOffset(imageIndex, 0, 0):], output.Shape, 1, 0)
		clearMargins(image, imageShape, margin)
		for phase := range 4 {
			view := viewPhase(image[responses.GetOffset(0, margin, margin):], responses.Shape, 2, phase)
			kernel.Apply(kernel.LeakyReLUBackward, extent, kernel.Constants{}, view, pooled, view)
		}
		for y := 0; y < x.Height; y += 2 {
			rows := viewImage(gradients, x.Shape, imageIndex, y, 0)
			kernel.SumFilterResponses(rows, viewImages(image, responses.Shape, y, 0), call.saved, x.Width)
		}
	}
	t.FLOPCount += int64(2 * len(x.Values) * len(call.saved))
}

// BlurChannels is Blur with separate taps for each channel: tap i is at taps[i*x.ChannelCount+channel]. It is fast only for up
// to 5 taps and a multiple of 16 channels.
func (t *Tape) BlurChannels(x *Tensor, taps []float32) *Tensor {
	output := t.NewInput(x.Shape)
	blurImages(newBlur(x.Shape, taps), output.Values, x.Values, false)
	call := operation{output: output, inputs: [3]*Tensor{x}, saved: taps}
	call.backpropagate = func(t *Tape, call *operation) {
		x := call.inputs[0]
		accumulates, mirrored := !t.prepareGradients(x), newBlur(x.Shape, t.allocateValues(len(call.saved)))
		reverseRows(mirrored.Taps, call.saved, x.ChannelCount)
		mirrored.Center = len(call.saved) / x.ChannelCount / 2
		blurImages(mirrored, x.gradients, call.output.gradients, accumulates)
	}
	return t.recordOperation(call)
}

func newBlur(shape Shape, taps []float32) kernel.Blur {
	center := (len(taps)/shape.ChannelCount - 1) / 2
	return kernel.Blur{Height: shape.Height, Width: shape.Width, ChannelCount: shape.ChannelCount, Taps: taps, Center: center}
}

func blurImages(blur kernel.Blur, result, source []float32, accumulates bool) {
	for image := range slices.Chunk(source, blur.Height*blur.Width*blur.ChannelCount) {
		blur.Apply(result, image, accumulates)
		result = result[len(image):]
	}
}

// NewGaussianTaps returns a Gaussian filter that is truncated at 2.5 sigma and sums to 1.
func NewGaussianTaps(sigma float64) []float32 {
	radius := int(math.Ceil(2.5 * sigma))
	taps, sum := make([]float32, 2*radius+1), float32(0)
	for i := range taps {
		taps[i] = float32(math.Exp(-float64((i-radius)*(i-radius)) / (2 * sigma * sigma)))
		sum += taps[i]
	}
	CombineValues(taps, taps, 1/sum, taps, 0)
	return taps
}

// Blur filters each channel along both axes, with zeros beyond the border. taps[i] weighs the pixel at the offset
// i - (len(taps)-1)/2.
func (t *Tape) Blur(x *Tensor, taps []float32) *Tensor {
	if blur := newBlur(x.Shape, t.allocateValues(len(taps)*x.ChannelCount)); blur.IsVectorized() {
		for i, tap := range taps {
			for channel := range x.ChannelCount {
				blur.Taps[i*x.ChannelCount+channel] = tap
			}
		}
		return t.BlurChannels(x, blur.Taps)
	}
	output := t.NewInput(x.Shape)
	t.sumTaps(output.Values, true, x.Values, x.Shape, taps, 1)
	call := operation{output: output, inputs: [3]*Tensor{x}, saved: taps}
	call.backpropagate = func(t *Tape, call *operation) {
		isUnset := t.prepareGradients(call.inputs[0])
		t.sumTaps(call.inputs[0].gradients, isUnset, call.output.gradients, call.output.Shape, call.saved, -1)
	}
	return t.recordOperation(call)
}

// sumTaps adds the filtered source to result, or overwrites it if isUnset. A direction of -1 mirrors the taps.
func (t *Tape) sumTaps(result []float32, isUnset bool, source []float32, shape Shape, taps []float32, direction int) {
	defer t.restorePosition(t.arenaPosition)
	margin := len(taps) / 2
	padded, paddedShape := t.padImages(source, shape, margin, false), shape.addMargin(margin)
	rowsShape := Shape{shape.BatchSize, shape.Height, paddedShape.Width, shape.ChannelCount}
	rows := t.allocateValues(rowsShape.CountValues())
	vertical := weightedSum{extent: getImageExtent(rowsShape), result: viewImages(rows, rowsShape, 0, 0), isUnset: true}
	for i, tap := range taps {
		vertical.addTerm(viewImages(padded, paddedShape, margin+direction*(i-(len(taps)-1)/2), 0), tap)
	}
	vertical.flushTerms()
	horizontal := weightedSum{extent: getImageExtent(shape), result: viewImages(result, shape, 0, 0), isUnset: isUnset}
	for i, tap := range taps {
		horizontal.addTerm(viewImages(rows, rowsShape, 0, margin+direction*(i-(len(taps)-1)/2)), tap)
	}
	horizontal.flushTerms()
}
