package kernel

// minRowLength is the number of floats over which a per-channel operand is repeated. 8 vectors amortize the loop over the
// rows, and hide the latency of a sum through memory.
const minRowLength = 8 * LaneCount

// rowBuffer holds a repeated per-channel operand at any alignment.
type rowBuffer [2*minRowLength + LaneCount]float32

// ApplySummed is ApplyFlat for a function that adds to its first operand. Element i of operands adds to sums[i%len(sums)].
// It does nothing if sums is empty.
func ApplySummed(function Function, constants Constants, sums []float32, operands ...[]float32) {
	if len(sums) == 0 {
		return
	}
	width := selectRowLength(len(sums), len(operands[0]))
	views := [maxOperandCount]Operand{{Values: sums}}
	if width > len(sums) {
		views[0].Values = alignFloats(new(rowBuffer)[:])[:width]
	}
	for i, values := range operands {
		views[1+i] = Operand{Values: values, RowStride: width}
	}
	applyToRows(function, constants, len(operands[0]), width, views[:1+len(operands)])
	partial := views[0].Values
	if width > 8*len(sums) { // Two short chains of additions have less latency than one long one.
		width /= 8
		Apply(Add, Extent{1, 7, width}, Constants{}, Operand{Values: partial}, Operand{Values: partial[width:], RowStride: width})
	}
	if width > len(sums) {
		Apply(Add, Extent{1, width / len(sums), len(sums)}, Constants{}, Operand{Values: sums}, Operand{partial, 0, len(sums)})
	}
}

// ApplyPerChannel is ApplyFlat for a function of three operands, whose last is factors[i%len(factors)] for element i.
func ApplyPerChannel(function Function, result, values, factors []float32) {
	if width := selectRowLength(len(factors), len(result)); width > len(factors) {
		repeated := alignFloats(new(rowBuffer)[:])[:width]
		extent := Extent{1, width / len(factors), len(factors)}
		Apply(Copy, extent, Constants{}, Operand{repeated, 0, len(factors)}, Operand{Values: factors})
		factors = repeated
	}
	views := []Operand{{result, 0, len(factors)}, {values, 0, len(factors)}, {Values: factors}}
	applyToRows(function, Constants{}, len(result), len(factors), views)
}

// selectRowLength returns a multiple of channelCount that leaves enough rows of count values to repay the repetition.
func selectRowLength(channelCount, count int) int {
	const minRowCount = 8
	length := channelCount
	for length < minRowLength && 2*length*minRowCount <= count {
		length *= 2
	}
	return length
}

// applyToRows applies function to count elements in rows of rowLength, of which the last may be incomplete.
func applyToRows(function Function, constants Constants, count, rowLength int, views []Operand) {
	rowCount := count / rowLength
	Apply(function, Extent{1, rowCount, rowLength}, constants, views...)
	if rest := count - rowCount*rowLength; rest > 0 {
		var last [maxOperandCount]Operand
		for i, view := range views {
			last[i].Values = view.Values[rowCount*view.RowStride:]
		}
		Apply(function, Extent{1, 1, rest}, constants, last[:len(views)]...)
	}
}
