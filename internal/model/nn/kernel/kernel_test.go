package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newRandomValues(random *rand.Rand, count int) []float32 {
	values := make([]float32, count)
	for i := range values { // An odd mantissa is never a tie between two bfloat16 values.
		values[i] = math.Float32frombits(math.Float32bits(float32(random.NormFloat64())) | 1)
	}
	return values
}

// compareWithReference runs compute on the same random inputs with the Go reference and with each instruction set.
func compareWithReference(t *testing.T, compute func(*rand.Rand) []float32) {
	defer func(original *instructionSet) { active = original }(active)
	for seed := range uint64(30) {
		active = nil
		expected := compute(rand.New(rand.NewPCG(seed, 0)))
		for _, active = range getSupportedInstructionSets() {
			for i, actual := range compute(rand.New(rand.NewPCG(seed, 0))) {
				if isClose := math.Abs(float64(actual-expected[i])) < 1e-3; !isClose {
					t.Fatalf("%s, seed %d: value %d is %v, expected %v", active.name, seed, i, actual, expected[i])
				}
			}
		}
	}
}

func TestElementwiseFunctionsMatchReference(t *testing.T) {
	for function := range functionCount {
		compareWithReference(t, func(random *rand.Rand) (results []float32) {
			extent, constants := Extent{1 + random.IntN(3), 1 + random.IntN(3), 1 + random.IntN(50)}, Constants{0.2, 0.7, 0.3, 0.1}
			operands := make([]Operand, operandCounts[function])
			for i := range operands {
				rowStride := 2*extent.ColumnCount + random.IntN(5)
				blockStride := extent.RowCount*rowStride + random.IntN(5)
				operands[i] = Operand{newRandomValues(random, extent.BlockCount*blockStride), blockStride, rowStride}
			}
			switch function {
			case Gate, GateBackward:
				constants = GateConstants
			case Logistic:
				constants = LogisticConstants
			case PackOperands:
				constants = PackConstants
			case Adam:
				ApplyFlat(Multiply, Constants{}, operands[2].Values, operands[2].Values, operands[2].Values)
			}
			Apply(function, extent, constants, operands...)
			for _, operand := range operands {
				results = append(results, operand.Values...)
			}
			if function >= PackAdjacent {
				for _, pair := range operands[0].Values {
					first, _ := unpackPair(pair)
					results = append(results, float32(math.Float32bits(first)>>16))
				}
			}
			return results
		})
	}
}

func TestProductMatchesReference(t *testing.T) {
	compareWithReference(t, func(random *rand.Rand) []float32 {
		rows, terms := make([]Row, 1+random.IntN(20)), make([]Term, 1+random.IntN([]int{4, 40, 1000}[random.IntN(3)]))
		columnCount, hasPairs := LaneCount*(1+random.IntN(7)), random.IntN(2) == 0
		for i, position := range random.Perm(len(rows)) {
			rows[i] = Row{random.IntN(100), position * (columnCount + 3)}
		}
		for i := range terms {
			terms[i] = Term{random.IntN(100), random.IntN(100)}
		}
		operands := newRandomValues(random, 1024)
		if hasPairs {
			ApplyFlat(PackAdjacent, Constants{}, operands[:512], slices.Clone(operands))
		}
		product, result := NewProduct(rows, terms, columnCount).WithPairs(hasPairs), newRandomValues(random, len(rows)*(columnCount+3))
		product.Compute(result, newRandomValues(random, columnCount), operands, operands[256:], []float32{1, 0.2}[random.IntN(2)])
		product.Accumulate(result, operands[256:], operands)
		return result
	})
}

func TestTransposeMatchesReference(t *testing.T) {
	compareWithReference(t, func(random *rand.Rand) []float32 {
		rowCount, columnCount := 1+random.IntN(60), 8*(1+random.IntN(6))
		result := newRandomValues(random, columnCount*(rowCount+2))
		Transpose(result, newRandomValues(random, rowCount*columnCount), rowCount, columnCount, rowCount+2)
		return result
	})
}

func TestShortOperandsPanic(t *testing.T) {
	values := make([]float32, 32)
	product := NewProduct([]Row{{16, 16}}, []Term{{15, 16}}, 16)
	product.Accumulate(values, values, values)
	require.Panics(t, func() { product.Accumulate(values[1:], values, values) })
	require.Panics(t, func() { product.Accumulate(values, values[1:], values) })
	require.Panics(t, func() { product.Accumulate(values, values, values[1:]) })
	require.Panics(t, func() { ApplyFlat(Copy, Constants{}, values, values[1:]) })
	require.Panics(t, func() { ApplyFlat(PackAdjacent, Constants{}, values[16:], values[1:]) })
	require.Panics(t, func() { Transpose(values[1:], values, 2, 16, 2) })
}

func TestConvertBytesMatchesReference(t *testing.T) {
	compareWithReference(t, func(random *rand.Rand) []float32 {
		source, result := make([]uint8, random.IntN(70)), newRandomValues(random, 70)
		for i := range source {
			source[i] = uint8(random.Uint32())
		}
		ConvertBytes(result, source, 0.5, -3)
		return result
	})
}

