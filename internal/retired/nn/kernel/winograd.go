package kernel

import (
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Winograd's F(4×4, 3×3) computes a tile of 4×4 pixels from 36 products per pair of channels instead of 144. A chunk of 4
// adjacent tiles is transformed to 36 points per channel, multiplied point by point with the transformed filters, and
// transformed back. journal/training-kernels.md has the measurements.
const (
	// TapCount is the number of weights in a 3×3 filter.
	TapCount = 9

	tileSize       = 4
	pointCount     = 36
	chunkTileCount = 4
	blockSize      = 4
	// The points of a channel have one spare slot. The products of a point overwrite the inputs of the previous point,
	// which are still in the L1 cache.
	channelVectorCount = (pointCount + 1) * chunkTileCount
	// minWinogradChannelCount is the number of inputs or outputs below which the transforms cost more than they save.
	minWinogradChannelCount = 4
)

var transformFactors = [...]float32{2, 4, 5, 8}

// filterTransform is the Kronecker square of the filter matrix G, with the shape [point][tap].
var filterTransform = func() (product [pointCount * TapCount]float32) {
	matrix := [6][3]float32{{1. / 4, 0, 0}, {-1. / 6, -1. / 6, -1. / 6}, {-1. / 6, 1. / 6, -1. / 6}, {1. / 24, 1. / 12, 1. / 6}, {1. / 24, -1. / 12, 1. / 6}, {0, 0, 1}}
	for i := range product {
		point, tap := i/TapCount, i%TapCount
		product[i] = matrix[point/6][tap/3] * matrix[point%6][tap%3]
	}
	return product
}()

// Filters is a strided view of 3×3 filters. The weight of output m, input k and row-major tap t is
// Values[FirstTap + m*OutputStride + k*InputStride + t*TapStride].
type Filters struct {
	Values                                         []float32
	FirstTap, OutputStride, InputStride, TapStride int
}

// winogradScratch is shared by all layers that run on one processor, so that it stays in that processor's cache.
type winogradScratch struct {
	isClaimed       atomic.Bool
	points, filters []Vector
	zeros           []float32
	// filterTaps and filterPoints are views of filters, each with the shape [output/4][input][output%4].
	filterTaps   [TapCount][]Vector
	filterPoints [pointCount][]Vector
	filterShape  Shape
	// prefetches has one address per point. They may lie past the end of a plane, so they are not pointers.
	prefetches [pointCount]uintptr
}

var (
	// recentScratches finds the scratch that this processor used last. It may drop entries, which allScratches keeps.
	recentScratches sync.Pool
	// allScratches has as many entries as convolutions have ever run at once. scratchMutex guards it.
	allScratches []*winogradScratch
	scratchMutex sync.Mutex
)

func claimScratch() *winogradScratch {
	if s, isFound := recentScratches.Get().(*winogradScratch); isFound && !s.isClaimed.Swap(true) {
		return s
	}
	scratchMutex.Lock()
	defer scratchMutex.Unlock()
	for i := 0; ; i++ {
		if i == len(allScratches) {
			allScratches = append(allScratches, new(winogradScratch))
		}
		if !allScratches[i].isClaimed.Swap(true) {
			return allScratches[i]
		}
	}
}

func (s *winogradScratch) releaseScratch() {
	s.isClaimed.Store(false)
	recentScratches.Put(s)
}

// getWinogradScratch claims a scratch of the given capacity. The caller releases it.
func getWinogradScratch(channelCount, filterCount int) *winogradScratch {
	s := claimScratch()
	if len(s.zeros) < channelCount {
		s.points, s.zeros = make([]Vector, channelCount*channelVectorCount), make([]float32, channelCount)
	}
	vectorCount := divideRoundingUp(filterCount, LaneCount)
	if len(s.filters) < (TapCount+pointCount)*vectorCount {
		s.filters = make([]Vector, (TapCount+pointCount)*vectorCount)
	}
	for point := range s.filterPoints {
		s.filterPoints[point] = s.filters[point*vectorCount:]
	}
	for tap := range s.filterTaps {
		s.filterTaps[tap] = s.filters[(pointCount+tap)*vectorCount:]
	}
	s.filterShape = NewFlatShape(vectorCount)
	return s
}

// setPrefetches lists the rows that the next transforms will access, for as many planes as there are points.
func (s *winogradScratch) setPrefetches(outputs [][]Vector, outputOffsetBytes int, inputs [][]Vector, inputOffsetBytes int) {
	for point := range s.prefetches {
		if point < len(outputs) {
			s.prefetches[point] = uintptr(unsafe.Pointer(&outputs[point][0])) + uintptr(outputOffsetBytes)
		} else {
			s.prefetches[point] = uintptr(unsafe.Pointer(&inputs[min(point-len(outputs), len(inputs)-1)][0])) + uintptr(inputOffsetBytes)
		}
	}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// CanUseWinograd reports whether ConvolveWinograd and CorrelateWinograd apply to a layer and are faster than the direct
// Multiply and Correlate, which are their reference.
func CanUseWinograd(inputCount, outputCount int, shape Shape) bool {
	return active != nil && min(inputCount, outputCount) >= minWinogradChannelCount &&
		shape.RowCount%tileSize == 0 && shape.ColumnCount%(tileSize*chunkTileCount) == 0
}

func checkWinogradOperands(inputs, outputs [][]Vector, shape Shape) {
	if !CanUseWinograd(len(inputs), len(outputs), shape) {
		panic(fmt.Sprintf("kernel: no Winograd convolution for %d inputs, %d outputs and shape %+v", len(inputs), len(outputs), shape))
	}
	shape.checkOperands(outputs)
	for _, input := range inputs {
		checkLength("an input", len(input), (shape.RowCount+1)*shape.RowStride+shape.ColumnCount+2)
	}
}

// iterateChunks yields the offset in bytes of each chunk's first pixel.
func (s Shape) iterateChunks(yield func(int) bool) {
	for row := 0; row < s.RowCount; row += tileSize {
		for column := 0; column < s.ColumnCount; column += tileSize * chunkTileCount {
			if !yield((row*s.RowStride + column) * vectorBytes) {
				return
			}
		}
	}
}

// transformChunk runs one of the three transforms between planes and points.
func transformChunk(transform routine, planes [][]Vector, points []Vector, biases []float32, offsetBytes int, shape Shape) {
	arguments := transformArguments{
		planes: unsafe.Pointer(&planes[0]), factors: unsafe.Pointer(&transformFactors), biases: unsafe.Pointer(unsafe.SliceData(biases)),
		rowStrideBytes: shape.RowStride * vectorBytes, channelCount: len(planes), tileCount: chunkTileCount,
	}
	for lane := 0; lane < LaneCount; lane += active.laneCount {
		arguments.points, arguments.offsetBytes = unsafe.Pointer(&points[0][lane]), offsetBytes+lane*floatBytes
		callRoutine(transform, unsafe.Pointer(&arguments))
	}
}

// ConvolveWinograd sets outputs to the 3×3 convolution of inputs, plus biases unless they are nil. An input starts one row
// and one column before its first pixel. CanUseWinograd must hold.
func ConvolveWinograd(outputs, inputs [][]Vector, filters Filters, biases []float32, shape Shape) {
	checkWinogradOperands(inputs, outputs, shape)
	blockCount := divideRoundingUp(len(outputs), blockSize)
	filterCount := blockCount * blockSize * len(inputs)
	s := getWinogradScratch(max(len(inputs), blockCount*blockSize), filterCount)
	defer s.releaseScratch()
	if biases == nil {
		biases = s.zeros
	}
	checkLength("biases", len(biases), len(outputs))
	s.packFilters(filters, len(inputs), len(outputs))
	Multiply(s.filterPoints[:], s.filterTaps[:], Matrix{filterTransform[:], TapCount, 1}, nil, s.filterShape)
	arguments := pointArguments{
		inputs: unsafe.Pointer(&s.points[chunkTileCount]), outputs: unsafe.Pointer(&s.points[0]), filters: unsafe.Pointer(&s.filters[0]),
		prefetches: unsafe.Pointer(&s.prefetches), pointCount: pointCount, outputBlockCount: blockCount, inputCount: len(inputs), filterGapBytes: s.filterShape.ColumnCount*vectorBytes - filterCount*floatBytes,
	}
	for offsetBytes := range shape.iterateChunks {
		transformChunk(active.transformInput, inputs, s.points[chunkTileCount:], nil, offsetBytes, shape)
		s.setPrefetches(outputs, offsetBytes, inputs, offsetBytes+(tileSize+2)*shape.RowStride*vectorBytes)
		callRoutine(active.multiplyPoints, unsafe.Pointer(&arguments))
		transformChunk(active.transformOutput, outputs, s.points, biases, offsetBytes, shape)
	}
}

// packFilters fills filterTaps. The outputs that pad the last block repeat the last output.
func (s *winogradScratch) packFilters(filters Filters, inputCount, outputCount int) {
	for tap, vectors := range &s.filterTaps {
		packed := Flatten(vectors)
		for output := 0; output < outputCount; output += blockSize {
			var sources [blockSize]int
			for i := range sources {
				sources[i] = filters.FirstTap + tap*filters.TapStride + min(output+i, outputCount-1)*filters.OutputStride
			}
			for input := range inputCount {
				block, offset := (*[blockSize]float32)(packed), input*filters.InputStride
				block[0], block[1] = filters.Values[sources[0]+offset], filters.Values[sources[1]+offset]
				block[2], block[3] = filters.Values[sources[2]+offset], filters.Values[sources[3]+offset]
				packed = packed[blockSize:]
			}
		}
	}
}

// CorrelateWinograd adds the gradient of ConvolveWinograd's filters, summed over the lanes, to gradients.
func CorrelateWinograd(gradients Filters, inputs, outputGradients [][]Vector, shape Shape) {
	checkWinogradOperands(inputs, outputGradients, shape)
	inputBlockCount, outputBlockCount := divideRoundingUp(len(inputs), blockSize), divideRoundingUp(len(outputGradients), blockSize)
	paddedInputCount, paddedOutputCount := inputBlockCount*blockSize, outputBlockCount*blockSize
	s := getWinogradScratch(paddedInputCount+paddedOutputCount, paddedInputCount*paddedOutputCount)
	defer s.releaseScratch()
	// The channels that pad a block hold stale values. Their sums are separate lanes, which are never read.
	outputPoints := s.points[paddedInputCount*channelVectorCount:]
	clear(s.filters[:pointCount*s.filterShape.ColumnCount])
	arguments := pointArguments{
		inputs: unsafe.Pointer(&s.points[0]), outputs: unsafe.Pointer(&outputPoints[0]), filters: unsafe.Pointer(&s.filters[0]),
		prefetches: unsafe.Pointer(&s.prefetches), pointCount: pointCount, outputBlockCount: outputBlockCount, inputBlockCount: inputBlockCount,
	}
	for offsetBytes := range shape.iterateChunks {
		transformChunk(active.transformInput, inputs, s.points, nil, offsetBytes, shape)
		transformChunk(active.transformGradient, outputGradients, outputPoints, nil, offsetBytes, shape)
		s.setPrefetches(outputGradients, offsetBytes+tileSize*shape.RowStride*vectorBytes, inputs, offsetBytes+(tileSize+2)*shape.RowStride*vectorBytes)
		callRoutine(active.correlatePoints, unsafe.Pointer(&arguments))
	}
	Multiply(s.filterTaps[:], s.filterPoints[:], Matrix{filterTransform[:], 1, TapCount}, nil, s.filterShape)
	for tap, vectors := range &s.filterTaps {
		for output := range outputGradients {
			packed := Flatten(vectors)[output/blockSize*blockSize*paddedInputCount+output%blockSize:]
			addStrided(gradients.Values[gradients.FirstTap+tap*gradients.TapStride+output*gradients.OutputStride:], gradients.InputStride, packed, len(inputs))
		}
	}
}

// addStrided adds the first value of each of count blocks to sums.
//
//go:noinline
func addStrided(sums []float32, sumStride int, blocks []float32, count int) {
	for i := range count {
		sums[i*sumStride] += blocks[i*blockSize]
	}
}
