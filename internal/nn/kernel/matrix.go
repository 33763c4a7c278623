package kernel

import "unsafe"

// Matrix is a strided view: the element for output m and input k is Values[m*OutputStride + k*InputStride].
type Matrix[Element float32 | Vector] struct {
	Values                    []Element
	OutputStride, InputStride int
}

func (m Matrix[Element]) checkSize(outputCount, inputCount int) {
	checkLength("a weight stride", min(m.OutputStride, m.InputStride), 0)
	checkLength("weights", len(m.Values), (outputCount-1)*m.OutputStride+(inputCount-1)*m.InputStride+1)
}

// zeroBiases has one entry for each row of the tallest tile.
var zeroBiases [8]float32

// Multiply sets outputs[m][p] = biases[m] + Σ_k weights[m,k]·inputs[k][p] for each pixel p. Nil biases count as 0.
// Inputs may overlap one another, which makes a convolution of shifted views, but must not overlap an output.
func Multiply(outputs, inputs [][]Vector, weights Matrix[float32], biases []float32, shape Shape) {
	shape.checkOperands(outputs)
	shape.checkOperands(inputs)
	weights.checkSize(len(outputs), len(inputs))
	if biases != nil {
		checkLength("biases", len(biases), len(outputs))
	}
	if active == nil {
		multiplyReference(outputs, inputs, weights, biases, shape)
		return
	}
	multiplyTiles(active.multiplyTiles, outputs, inputs, weights, biases, shape)
}

// MultiplyLanes is Multiply with a separate weight in each lane and no biases.
func MultiplyLanes(outputs, inputs [][]Vector, weights Matrix[Vector], shape Shape) {
	shape.checkOperands(outputs)
	shape.checkOperands(inputs)
	weights.checkSize(len(outputs), len(inputs))
	if active == nil {
		multiplyLanesReference(outputs, inputs, weights, shape)
		return
	}
	multiplyTiles(active.multiplyLanesTiles, outputs, inputs, weights, nil, shape)
}

func multiplyTiles[Element float32 | Vector](tiles []tile, outputs, inputs [][]Vector, weights Matrix[Element], biases []float32, shape Shape) {
	const stripVectorCount = 512 // Input vectors in a strip of rows, which stays in the L1 cache for all outputs.
	elementBytes := int(unsafe.Sizeof(weights.Values[0]))
	arguments := multiplyArguments{
		inputs: unsafe.Pointer(&inputs[0]), inputCount: len(inputs), biases: unsafe.Pointer(&zeroBiases), rowGapBytes: shape.getRowGapBytes(),
		inputStrideBytes: weights.InputStride * elementBytes, outputStrideBytes: weights.OutputStride * elementBytes,
	}
	stripRowCount := max(1, stripVectorCount/(len(inputs)*shape.ColumnCount))
	for row := 0; row < shape.RowCount; row += stripRowCount {
		arguments.rowCount = min(stripRowCount, shape.RowCount-row)
		for output := 0; output < len(outputs); {
			selected := selectTile(tiles, len(outputs)-output, shape.ColumnCount)
			arguments.outputs, arguments.tileCount = unsafe.Pointer(&outputs[output]), shape.ColumnCount/selected.columnCount
			if biases != nil {
				arguments.biases = unsafe.Pointer(&biases[output])
			}
			for laneBytes := 0; laneBytes < vectorBytes; laneBytes += active.laneCount * floatBytes {
				arguments.offsetBytes = row*shape.RowStride*vectorBytes + laneBytes
				arguments.weights = unsafe.Add(unsafe.Pointer(&weights.Values[output*weights.OutputStride]), laneBytes%elementBytes)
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
	Matrix[Vector]{results, leftStride, rightStride}.checkSize(len(lefts), len(rights))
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
