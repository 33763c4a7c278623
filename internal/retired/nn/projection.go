package nn

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/retired/nn/kernel"
)

// Projection is a fixed linear map from the shape [input][column] to the shape [output][column].
type Projection struct {
	inputCount, outputCount int
	weights                 []float32  // [output][input]
	inputs, outputs         [][]Vector // Reused operand lists.
}

// NewProjection returns the map of a row-major matrix with one row of inputCount weights per output.
func NewProjection(weights []float32, inputCount int) *Projection {
	return &Projection{inputCount: inputCount, outputCount: len(weights) / inputCount, weights: weights}
}

// Forward sets output to the projection of input.
func (p *Projection) Forward(output, input []Vector) {
	shape := p.setOperands(input, output)
	kernel.Multiply(p.outputs, p.inputs, kernel.Matrix{Values: p.weights, OutputStride: p.inputCount, InputStride: 1}, nil, shape)
}

// Backward sets inputGradient.
func (p *Projection) Backward(inputGradient, outputGradient []Vector) {
	shape := p.setOperands(inputGradient, outputGradient)
	kernel.Multiply(p.inputs, p.outputs, kernel.Matrix{Values: p.weights, OutputStride: 1, InputStride: p.inputCount}, nil, shape)
}

func (p *Projection) setOperands(input, output []Vector) kernel.Shape {
	columnCount := len(input) / p.inputCount
	p.inputs, p.outputs = p.inputs[:0], p.outputs[:0]
	for i := range p.inputCount {
		p.inputs = append(p.inputs, input[i*columnCount:])
	}
	for i := range p.outputCount {
		p.outputs = append(p.outputs, output[i*columnCount:])
	}
	return kernel.NewFlatShape(columnCount)
}

// CreateOrthonormalRows returns a random row-major matrix with orthonormal rows. rowCount is at most columnCount.
// The result is the same on every architecture: it uses only correctly rounded operations, and none is fused.
func CreateOrthonormalRows(random *rand.Rand, rowCount, columnCount int) []float32 {
	if rowCount > columnCount {
		panic(fmt.Sprintf("nn: rowCount %d exceeds columnCount %d", rowCount, columnCount))
	}
	rows := make([]float64, rowCount*columnCount)
	for i := range rows {
		rows[i] = random.Float64() + random.Float64() - 1
	}
	result := make([]float32, 0, len(rows))
	for row := range slices.Chunk(rows, columnCount) {
		for previous := range slices.Chunk(rows[:len(result)], columnCount) {
			overlap := computeDotProduct(row, previous)
			for i := range row {
				row[i] -= float64(overlap * previous[i])
			}
		}
		norm := math.Sqrt(computeDotProduct(row, row))
		for i := range row {
			row[i] /= norm
			result = append(result, float32(row[i]))
		}
	}
	return result
}

func computeDotProduct(left, right []float64) (sum float64) {
	for i := range left {
		sum += float64(left[i] * right[i])
	}
	return sum
}

// Flatten returns the memory of vectors as a slice of floats.
func Flatten(vectors []Vector) []float32 { return kernel.Flatten(vectors) }
