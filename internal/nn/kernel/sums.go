package kernel

// minPartialSumCount is the number of floats in which sums accumulate. 4 vectors hide the latency of a sum through memory.
const minPartialSumCount = 4 * LaneCount

// ApplySummed is ApplyFlat for a function that adds to its first operand. Element i of operands adds to sums[i%len(sums)].
// It does nothing if sums is empty.
func ApplySummed(function Function, constants Constants, sums []float32, operands ...[]float32) {
	count, width := len(operands[0]), len(sums)
	if width == 0 {
		return
	}
	for width < minPartialSumCount && 8*width <= count {
		width *= 2
	}
	var buffer [2*minPartialSumCount + LaneCount]float32
	views := [maxOperandCount]Operand{{Values: sums}}
	if width > len(sums) {
		views[0].Values = alignFloats(buffer[:])[:width]
	}
	for i, values := range operands {
		views[1+i] = Operand{Values: values, RowStride: width}
	}
	rowCount := count / width
	Apply(function, Extent{1, rowCount, width}, constants, views[:1+len(operands)]...)
	if start := rowCount * width; start < count {
		for i, values := range operands {
			views[1+i].Values = values[start:]
		}
		Apply(function, Extent{1, 1, count - start}, constants, views[:1+len(operands)]...)
	}
	partial := views[0].Values
	if width > 8*len(sums) { // Two short chains of additions have less latency than one long one.
		width /= 8
		Apply(Add, Extent{1, 7, width}, Constants{}, Operand{Values: partial}, Operand{Values: partial[width:], RowStride: width})
	}
	if width > len(sums) {
		Apply(Add, Extent{1, width / len(sums), len(sums)}, Constants{}, Operand{Values: sums}, Operand{partial, 0, len(sums)})
	}
}
