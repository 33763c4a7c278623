package kernel

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// testCase creates the random operands of one call and records them, so that two runs can be compared in full,
// including the vectors between rows that no kernel may write.
type testCase struct {
	random   *rand.Rand
	shape    Shape
	recorded [][]Vector
}

func newTestCase(seed uint64) *testCase {
	random := rand.New(rand.NewPCG(seed, 0))
	columnCount := []int{1, 3, 4, 8, 13, 16}[random.IntN(6)]
	return &testCase{random: random, shape: Shape{RowCount: 1 + random.IntN(5), ColumnCount: columnCount, RowStride: columnCount + random.IntN(3)}}
}

func (c *testCase) createVectors(count int) []Vector {
	vectors := make([]Vector, count)
	values := Flatten(vectors)
	for i := range values {
		values[i] = 2*c.random.Float32() - 1
	}
	c.recorded = append(c.recorded, vectors)
	return vectors
}

func (c *testCase) createConstant() Vector { return c.createVectors(1)[0] }

func (c *testCase) createOperand() []Vector {
	return c.createVectors(c.shape.RowCount*c.shape.RowStride + 1)
}

func (c *testCase) createPositiveOperand() []Vector {
	operand := c.createOperand()
	for i, value := range Flatten(operand) {
		Flatten(operand)[i] = value + 1.5
	}
	return operand
}

func (c *testCase) createOperands(count int) [][]Vector {
	operands := make([][]Vector, count)
	for i := range operands {
		operands[i] = c.createOperand()
	}
	return operands
}

// createMatrix returns a row-major or a column-major matrix of vectors.
func (c *testCase) createMatrix(rowCount, columnCount int) (values []Vector, rowStride, columnStride int) {
	if values = c.createVectors(rowCount * columnCount); c.random.IntN(2) == 0 {
		return values, columnCount, 1
	}
	return values, 1, rowCount
}

const imageRowStride = 19

// createImages returns overlapping images.
func (c *testCase) createImages() (images *[LaneCount][]float32) {
	images, values := new([LaneCount][]float32), Flatten(c.createVectors(10))
	for i := range images {
		images[i] = values[c.random.IntN(40):]
	}
	return images
}

func (c *testCase) recordSums(first, second Vector) {
	c.recorded = append(c.recorded, []Vector{first, second})
}

var kernelCalls = map[string]func(c *testCase){
	"Multiply": func(c *testCase) {
		outputs, inputs := c.createOperands(1+c.random.IntN(9)), c.createOperands(1+c.random.IntN(12))
		weights, outputStride, inputStride := c.createMatrix(len(outputs), len(inputs))
		biases := [][]float32{nil, Flatten(c.createVectors(1))}[c.random.IntN(2)]
		Multiply(outputs, inputs, Matrix{Flatten(weights), outputStride, inputStride}, biases, c.shape)
	},
	"Correlate": func(c *testCase) {
		lefts, rights := c.createOperands(1+c.random.IntN(10)), c.createOperands(1+c.random.IntN(8))
		results, leftStride, rightStride := c.createMatrix(len(lefts), len(rights))
		Correlate(results, leftStride, rightStride, lefts, rights, c.shape)
	},
	"SparseMasks": func(c *testCase) {
		masks := c.createOperands(1 + c.random.IntN(6))
		for _, mask := range masks {
			threshold := 2*c.random.Float32() - 0.8
			for i, value := range Flatten(mask) {
				Flatten(mask)[i] = max(value-threshold, 0) * []float32{1, -1}[i%2]
			}
		}
		var sparse SparseMasks
		sparse.SetMasks(masks, c.shape)
		row, sampleCount, momentCount := c.random.IntN(c.shape.RowCount), c.shape.ColumnCount*LaneCount, 2*(1+c.random.IntN(len(masks)))
		sparse.AddMoments(c.createVectors(momentCount + 1)[:momentCount], c.createVectors(sampleCount), row, -0.5)
		sparse.AddGradients(c.createVectors(sampleCount+1), c.createVectors(momentCount), c.createVectors(sampleCount), row, -0.5)
	},
	"GatherBytes": func(c *testCase) {
		var images [LaneCount][]uint8
		for i, image := range c.createImages() {
			for _, value := range image {
				images[i] = append(images[i], uint8(128+127*value))
			}
		}
		Gather(c.createOperand(), &images, imageRowStride, 1.0/255, c.shape)
	},
	"GatherFloats": func(c *testCase) { Gather(c.createOperand(), c.createImages(), imageRowStride, 3, c.shape) },
	"ScatterAdd":   func(c *testCase) { ScatterAdd(c.createImages(), c.createOperand(), imageRowStride, 3, c.shape) },
	"AddLaneSums":  func(c *testCase) { AddLaneSums(Flatten(c.createVectors(4))[:c.random.IntN(60)], c.createVectors(60)) },
	"Combine": func(c *testCase) {
		Combine(c.createOperand(), c.createOperand(), c.createOperand(), c.createConstant(), c.createConstant(), c.createConstant(), c.shape)
	},
	"Ramp": func(c *testCase) {
		Ramp(c.createOperand(), c.createOperand(), c.createConstant(), c.createConstant(), -0.2, 0.6, c.shape)
	},
	"SetProduct": func(c *testCase) { SetProduct(c.createOperand(), c.createOperand(), c.createOperand(), c.shape) },
	"SumMoments": func(c *testCase) { c.recordSums(SumMoments(c.createOperand(), c.createOperand(), c.shape)) },
	"Activate": func(c *testCase) {
		Activate(c.createOperand(), c.createOperand(), c.createConstant(), c.createConstant(), 2*c.random.Float32()-1, c.shape)
	},
	"ActivateBackward": func(c *testCase) {
		c.recordSums(ActivateBackward(c.createOperand(), c.createOperand(), c.createConstant(), c.createConstant(), -0.5, c.shape))
	},
	"UpdateAdam": func(c *testCase) {
		UpdateAdam(c.createOperand(), c.createOperand(), c.createOperand(), c.createPositiveOperand(), AdamStep{0.8, 0.99, 0.1, 0.01})
	},
}

