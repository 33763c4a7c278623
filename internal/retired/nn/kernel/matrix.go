package kernel

import "unsafe"

// Matrix is a strided view: the element for output m and input k is Values[m*OutputStride + k*InputStride].
type Matrix struct {
	Values                    []float32
	OutputStride, InputStride int
}

func checkStrides(name string, length, rowCount, rowStride, columnCount, columnStride int) {
	checkLength("a stride", min(rowStride, columnStride), 0)
	checkLength(name, length, (rowCount-1)*rowStride+(columnCount-1)*columnStride+1)
}

// zeroBiases has one entry for each row of the tallest tile.
var zeroBiases [8]float32

// Multiply sets outputs[m][p] = biases[m] + Σ_k weights[m,k]·inputs[k][p] for each pixel p. Nil biases count as 0.
// Inputs may overlap one another, which makes a convolution of shifted views, but must not overlap an output.
func Multiply(outputs, inputs [][]Vector, weights Matrix, biases []float32, shape Shape) {
	shape.checkOperands(outputs)
	shape.checkOperands(inputs)
	checkStrides("weights", len(weights.Values), len(outputs), weights.OutputStride, len(inputs), weights.InputStride)
	if biases != nil {
		checkLength("biases", len(biases), len(outputs))
	}
	if active == nil {
		multiplyReference(outputs, inputs, weights, biases, shape)
		return
	}
	const stripVectorCount = 512 // Input vectors in a strip of rows, which stays in the L1 cache for all outputs.
	arguments := multiplyArguments{
		inputs: unsafe.Pointer(&inputs[0]), inputCount: len(inputs), biases: unsafe.Pointer(&zeroBiases), rowGapBytes: shape.getRowGapBytes(),
		inputStrideBytes: weights.InputStride * floatBytes, outputStrideBytes: weights.OutputStride * floatBytes,
	}
	stripRowCount := max(1, stripVectorCount/(len(inputs)*shape.ColumnCount))
	for row := 0; row < shape.RowCount; row += stripRowCount {
		arguments.rowCount = min(stripRowCount, shape.RowCount-row)
		for output := 0; output < len(outputs); {
			selected := selectTile(active.multiplyTiles, len(outputs)-output, shape.ColumnCount)
			arguments.outputs, arguments.tileCount = unsafe.Pointer(&outputs[output]), shape.ColumnCount/selected.columnCount
			arguments.weights = unsafe.Pointer(&weights.Values[output*weights.OutputStride])
			if biases != nil {
				arguments.biases = unsafe.Pointer(&biases[output])
			}
			for laneBytes := 0; laneBytes < vectorBytes; laneBytes += active.laneCount * floatBytes {
				arguments.offsetBytes = row*shape.RowStride*vectorBytes + laneBytes
				callRoutine(selected.routine, unsafe.Pointer(&arguments))
			}
			output += selected.rowCount
		}
	}
}

// Correlate sets results[i*leftStride + j*rightStride] = Σ_p lefts[i][p]·rights[j][p], lane by lane.
// It is fastest when len(rights) is a multiple of 4.
func Correlate(results []Vector, leftStride, rightStride int, lefts, rights [][]Vector, shape Shape) {
	shape.checkOperands(lefts)
	shape.checkOperands(rights)
	checkStrides("results", len(results), len(lefts), leftStride, len(rights), rightStride)
	if active == nil {
		correlateReference(results, leftStride, rightStride, lefts, rights, shape)
		return
	}
	arguments := correlateArguments{
		rowCount: shape.RowCount, columnCount: shape.ColumnCount, rowGapBytes: shape.getRowGapBytes(),
		leftStrideBytes: leftStride * vectorBytes, rightStrideBytes: rightStride * vectorBytes,
	}
	for left := 0; left < len(lefts); {
		selected := selectTile(active.correlateTiles, len(lefts)-left, len(rights))
		for right := 0; right < len(rights); right += selected.columnCount {
			arguments.lefts, arguments.rights = unsafe.Pointer(&lefts[left]), unsafe.Pointer(&rights[right])
			for lane := 0; lane < LaneCount; lane += active.laneCount {
				arguments.offsetBytes = lane * floatBytes
				arguments.results = unsafe.Pointer(&results[left*leftStride+right*rightStride][lane])
				callRoutine(selected.routine, unsafe.Pointer(&arguments))
			}
		}
		left += selected.rowCount
	}
}

// AddLaneSums adds the sum of the lanes of vectors[i] to sums[i], for each index i of sums.
func AddLaneSums(sums []float32, vectors []Vector) {
	checkLength("vectors", len(vectors), len(sums))
	doneCount := 0
	if active != nil && len(sums) >= active.laneCount {
		arguments := laneSumArguments{sums: unsafe.Pointer(&sums[0]), vectors: unsafe.Pointer(&vectors[0]), groupCount: len(sums) / active.laneCount}
		callRoutine(active.addLaneSums, unsafe.Pointer(&arguments))
		doneCount = arguments.groupCount * active.laneCount
	}
	for i := doneCount; i < len(sums); i++ {
		sums[i] += vectors[i].Sum()
	}
}
