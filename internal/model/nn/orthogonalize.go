package nn

import (
	"math"
	"sync"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// Muon's Newton-Schulz iteration is X ← X·(a + b·G + c·G²) with G = XᵀX. Three iterations bring the singular values to a
// similar size, which is all that training needs.
const (
	newtonSchulzIterationCount                  = 3
	newtonSchulzA, newtonSchulzB, newtonSchulzC = 3.4445, -4.775, 2.0315
)

// orthogonalizer holds the products for matrices of one shape. It is immutable.
type orthogonalizer struct {
	rowCount, columnCount int
	// The products take the matrix padded with zeros to paddedRowCount rows of size columns.
	paddedRowCount, size    int
	gram, square, transform *kernel.MatrixProduct
	identity                []float32
	// transposed, if not nil, does the work for a wide matrix. The result is the same, and its G is smaller.
	transposed *orthogonalizer
}

var (
	orthogonalizers sync.Map // From [2]int{rowCount, columnCount} to *orthogonalizer.
	scratchArenas   = sync.Pool{New: func() any { return new(arena) }}
)

func getOrthogonalizer(rowCount, columnCount int) *orthogonalizer {
	key := [2]int{rowCount, columnCount}
	cached, isCached := orthogonalizers.Load(key)
	if !isCached {
		cached, _ = orthogonalizers.LoadOrStore(key, newOrthogonalizer(rowCount, columnCount))
	}
	return cached.(*orthogonalizer)
}

func newOrthogonalizer(rowCount, columnCount int) *orthogonalizer {
	o := &orthogonalizer{
		rowCount: rowCount, columnCount: columnCount,
		paddedRowCount: roundUp(rowCount, kernel.MatrixAlignment), size: roundUpToLanes(columnCount),
	}
	if rowCount < columnCount && (rowCount|columnCount)%kernel.LaneCount == 0 {
		o.transposed = newOrthogonalizer(columnCount, rowCount)
		return o
	}
	newProduct := func(rowCount, termCount int, isLeftTransposed bool) *kernel.MatrixProduct {
		return kernel.NewMatrixProduct(kernel.MatrixShape{
			RowCount: rowCount, TermCount: termCount, ColumnCount: o.size, IsLeftTransposed: isLeftTransposed, BatchSize: 1,
		})
	}
	o.gram, o.square = newProduct(o.size, o.paddedRowCount, true), newProduct(o.size, o.size, false)
	o.transform, o.identity = newProduct(o.paddedRowCount, o.size, false), NewFloats(o.size*o.size)
	for i := range o.size {
		o.identity[i*o.size+i] = 1
	}
	return o
}

func (o *orthogonalizer) countFLOPs() int64 {
	const squareProductCount = 4*newtonSchulzIterationCount - 3
	size := min(o.rowCount, o.columnCount)
	return int64(2 * size * size * (2*max(o.rowCount, o.columnCount) + squareProductCount*size))
}

// addOrthogonalized adds scale times the orthogonalized matrix, whose RMS is near 1, to result.
func (o *orthogonalizer) addOrthogonalized(scratch *arena, result, matrix []float32, scale float32) {
	defer scratch.restorePosition(scratch.arenaPosition)
	switch length := o.paddedRowCount * o.size; {
	case o.transposed != nil:
		update := scratch.allocateZeros(length)
		o.transposed.addOrthogonalized(scratch, update, scratch.transposeMatrix(matrix, o.columnCount), scale)
		AddScaledValues(result, scratch.transposeMatrix(update, o.rowCount), 1)
	case length == len(matrix):
		o.transform.Accumulate(result, matrix, o.computeTransform(scratch, matrix, scale))
	default:
		extent := kernel.Extent{BlockCount: 1, RowCount: o.rowCount, ColumnCount: o.columnCount}
		padded, update := scratch.allocateZeros(length), scratch.allocateValues(length)
		copyOperand(extent, viewRows(padded, o.size), viewRows(matrix, o.columnCount))
		o.transform.Compute(update, padded, o.computeTransform(scratch, padded, scale))
		addOperand(extent, viewRows(result, o.columnCount), viewRows(update, o.size), 1)
	}
}

// computeTransform returns the square matrix that orthogonalizes and scales matrix. It iterates on G alone, which is much
// smaller than a 3×3 kernel's X: with Q = a + b·G + c·G², the next G is Q·G·Q, and the transform is the product of all Q.
func (o *orthogonalizer) computeTransform(scratch *arena, matrix []float32, scale float32) []float32 {
	length := len(o.identity)
	buffer := scratch.allocateValues(4 * length)
	gram, factor, transform, spare := buffer[:length], buffer[length:][:length], buffer[2*length:][:length], buffer[3*length:]
	o.gram.Compute(gram, matrix, matrix)
	squaredNorm := float32(1e-24) // Keeps a matrix of zeros finite.
	for i := 0; i < length; i += o.size + 1 {
		squaredNorm += gram[i]
	}
	scaleValues(gram, gram, 1/squaredNorm)
	for iteration := range newtonSchulzIterationCount {
		isLast, factorScale := iteration == newtonSchulzIterationCount-1, float32(1)
		if isLast {
			factorScale = scale * float32(math.Sqrt(float64(max(o.rowCount, o.columnCount))/float64(squaredNorm)))
		}
		o.square.Compute(factor, gram, gram)
		coefficients := kernel.Constants{factorScale * newtonSchulzA, factorScale * newtonSchulzB, factorScale * newtonSchulzC}
		kernel.ApplyFlat(kernel.CombineFour, coefficients, factor, o.identity, gram, factor, gram)
		if !isLast {
			o.square.Compute(spare, factor, gram)
			o.square.Compute(gram, spare, factor)
		}
		if iteration > 0 {
			o.square.Compute(spare, transform, factor)
			factor, spare = spare, factor
		}
		transform, factor = factor, transform
	}
	return transform
}
