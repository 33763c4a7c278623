package kernel

import (
	"fmt"
	"unsafe"
)

const (
	maxTileRowCount = 8
	// A weight gradient has one term per pixel. Blocks of termBlockSize terms keep its operands in the L1 cache while
	// every row passes over them. A product with at most maxUnblockedTermCount terms, such as 3×3×64, is not split.
	termBlockSize         = 256
	maxUnblockedTermCount = 640
)

// offsetPair holds two offsets in bytes: one into the left operand, and one into the result or the right operand.
type offsetPair struct{ left, other uint32 }

// Row locates one row of a Product in the left operand and in the result.
type Row struct{ Left, Result int }

// Term locates one term of a Product's sum in the left and the right operand.
type Term struct{ Left, Right int }

// Product is a matrix product whose operands are addressed through tables. For every row and column it computes
//
//	result[row.Result+column] = initial + Σ over terms of left[row.Left+term.Left] * right[term.Right+column]
//
// with the columns in the vector lanes. The tables express a convolution of any size and stride, both of its gradients and
// ordinary matrix products, without copying patches. A Product is immutable.
type Product struct {
	rows                                  []offsetPair // The last row is repeated to fill any tile; it stores the same value again.
	terms                                 []offsetPair
	rowCount, columnCount                 int
	leftLength, rightLength, resultLength int
	hasPairs                              bool
}

// NewProduct returns the product of at least one row and term. columnCount is a multiple of LaneCount, and the results of
// different rows do not overlap.
func NewProduct(rows []Row, terms []Term, columnCount int) *Product {
	if len(rows) == 0 || len(terms) == 0 || columnCount <= 0 || columnCount%LaneCount != 0 {
		panic(fmt.Sprintf("kernel: invalid product of %d rows, %d terms and %d columns", len(rows), len(terms), columnCount))
	}
	p := &Product{rowCount: len(rows), columnCount: columnCount}
	p.rows, p.terms = make([]offsetPair, len(rows)+maxTileRowCount-1), make([]offsetPair, len(terms))
	maxRowOffset := 0
	for i := range p.rows {
		row := rows[min(i, len(rows)-1)]
		p.rows[i] = newOffsetPair(row.Left, row.Result)
		maxRowOffset, p.resultLength = max(maxRowOffset, row.Left), max(p.resultLength, row.Result+columnCount)
	}
	for i, term := range terms {
		p.terms[i] = newOffsetPair(term.Left, term.Right)
		p.leftLength, p.rightLength = max(p.leftLength, maxRowOffset+term.Left+1), max(p.rightLength, term.Right+columnCount)
	}
	return p
}

func newOffsetPair(left, other int) offsetPair {
	return offsetPair{convertOffset(left), convertOffset(other)}
}

// WithPairs returns p for operands whose elements are pairs of bfloat16 values, if hasPairs is set. A term is then the dot
// product of two pairs.
func (p *Product) WithPairs(hasPairs bool) *Product {
	changed := *p
	changed.hasPairs = hasPairs
	return &changed
}

// Compute overwrites result with max(v, slope*v), where v is the product plus biases: one value per column, or nil.
func (p *Product) Compute(result, biases, left, right []float32, slope float32) {
	if biases == nil {
		biases = zeros
	}
	checkLength("biases", len(biases), p.columnCount)
	p.run(result, biases, 0, left, right, slope)
}

// Accumulate adds the product to result.
func (p *Product) Accumulate(result, left, right []float32) {
	p.run(result, result, -1, left, right, 1)
}

// run starts each sum from initial, at the row's offset in the result masked with initialMask.
func (p *Product) run(result, initial []float32, initialMask int, left, right []float32, slope float32) {
	checkLength("result", len(result), p.resultLength)
	checkLength("left", len(left), p.leftLength)
	checkLength("right", len(right), p.rightLength)
	if active == nil || p.hasPairs && !HasBFloat16() {
		p.runReference(result, initial, initialMask, left, right, slope)
		return
	}
	routines, blockSize := active.products, len(p.terms)
	if p.hasPairs {
		routines = active.pairProducts
	}
	if blockSize > maxUnblockedTermCount {
		blockSize = termBlockSize
	}
	for firstTerm := 0; firstTerm < len(p.terms); firstTerm += blockSize {
		var finalSlope *float32
		if slope != 1 && firstTerm+blockSize >= len(p.terms) {
			finalSlope = &slope
		}
		for column := 0; column < p.columnCount; {
			width := active.countVectors(p.columnCount - column)
			if width == len(routines)+1 { // Two medium tiles are faster than the widest and the narrowest.
				width = (width + 1) / 2
			}
			width = min(width, len(routines))
			callRoutine(routines[width-1], unsafe.Pointer(&productArguments{
				result: getPointer(result[column:]), initial: getPointer(initial[column:]), initialMask: initialMask,
				left: getPointer(left), right: getPointer(right[column:]), slope: unsafe.Pointer(finalSlope),
				rows: getPointer(p.rows), tileCount: (p.rowCount + active.tileRowCount - 1) / active.tileRowCount,
				terms: getPointer(p.terms[firstTerm:]), termCount: min(blockSize, len(p.terms)-firstTerm),
			}))
			column += width * active.laneCount
		}
		initial, initialMask = result, -1
	}
}

func (p *Product) runReference(result, initial []float32, initialMask int, left, right []float32, slope float32) {
	for _, row := range p.rows[:p.rowCount] {
		sums := result[row.other/floatBytes:][:p.columnCount]
		copy(sums, initial[int(row.other/floatBytes)&initialMask:])
		for _, term := range p.terms {
			factor := left[(row.left+term.left)/floatBytes]
			for column, value := range right[term.other/floatBytes:][:len(sums)] {
				if p.hasPairs {
					sums[column] += multiplyPairs(factor, value)
				} else {
					sums[column] += factor * value
				}
			}
		}
		for column, sum := range sums {
			sums[column] = max(sum, slope*sum)
		}
	}
}