func TestMatrixProductMatchesReference(t *testing.T) {
	compareWithReference(t, func(random *rand.Rand) []float32 {
		const stride = 2600
		product := NewMatrixProduct(MatrixShape{
			RowCount: MatrixAlignment * (1 + random.IntN(10)), TermCount: MatrixAlignment * (1 + random.IntN(10)),
			ColumnCount: LaneCount * (1 + random.IntN(4)), IsLeftTransposed: random.IntN(2) == 0,
			BatchSize: 1 + random.IntN(3), ResultStride: stride, LeftStride: random.IntN(stride), RightStride: random.IntN(stride),
		})
		result, left, right := newRandomValues(random, 3*stride), newRandomValues(random, 3*stride), newRandomValues(random, 3*stride)
		product.Compute(result, left, right)
		product.Accumulate(result, right, left)
		return result
	})
}

func TestTransformsMatchReference(t *testing.T) {
	for transform := range transformCount {
		compareWithReference(t, func(random *rand.Rand) []float32 {
			side, tileCount, channelCount := transform.GetSide(), 1+random.IntN(3), LaneCount*(1+random.IntN(3))
			offsets, stride := random.Perm(tileCount*side*side), tileCount*channelCount+random.IntN(3)
			for i := range offsets {
				offsets[i] = (offsets[i] - 3) * channelCount
			}
			tiling := NewTiling(offsets, side, channelCount)
			pixels, spectra := newRandomValues(random, len(offsets)*channelCount), newRandomValues(random, CountSpectraValues(stride))
			if transform < OutputTransform {
				tiling.ComputeSpectra(transform, spectra, stride, pixels)
				return spectra[:SpectrumLength*stride]
			}
			epilogue := Epilogue{Slope: 0.2, AddendScale: 0.7}
			if random.IntN(2) == 0 {
				epilogue.Biases, epilogue.Addends = newRandomValues(random, channelCount), newRandomValues(random, len(pixels))
			}
			tiling.ComputePixels(transform, pixels, spectra, stride, epilogue)
			return pixels
		})
	}
}

func TestBlurMatchesReference(t *testing.T) {
	compareWithReference(t, func(random *rand.Rand) []float32 {
		tapCount, channelCount := 2+random.IntN(maxBlurTapCount-1), LaneCount*(1+random.IntN(2))
		taps := newRandomValues(random, tapCount*channelCount)
		blur := Blur{1 + random.IntN(8), tapCount + random.IntN(4), channelCount, taps, random.IntN(tapCount)}
		result := newRandomValues(random, 64*channelCount)
		blur.Apply(result, newRandomValues(random, len(result)), random.IntN(2) == 0)
		return result
	})
}

func TestFilterBankMatchesReference(t *testing.T) {
	compareWithReference(t, func(random *rand.Rand) []float32 {
		const stride = 21
		image := Operand{Values: newRandomValues(random, 6*stride), RowStride: stride}
		responses := Operand{Values: newRandomValues(random, 6*stride*LaneCount), RowStride: stride * LaneCount}
		weights, pooled := newRandomValues(random, FilterSize*FilterSize*LaneCount), newRandomValues(random, 8*LaneCount)
		width := FilterTileWidth * (1 + random.IntN(4))
		ApplyFilterBank(pooled, responses, image, weights, newRandomValues(random, LaneCount), width)
		SumFilterResponses(image, responses, weights, width)
		return slices.Concat(pooled, responses.Values, image.Values)
	})
}

func TestNoiseMixMatchesReference(t *testing.T) {
	compareWithReference(t, func(random *rand.Rand) []float32 {
		const length = 600
		mix := NoiseMix{newRandomValues(random, length), newRandomValues(random, length), 1 + random.IntN(3), 4 + 4*random.IntN(3), 0.4}
		results := newRandomValues(random, 3*length)
		mix.ComputeImage(results)
		mix.ComputeGradients(results[length:], results[2*length:], newRandomValues(random, length))
		return results
	})
}

func TestApplySummedEqualsSumsPerChannel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		sums, values := newRandomValues(random, 1+random.IntN(1+random.IntN(80))), newRandomValues(random, random.IntN(900))
		expected := slices.Clone(sums)
		for i, value := range values {
			expected[i%len(sums)] += value * value
		}
		ApplySummed(AddProduct, Constants{}, sums, values, values)
		require.InDeltaSlice(t, expected, sums, 1e-2)
	}
}

func TestLogisticKeepsItsErrorBoundOverTheWholeRange(t *testing.T) {
	for logit := -40.0; logit < 40; logit += 0.003 {
		values := []float32{float32(logit)}
		ApplyFlat(Logistic, LogisticConstants, values, values)
		require.InDelta(t, 1/(1+math.Exp(-logit)), values[0], 2e-6)
	}
}