func runWithInstructionSet(set *instructionSet, run func()) {
	previous := active
	defer func() { active = previous }()
	active = set
	run()
}

// createComparison returns the property that call leaves the same operands with set as with the Go reference.
func createComparison(set *instructionSet, call func(*testCase), tolerance float64) func(*rapid.T) {
	return func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		expected, actual := newTestCase(seed), newTestCase(seed)
		runWithInstructionSet(nil, func() { call(expected) })
		runWithInstructionSet(set, func() { call(actual) })
		for operand := range expected.recorded {
			actualValues := Flatten(actual.recorded[operand])
			for i, value := range Flatten(expected.recorded[operand]) {
				if !(math.Abs(float64(value-actualValues[i])) <= tolerance) {
					t.Fatalf("shape %+v, operand %d, index %d: got %g, expected %g", expected.shape, operand, i, actualValues[i], value)
				}
			}
		}
	}
}

func TestAssemblyMatchesReference(t *testing.T) {
	for _, set := range getSupportedInstructionSets() {
		for name, call := range kernelCalls {
			t.Run(set.name+"/"+name, rapid.MakeCheck(createComparison(set, call, 1e-4)))
		}
	}
}

func TestShortOperandPanics(t *testing.T) {
	long, short, shape := make([]Vector, 9), make([]Vector, 8), Shape{RowCount: 2, ColumnCount: 4, RowStride: 5}
	require.PanicsWithValue(t, "kernel: an operand has length 8, expected at least 9", func() { SetProduct(long, long, short, shape) })
	require.PanicsWithValue(t, "kernel: weights has length 1, expected at least 2", func() {
		Multiply([][]Vector{long}, [][]Vector{long, long}, Matrix{make([]float32, 1), 1, 1}, nil, shape)
	})
}

func TestAdamMomentsStayNormalUnderZeroGradient(t *testing.T) {
	const smallestNormal = 0x1p-126
	values, gradients, means, squares := make([]Vector, 1), []Vector{Broadcast(-1)}, make([]Vector, 1), make([]Vector, 1)
	for range 20_000 {
		UpdateAdam(values, gradients, means, squares, AdamStep{0.8, 0.99, 0.1, 1e-8})
	}
	require.Greater(t, means[0][0], float32(smallestNormal))
	require.Greater(t, squares[0][0], float32(smallestNormal))
}
