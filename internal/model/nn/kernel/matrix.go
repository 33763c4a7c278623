package kernel

import (
	"fmt"
	"unsafe"
)

// MatrixAlignment divides the row count and the term count of a MatrixProduct.
const MatrixAlignment = 4

// MatrixShape describes a batch of products of dense row-major matrices.
type MatrixShape struct {
	// A left matrix is RowCount×TermCount, or the transpose of that, and a right one TermCount×ColumnCount.
	RowCount, TermCount, ColumnCount int
	IsLeftTransposed                 bool
	// The strides are the distances between consecutive matrices of the batch.
	BatchSize, ResultStride, LeftStride, RightStride int
}

// matrixPanel holds the offsets in bytes for the columns of one matrix that fit in the registers.
type matrixPanel struct{ result, left, right uint32 }

// MatrixProduct multiplies dense matrices. Without Product's tables it is faster on sums of 16 or 32 terms. It is immutable.
type MatrixProduct struct {
	shape     MatrixShape
	panels    []matrixPanel
	routine   routine
	arguments matrixArguments
}

// NewMatrixProduct returns the product for shape, whose ColumnCount is a multiple of LaneCount.
func NewMatrixProduct(shape MatrixShape) *MatrixProduct {
	if min(shape.RowCount, shape.TermCount, shape.ColumnCount, shape.BatchSize) <= 0 || shape.ColumnCount%LaneCount != 0 ||
		(shape.RowCount|shape.TermCount)%MatrixAlignment != 0 || shape.ResultStride|shape.LeftStride|shape.RightStride < 0 {
		panic(fmt.Sprintf("kernel: invalid matrix product %+v", shape))
	}
	p := &MatrixProduct{shape: shape, arguments: matrixArguments{
		resultRowBytes: shape.ColumnCount * floatBytes, rightTermBytes: shape.ColumnCount * floatBytes,
		leftRowBytes: shape.TermCount * floatBytes, leftTermBytes: floatBytes, termGroupCount: shape.TermCount / MatrixAlignment,
	}}
	if shape.IsLeftTransposed {
		p.arguments.leftRowBytes, p.arguments.leftTermBytes = floatBytes, shape.RowCount*floatBytes
	}
	if active == nil {
		return p
	}
	rowCount := shape.RowCount
	for ; rowCount%active.tileRowCount != 0; rowCount -= MatrixAlignment {
		p.arguments.smallTileCount++
	}
	index := len(active.matrixProducts) - 1
	for shape.ColumnCount%(LaneCount<<index) != 0 {
		index--
	}
	for i := range shape.BatchSize {
		for column := 0; column < shape.ColumnCount; column += LaneCount << index {
			p.panels = append(p.panels, matrixPanel{
				convertOffset(i*shape.ResultStride + column), convertOffset(i * shape.LeftStride), convertOffset(i*shape.RightStride + column),
			})
		}
	}
	p.routine = active.matrixProducts[index]
	p.arguments.largeTileCount = rowCount / active.tileRowCount
	p.arguments.panels, p.arguments.panelCount = getPointer(p.panels), len(p.panels)
	return p
}

// Compute overwrites result with the products, in the order of the batch. A result may replace an earlier product's operand.
func (p *MatrixProduct) Compute(result, left, right []float32) {
	p.multiplyMatrices(result, left, right, false)
}

// Accumulate adds the products to result.
func (p *MatrixProduct) Accumulate(result, left, right []float32) {
	p.multiplyMatrices(result, left, right, true)
}

func (p *MatrixProduct) multiplyMatrices(result, left, right []float32, accumulates bool) {
	s, arguments := &p.shape, p.arguments
	checkLength("result", len(result), (s.BatchSize-1)*s.ResultStride+s.RowCount*s.ColumnCount)
	checkLength("left", len(left), (s.BatchSize-1)*s.LeftStride+s.RowCount*s.TermCount)
	checkLength("right", len(right), (s.BatchSize-1)*s.RightStride+s.TermCount*s.ColumnCount)
	if p.panels != nil {
		arguments.result, arguments.left, arguments.right = getPointer(result), getPointer(left), getPointer(right)
		arguments.accumulates = convertFlag(accumulates)
		callRoutine(p.routine, unsafe.Pointer(&arguments))
		return
	}
	for i := range s.BatchSize {
		for row := range s.RowCount {
			sums := result[i*s.ResultStride+row*s.ColumnCount:][:s.ColumnCount]
			if !accumulates {
				clear(sums)
			}
			for term := range s.TermCount {
				factor := left[i*s.LeftStride+(row*arguments.leftRowBytes+term*arguments.leftTermBytes)/floatBytes]
				for column, value := range right[i*s.RightStride+term*s.ColumnCount:][:len(sums)] {
					sums[column] += factor * value
				}
			}
		}
	}
}
