package nn

import (
	"slices"

	"gonum.org/v1/gonum/lapack/lapack64"
	"gonum.org/v1/gonum/mat"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// LayerSample holds a layer's outputs, without its bias, at a regular sample of the pixels. It is immutable.
type LayerSample struct {
	// outputs has the channels' means subtracted.
	outputs *Tensor
	means   []float32
	// stride is the distance of the sampled pixels in the layer's input.
	stride int
}

// SampleLayer applies a layer without modulation to input, at every pixelStep-th row and column if there are many. An odd step visits
// every phase of an upsampled input. The count of output channels is a multiple of 16, and that of sampled pixels a multiple of 4.
func (t *Tape) SampleLayer(layer Layer, input *Tensor, stride, pixelStep int) LayerSample {
	// Adjacent pixels add little to each other.
	const minPixelCount = 640
	if input.CountPixels() >= minPixelCount*pixelStep*pixelStep*stride*stride {
		stride *= pixelStep
	}
	defer t.restorePosition(t.arenaPosition)
	outputs := t.Convolve(input, &layer.Kernel.Tensor, nil, stride)
	means := slices.Clone(t.centerChannels(outputs))
	return LayerSample{outputs: outputs.Clone(), means: means, stride: stride}
}

// RefitLayer replaces the kernel of the layer of sample with a linear combination of the output channels of basis, and changes its
// bias. The new layer's output for newInput has the least squared difference from sample. If values overflow, the layer becomes zeros.
func (t *Tape) RefitLayer(layer Layer, basis *Tensor, sample LayerSample, newInput *Tensor) {
	// The difference of the kernels counts as it would with white noise of this relative power in the input. That decides the
	// directions which the input lacks. 0.0005 to 0.02 give the same error.
	const noiseShare = 0.003
	defer t.restorePosition(t.arenaPosition)
	oldKernel := &layer.Kernel.Tensor
	responses, targets := t.Convolve(newInput, basis, nil, sample.stride), sample.outputs
	responseMeans, targetMeans := t.centerChannels(responses), slices.Clone(sample.means)
	meanSquare := ComputeDotProduct(newInput.Values, newInput.Values) / float32(len(newInput.Values))
	kernelWeight := noiseShare * meanSquare * float32(responses.CountPixels())
	gram, products := t.multiplyChannels(responses, responses), t.multiplyChannels(responses, targets)
	AddScaledValues(gram, t.multiplyChannels(basis, basis), kernelWeight)
	AddScaledValues(products, t.multiplyChannels(basis, oldKernel), kernelWeight)
	filterCount, outputCount := responses.ChannelCount, targets.ChannelCount
	if !solveNormalEquations(gram, products, filterCount) {
		clear(layer.Kernel.Values)
		clear(layer.Bias.Values)
		return
	}
	kernel.NewMatrixProduct(kernel.MatrixShape{
		RowCount: basis.CountPixels(), TermCount: filterCount, ColumnCount: outputCount, BatchSize: 1,
	}).Compute(layer.Kernel.Values, basis.Values, products)
	for filter, mean := range responseMeans {
		AddScaledValues(targetMeans, products[filter*outputCount:][:outputCount], -mean)
	}
	AddScaledValues(layer.Bias.Values, targetMeans, layer.getKernelScale()/biasScale)
}

// centerChannels subtracts each channel's mean from x, and returns the means.
func (t *Tape) centerChannels(x *Tensor) []float32 {
	means := t.allocateZeros(x.ChannelCount)
	AddChannelSums(means, x.Values)
	scaleValues(means, means, 1/float32(x.CountPixels()))
	addOperand(getPixelExtent(x.Shape), viewRows(x.Values, x.ChannelCount), viewRows(means, 0), -1)
	return means
}

// multiplyChannels returns the inner product of each channel of left, by row, with each channel of right.
func (t *Tape) multiplyChannels(left, right *Tensor) []float32 {
	const maxChunkPixelCount = 64 // Both operands then stay in the L1 cache.
	shape := kernel.MatrixShape{
		RowCount: left.ChannelCount, TermCount: maxChunkPixelCount, ColumnCount: right.ChannelCount, IsLeftTransposed: true, BatchSize: 1,
	}
	for left.CountPixels()%shape.TermCount != 0 {
		shape.TermCount /= 2
	}
	product, sums := kernel.NewMatrixProduct(shape), t.allocateZeros(left.ChannelCount*right.ChannelCount)
	for pixel := 0; pixel < left.CountPixels(); pixel += shape.TermCount {
		product.Accumulate(sums, left.Values[pixel*left.ChannelCount:], right.Values[pixel*right.ChannelCount:])
	}
	return sums
}

// solveNormalEquations replaces products, which has size rows, with the inverse of gram times it, and reports whether it could.
func solveNormalEquations(gram, products []float32, size int) bool {
	// The ridge exceeds the rounding error of gram, so that filters may be linearly dependent or zero.
	const relativeRidge, minRidge = 3e-5, 1e-12
	convertValues := func(values []float32) []float64 {
		converted := make([]float64, len(values))
		for i, value := range values {
			converted[i] = float64(value)
		}
		return converted
	}
	matrix := mat.NewSymDense(size, convertValues(gram))
	for i := range size {
		matrix.SetSym(i, i, matrix.At(i, i)*(1+relativeRidge)+minRidge)
	}
	factor, isFactored := lapack64.Potrf(matrix.RawSymmetric())
	if !isFactored {
		return false
	}
	solution := mat.NewDense(size, len(products)/size, convertValues(products)).RawMatrix()
	lapack64.Potrs(factor, solution)
	for i, value := range solution.Data {
		products[i] = float32(value)
	}
	return true
}
