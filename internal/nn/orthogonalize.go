package nn

import (
	"math"
	"sync"

	"github.com/sketchmix/sketchmix/internal/nn/kernel"
)

// Muon's Newton-Schulz iteration is X ← X·(a + b·G + c·G²) with G = XᵀX. Three iterations bring the singular values to a
// similar size, which is all that training needs.
const (
	newtonSchulzIterationCount                  = 3
	newtonSchulzA, newtonSchulzB, newtonSchulzC = 3.4445, -4.775, 2.0315
)

// orthogonalizer holds the products for matrices of one shape. It is immutable.
type orthogonalizer struct {
	rowCount, columnCount   int
	gram, square, transform *kernel.Product
}

var (
	orthogonalizers sync.Map // From [2]int{rowCount, columnCount} to *orthogonalizer.
	scratchArenas   = sync.Pool{New: func() any { return new(arena) }}
)

func getOrthogonalizer(rowCount, columnCount int) *orthogonalizer {
	key, size := [2]int{rowCount, columnCount}, roundUpToLanes(columnCount)
	cached, isCached := orthogonalizers.Load(key)
	if !isCached {
		cached, _ = orthogonalizers.LoadOrStore(key, &orthogonalizer{
			rowCount: rowCount, columnCount: columnCount, gram: newMatrixProduct(size, rowCount, size, true),
			square: newMatrixProduct(size, size, size, false), transform: newMatrixProduct(rowCount, size, size, false),
		})
	}
	return cached.(*orthogonalizer)
}

// addOrthogonalized adds scale times the orthogonalized matrix, whose RMS is near 1, to result.
func (o *orthogonalizer) addOrthogonalized(result, matrix []float32, scale float32) {
	scratch := scratchArenas.Get().(*arena)
	defer scratchArenas.Put(scratch)
	scratch.restorePosition(arenaPosition{})
	size := roundUpToLanes(o.columnCount)
	if size == o.columnCount {
		o.transform.Accumulate(result, matrix, o.computeTransform(scratch, matrix, scale))
		return
	}
	extent := kernel.Extent{BlockCount: 1, RowCount: o.rowCount, ColumnCount: o.columnCount}
	padded, update := scratch.allocateZeros(o.rowCount*size), scratch.allocateZeros(o.rowCount*size)
	copyOperand(extent, viewRows(padded, size), viewRows(matrix, o.columnCount))
	o.transform.Accumulate(update, padded, o.computeTransform(scratch, padded, scale))
	addOperand(extent, viewRows(result, o.columnCount), viewRows(update, size), 1)
}

// computeTransform returns the square matrix that orthogonalizes and scales matrix. It iterates on G alone, which is much
// smaller than a 3×3 kernel's X: with Q = a + b·G + c·G², the next G is Q·G·Q, and the transform is the product of all Q.
func (o *orthogonalizer) computeTransform(scratch *arena, matrix []float32, scale float32) []float32 {
	size := roundUpToLanes(o.columnCount)
	zeros, gram := scratch.allocateZeros(size), scratch.allocateValues(size*size)
	multiplyMatrices := func(left, right []float32) []float32 {
		result := scratch.allocateValues(size * size)
		o.square.Compute(result, zeros, left, right)
		return result
	}
	o.gram.Compute(gram, zeros, matrix, matrix)
	squaredNorm := float32(1e-24) // Keeps a matrix of zeros finite.
	for i := range size {
		squaredNorm += gram[i*size+i]
	}
	CombineValues(gram, gram, 1/squaredNorm, gram, 0)

	var transform []float32
	for iteration := range newtonSchulzIterationCount {
		factor := multiplyMatrices(gram, gram)
		CombineValues(factor, factor, newtonSchulzC, gram, newtonSchulzB)
		for i := range size {
			factor[i*size+i] += newtonSchulzA
		}
		if iteration < newtonSchulzIterationCount-1 {
			gram = multiplyMatrices(multiplyMatrices(factor, gram), factor)
		}
		if iteration > 0 {
			factor = multiplyMatrices(transform, factor)
		}
		transform = factor
	}
	scale *= float32(math.Sqrt(float64(max(o.rowCount, o.columnCount)) / float64(squaredNorm)))
	CombineValues(transform, transform, scale, transform, 0)
	return transform
}
