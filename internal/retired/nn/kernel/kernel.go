// Package kernel holds the vectorized inner loops of the package nn.
//
// The unit of data is a Vector: the same pixel of the same channel in 16 images. With the batch in the SIMD lanes, every
// layer fills its registers whatever its channel count, and per-image parameters are ordinary vectors.
//
// Each function has a plain Go reference and assembly that is selected at start-up. The assembly comes from the module in
// ./generator. An instruction set with fewer than 16 lanes runs each routine once per group of lanes.
package kernel

//go:generate go run -C generator .

import (
	"fmt"
	"unsafe"
)

// LaneCount is the number of values in a Vector.
const LaneCount = 16

// Vector holds one value for each image of a batch.
type Vector [LaneCount]float32

const (
	floatBytes  = 4
	vectorBytes = LaneCount * floatBytes
)

// Broadcast returns a vector with value in every lane.
func Broadcast(value float32) Vector {
	return Vector{value, value, value, value, value, value, value, value, value, value, value, value, value, value, value, value}
}

// Sum returns the sum of the lanes.
func (v *Vector) Sum() float32 {
	return v[0] + v[1] + (v[2] + v[3]) + (v[4] + v[5] + (v[6] + v[7])) + (v[8] + v[9] + (v[10] + v[11]) + (v[12] + v[13] + (v[14] + v[15])))
}

// Flatten returns the memory of vectors as a slice of floats.
func Flatten(vectors []Vector) []float32 {
	return unsafe.Slice((*float32)(unsafe.Pointer(unsafe.SliceData(vectors))), len(vectors)*LaneCount)
}

// Shape selects the pixels of an operand: pixel (row, column) is at index row*RowStride + column.
type Shape struct {
	RowCount, ColumnCount, RowStride int
}

// NewFlatShape returns the shape of count consecutive vectors.
func NewFlatShape(count int) Shape {
	return Shape{RowCount: 1, ColumnCount: count, RowStride: count}
}

func (s Shape) getRowGapBytes() int {
	return (s.RowStride - s.ColumnCount) * vectorBytes
}

// checkOperands panics unless every pixel of s is inside every operand. The assembly has no bounds checks of its own.
func (s Shape) checkOperands(operands [][]Vector) {
	if s.RowCount < 1 || s.ColumnCount < 1 || s.RowStride < s.ColumnCount || len(operands) == 0 {
		panic(fmt.Sprintf("kernel: invalid shape %+v or operand count %d", s, len(operands)))
	}
	minLength := (s.RowCount-1)*s.RowStride + s.ColumnCount
	for i := range operands {
		checkLength("an operand", len(operands[i]), minLength)
	}
}

// iterateIndices yields the index of each pixel.
func (s Shape) iterateIndices(yield func(int) bool) {
	for row := range s.RowCount {
		for column := range s.ColumnCount {
			if !yield(row*s.RowStride + column) {
				return
			}
		}
	}
}

func checkLength(name string, length, minLength int) {
	if length < minLength {
		panicOnLength(name, length, minLength)
	}
}

func panicOnLength(name string, length, minLength int) {
	panic(fmt.Sprintf("kernel: %s has length %d, expected at least %d", name, length, minLength))
}

// routine is an index that callRoutine maps to an assembly function.
type routine int

// tile is a routine that keeps rowCount×columnCount accumulators in registers.
type tile struct {
	rowCount, columnCount int
	routine               routine
}

// instructionSet lists the routines of one instruction set. Tiles are in order of preference and end with 1×1.
type instructionSet struct {
	name                                               string
	laneCount                                          int
	multiplyTiles, correlateTiles                      []tile
	addLaneSums                                        routine
	transformInput, transformGradient, transformOutput routine
	multiplyPoints, correlatePoints                    routine
	gatherBytes, gatherFloats, scatterAdd              routine
	sumSparse, spreadSparse, compress                  routine
	hasCompress                                        bool
	elementwise                                        [elementwiseKindCount]routine
}

// selectTile returns the first tile that has at most rowCount rows and divides columnCount.
func selectTile(tiles []tile, rowCount, columnCount int) tile {
	for _, candidate := range tiles {
		if candidate.rowCount <= rowCount && columnCount%candidate.columnCount == 0 {
			return candidate
		}
	}
	panic(fmt.Sprintf("kernel: no tile for rowCount %d and columnCount %d", rowCount, columnCount))
}

// active is the fastest supported instruction set, or nil for the Go reference. Only tests change it.
var active = append(getSupportedInstructionSets(), nil)[0]
