// Package kernel holds the vectorized inner loops of the package nn: an indirect and a dense matrix product, Winograd's
// transforms, a transposition, image filters and element-wise functions.
//
// Each has a plain Go reference, and assembly for AVX-512, AVX2 and NEON that is selected at start-up. The assembly comes
// from the module in ./generator. It has no bounds checks, so every exported function checks its operands first.
package kernel

//go:generate go run -C generator .

import (
	"fmt"
	"math"
	"math/bits"
	"unsafe"
)

// LaneCount is the number of floats in the widest vector register. Column counts should be multiples of it.
const LaneCount = 16

const floatBytes = 4

// routine is an index that callRoutine maps to an assembly function.
type routine int

// instructionSet lists the routines of one instruction set.
type instructionSet struct {
	name                           string
	laneCount                      int
	tileRowCount                   int
	products                       []routine // Entry i computes i+1 registers of columns.
	pairProducts                   []routine // The same for pairs of bfloat16 values, or nil.
	matrixProducts                 []routine // Entry i computes LaneCount<<i columns.
	transpose, convertBytes, peak  routine
	filterBank, filterBankBackward routine
	addNoise, addNoiseBackward     routine                      // Only in a set with fewer than LaneCount lanes.
	blurs                          [maxBlurTapCount + 1]routine // By tap count.
	transforms                     [transformCount]routine
	elementwise                    [functionCount]routine
}

// countVectors returns floatCount / s.laneCount, without the latency of a division.
func (s *instructionSet) countVectors(floatCount int) int {
	return floatCount >> bits.TrailingZeros(uint(s.laneCount))
}

var supportedInstructionSets = getSupportedInstructionSets()

// active is the fastest supported instruction set, or nil for the Go reference. Only tests change it.
var active = append(getSupportedInstructionSets(), nil)[0]

func getPointer[T any](values []T) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(values)) }

// zeros stands for the pixels beyond an image's border. It holds a row of the largest model's embeddings.
var zeros = make([]float32, 128*LaneCount)

// alignFloats returns values from its first cache line on, which drops fewer than LaneCount floats.
func alignFloats(values []float32) []float32 {
	return values[-uintptr(getPointer(values))/floatBytes%LaneCount:]
}

// convertOffset returns an offset of floats in bytes.
func convertOffset(offset int) uint32 {
	if offset < 0 || offset > math.MaxInt32/floatBytes {
		panic(fmt.Sprintf("kernel: offset %d is out of range", offset))
	}
	return uint32(offset * floatBytes)
}

func convertFlag(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}

func checkLength(name string, length, minLength int) {
	if length < minLength {
		panicOnLength(name, length, minLength)
	}
}

//go:noinline
func panicOnLength(name string, length, minLength int) {
	panic(fmt.Sprintf("kernel: %s has length %d, expected at least %d", name, length, minLength))
}

// ConvertBytes sets result[i] to scale*source[i] + shift for every byte of source.
func ConvertBytes(result []float32, source []uint8, scale, shift float32) {
	checkLength("result", len(result), len(source))
	first := 0
	if active != nil && len(source) >= active.laneCount {
		vectorCount := active.countVectors(len(source))
		first = vectorCount * active.laneCount
		callRoutine(active.convertBytes, unsafe.Pointer(&conversionArguments{
			result: getPointer(result), source: getPointer(source), constants: unsafe.Pointer(&Constants{scale, shift}),
			vectorCount: vectorCount,
		}))
	}
	for i := first; i < len(source); i++ {
		result[i] = scale*float32(source[i]) + shift
	}
}

// Transpose sets result[column*resultStride+row] to source[row*columnCount+column].
func Transpose(result, source []float32, rowCount, columnCount, resultStride int) {
	checkLength("a row of result", resultStride, rowCount)
	checkLength("source", len(source), rowCount*columnCount)
	checkLength("result", len(result), (columnCount-1)*resultStride+rowCount)
	firstRow := 0
	if active != nil && columnCount%active.laneCount == 0 && rowCount >= active.laneCount {
		firstRow = rowCount - rowCount%active.laneCount
		for column := 0; column < columnCount; column += active.laneCount {
			callRoutine(active.transpose, unsafe.Pointer(&transposeArguments{
				result: getPointer(result[column*resultStride:]), resultStrideBytes: resultStride * floatBytes,
				source: getPointer(source[column:]), sourceStrideBytes: columnCount * floatBytes,
				blockCount: rowCount / active.laneCount,
			}))
		}
	}
	for row := firstRow; row < rowCount; row++ {
		for column, value := range source[row*columnCount:][:columnCount] {
			result[column*resultStride+row] = value
		}
	}
}
