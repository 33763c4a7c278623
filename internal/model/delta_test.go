package model

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func encodeValues(t require.TestingT, layout *Layout, phase uint32, values []float32, budgetBytes int) []byte {
	payload, err := layout.EncodeDelta(phase, make([]float32, len(values)), values, budgetBytes)
	require.NoError(t, err)
	require.Less(t, len(payload), budgetBytes)
	require.Nil(t, layout.ValidateDelta(phase, payload))
	return payload
}

func decodeValues(t require.TestingT, layout *Layout, phase uint32, payload []byte) []int32 {
	vector := make([]int32, layout.phases[phase].vectorSize)
	_, refusal := layout.phases[phase].addPayloads(vector, updatePayload, payload)
	require.Nil(t, refusal)
	return vector
}

func TestExactEncodingRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.OneOf(rapid.IntRange(1, 600), rapid.IntRange(blockSize-70, blockSize+70)).Draw(t, "size")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		density, magnitudeBits := rapid.Float64Range(0, 1.2).Draw(t, "density"),
			rapid.IntRange(0, maxMagnitudeBits).Draw(t, "magnitudeBits")
		vector := make([]int32, size)
		for i := range vector {
			if random.Float64() < density {
				vector[i] = (1 + random.Int32N(1<<magnitudeBits)) * (1 - 2*random.Int32N(2))
			}
		}
		for _, outlier := range rapid.SliceOfN(rapid.Int32Range(-maxMagnitude, maxMagnitude), 0, 3).Draw(t, "outliers") {
			vector[random.IntN(size)] = outlier
		}
		set := newFlatLayout(t, size, 1).shared
		decoded, err := set.decodeExact(set.encodeExact(vector))
		require.NoError(t, err)
		require.True(t, slices.Equal(vector, decoded))
	})
}

func TestSizeIsCloseToTheEntropy(t *testing.T) {
	const size = 40_000
	for _, stepPermille := range []uint32{10, 100, 500, 1000, 2000, 3000, 4000, 5000} {
		layout := newFlatLayout(t, size, stepPermille)
		payload := encodeValues(t, layout, 0, generateNormalValues(size, 0.01, 1), apiv1.MaxBudgetBytes)
		entropyBits := measureEntropyBits(decodeValues(t, layout, 0, payload))
		t.Logf("step %.2f RMS: %.4f bits per weight, entropy %.4f",
			float64(stepPermille)/1000, 8*float64(len(payload))/size, entropyBits/size)
		require.Less(t, 8*float64(len(payload)), 1.05*entropyBits)
	}
}

func measureEntropyBits(values []int32) (entropyBits float64) {
	counts := map[int32]float64{}
	for _, value := range values {
		counts[value]++
	}
	for _, count := range counts {
		entropyBits -= count * math.Log2(count/float64(len(values)))
	}
	return entropyBits
}

func TestBuiltInSizesStaySmall(t *testing.T) {
	layout := newZeroLayout(t, newTestManifest())
	trunk := encodeValues(t, layout, 0, generateNormalValues(2480, 0.01, 1), apiv1.MaxBudgetBytes)
	head := encodeValues(t, layout, 2, generateNormalValues(256, 0.01, 1), apiv1.MaxBudgetBytes)
	t.Logf("trunk: %d bytes, head: %d bytes", len(trunk), len(head))
	require.Less(t, len(trunk), 420)
	require.Less(t, len(head), 190)
}

func TestEncoderUsesMostOfATightBudget(t *testing.T) {
	const size = 100_000
	layout, values := newFlatLayout(t, size, 100), generateNormalValues(size, 0.01, 1)
	for _, budgetBytes := range []int{size * 3 / 80, size / 8, size / 2} {
		require.Greater(t, len(encodeValues(t, layout, 0, values, budgetBytes)), budgetBytes*3/4)
	}
	_, err := layout.EncodeDelta(0, values, values, 1000)
	require.ErrorContains(t, err, "needs a budget of at least 1569 bytes")
}

func TestDecodedDeltaIsWithinHalfAStep(t *testing.T) {
	layout, values := newFlatLayout(t, 5000, 100), generateNormalValues(5000, 0.01, 1)
	for i, value := range layout.shared.convertToFloat(decodeValues(t, layout, 0,
		encodeValues(t, layout, 0, values, apiv1.MaxBudgetBytes))) {
		require.InDelta(t, values[i], value, 0.01*0.1/2*1.06)
	}
}

func TestDivergedDeltaIsClippedAlongItsDirection(t *testing.T) {
	layout, values := newFlatLayout(t, 1000, 2000), generateNormalValues(1000, 1e30, 1)
	var squareSum float64
	for i, value := range decodeValues(t, layout, 0, encodeValues(t, layout, 0, values, apiv1.MaxBudgetBytes)) {
		require.GreaterOrEqual(t, float64(value)*float64(values[i]), 0.0)
		squareSum += float64(value) * float64(value)
	}
	require.InDelta(t, 0.87, math.Sqrt(squareSum)/MaxDeltaNorm, 0.04, "a step of 2 RMS carries 75% of the squared norm")
}

func TestEncoderRejectsInvalidWeights(t *testing.T) {
	layout, base := newZeroLayout(t, newTestManifest()), make([]float32, 2480)
	encodeChange := func(phase uint32, value float64) error {
		trained := slices.Clone(base)
		trained[150] = float32(value)
		_, err := layout.EncodeDelta(phase, base, trained, apiv1.MaxBudgetBytes)
		return err
	}
	require.ErrorContains(t, encodeChange(0, math.NaN()), `"first.bias" is not finite at index 6`)
	require.ErrorContains(t, encodeChange(0, math.Inf(1)), "training has diverged")
	require.ErrorContains(t, encodeChange(1, 1e-9), "phase 1 does not train it")
	require.ErrorContains(t, encodeChange(2, 1), "a vector of 256 weights, but base has 2480")
	require.ErrorContains(t, encodeChange(3, 1), "has no phase 3")
}

// buildPayload returns a payload of a layout from newFlatLayout. fields are pairs of a value and its width in bits.
func buildPayload(layout *Layout, stepCode int, fields ...uint64) []byte {
	writer := bitWriter{data: layout.shared.appendHeader(nil, []int{stepCode})}
	for field := range slices.Chunk(fields, 2) {
		writer.writeBits(field[0], int(field[1]))
	}
	writer.writePadding()
	return writer.data
}

func TestMalformedDeltaGetsASpecificRefusal(t *testing.T) {
	layout, single := newFlatLayout(t, 100, 1000), newFlatLayout(t, 1, 1000)
	valid := encodeValues(t, layout, 0, generateNormalValues(100, 0.01, 1), apiv1.MaxBudgetBytes)
	for expected, payload := range map[string][]byte{
		"truncated after 0 bytes":               nil,
		"format version 2":                      append([]byte{2}, valid[1:]...),
		"shape tag 101, expected 100":           encodeValues(t, newFlatLayout(t, 101, 1000), 0, make([]float32, 101), 100),
		"is truncated after":                    valid[:len(valid)-1],
		"399000 trailing bytes":                 append(slices.Clone(valid), make([]byte, 399_000)...),
		"step code 385":                         buildPayload(layout, 385),
		"padding of the header":                 {1, 100, 0, 2},
		"padding of a block":                    buildPayload(layout, 1, 0, 7, 1, 1),
		"plane of 100 bits declares 127":        buildPayload(layout, 1, 127, 7),
		"declares 50 set bits and has 0":        buildPayload(layout, 1, 50, 7, 0, 50, 0, 50),
		"gaps of a plane exceed":                append(buildPayload(layout, 1, 1, 7), make([]byte, 399_000)...),
		"31 low bits overflows":                 buildPayload(layout, 1, 100, 7, 31, 5, 0, 7),
		"index 0: the payload is truncated aft": buildPayload(layout, 1, 100, 7, 30, 5, 0, 7),
	} {
		refusal := layout.ValidateDelta(0, payload)
		require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, refusal.GetCode(), expected)
		require.Contains(t, refusal.GetMessage(), expected)
	}
	endlessGamma := append(buildPayload(single, 1, 1, 1, 0, 5, 0xfff, 12), make([]byte, 100)...)
	require.Contains(t, single.ValidateDelta(0, endlessGamma).GetMessage(), "overflows the largest level")
}

func TestNormBoundIsExactAndCannotOverflow(t *testing.T) {
	layout := newFlatLayout(t, 3*blockSize, 1000)
	validateLevels := func(stepCode int, levels ...int32) apiv1.RefusalCode {
		vector := make([]int32, 3*blockSize)
		copy(vector[len(vector)-len(levels):], levels)
		payload := layout.shared.encodeExact(vector)
		copy(payload, layout.shared.appendHeader(nil, []int{stepCode}))
		return layout.ValidateDelta(0, payload).GetCode()
	}
	const exceeded = apiv1.RefusalCode_REFUSAL_CODE_NORM_EXCEEDED
	require.Zero(t, validateLevels(1, MaxDeltaNorm))
	require.Zero(t, validateLevels(4, -MaxDeltaNorm/4))
	require.Equal(t, exceeded, validateLevels(1, MaxDeltaNorm, 1))
	require.Equal(t, exceeded, validateLevels(maxStepCode, 1, 1))
	require.Equal(t, exceeded, validateLevels(maxStepCode, maxMagnitude))
	require.Equal(t, exceeded, validateLevels(1, slices.Repeat([]int32{maxMagnitude}, blockSize)...),
		"the squares sum to 0 modulo 2^64")
	require.Equal(t, exceeded, validateLevels(1, slices.Repeat([]int32{MaxDeltaNorm / 128}, 2*blockSize+1)...),
		"each block alone is within the bound")
}

func TestAverageIsUnbiasedAndIndependentOfOrder(t *testing.T) {
	const size = 40_000
	for _, stepPermille := range []uint32{2000, 4200} {
		layout := newFlatLayout(t, size, stepPermille)
		var payloads [][]byte
		means := make([]float64, size)
		for seed := range uint64(4) {
			payloads = append(payloads,
				encodeValues(t, layout, 0, generateNormalValues(size, 0.01*(1+float64(seed)/10), seed), apiv1.MaxBudgetBytes))
			for i, value := range decodeValues(t, layout, 0, payloads[seed]) {
				means[i] += float64(value) / 4
			}
		}
		// The second budget is the size of one delta.
		for _, budgetBytes := range []int{apiv1.MaxBudgetBytes, len(payloads[0])} {
			update, err := layout.AverageDeltas(0, payloads, budgetBytes)
			require.NoError(t, err)
			var product, squareSum, errorSquareSum float64
			for i, value := range decodeValues(t, layout, 0, update) {
				product += float64(value) * means[i]
				squareSum += means[i] * means[i]
				errorSquareSum += (float64(value) - means[i]) * (float64(value) - means[i])
			}
			if budgetBytes == apiv1.MaxBudgetBytes {
				require.InDelta(t, 1, product/squareSum, 0.01)
				require.Less(t, errorSquareSum/squareSum, 0.06)
			} else {
				require.InDelta(t, 1, product/squareSum, 0.08)
			}

			slices.Reverse(payloads)
			reversed, err := layout.AverageDeltas(0, payloads, budgetBytes)
			require.NoError(t, err)
			require.True(t, bytes.Equal(update, reversed))
		}
	}
}

func TestAverageOfZeroOrOppositeDeltasIsZero(t *testing.T) {
	layout := newFlatLayout(t, 2, 100)
	for _, value := range []float32{0, 100} {
		update, err := layout.AverageDeltas(0,
			[][]byte{encodeValues(t, layout, 0, []float32{value, 0}, 20), encodeValues(t, layout, 0, []float32{-value, 0}, 20)}, 7)
		require.NoError(t, err)
		require.Equal(t, []int32{0, 0}, decodeValues(t, layout, 0, update))
	}
	_, err := layout.AverageDeltas(0, nil, 100)
	require.ErrorContains(t, err, "cannot average 0 deltas")
}

func FuzzValidateDelta(f *testing.F) {
	const size = blockSize + 100
	layout := newFlatLayout(f, size, 300)
	for _, budgetBytes := range []int{140, 400, 1500, 5000} {
		f.Add(encodeValues(f, layout, 0, generateNormalValues(size, 0.01, 1), budgetBytes))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if layout.ValidateDelta(0, payload) != nil {
			return
		}
		update, err := layout.AverageDeltas(0, slices.Repeat([][]byte{payload}, apiv1.MaxCohortSize), 300)
		require.NoError(t, err)
		require.Less(t, len(update), 300)
		decodeValues(t, layout, 0, update)
		update, _, err = layout.NewAverager(300).AverageRound(slices.Repeat([][]byte{payload}, apiv1.MaxCohortSize))
		require.NoError(t, err)
		decodeValues(t, layout, 0, update)
	})
}

func TestCoarseStepDoesNotDiscardADeltaOfEqualMagnitudes(t *testing.T) {
	for _, size := range []int{1, 1000} {
		for _, stepPermille := range []uint32{2000, 4000, maxStepPermille} {
			layout := newFlatLayout(t, size, stepPermille)
			payload := encodeValues(t, layout, 0, slices.Repeat([]float32{0.01}, size), apiv1.MaxBudgetBytes)
			require.Positive(t, slices.Min(decodeValues(t, layout, 0, payload)), "size %d, step %d", size, stepPermille)
		}
	}
}

func measureGain(t *testing.T, layout *Layout, phase uint32, values []float32, budgetBytes int) float64 {
	var product, squareSum float64
	decoded := decodeValues(t, layout, phase, encodeValues(t, layout, phase, values, budgetBytes))
	for i, value := range layout.phases[phase].convertToFloat(decoded) {
		product += float64(value) * float64(values[i])
		squareSum += float64(values[i]) * float64(values[i])
	}
	return product / squareSum
}

func TestDeltaIsNeverInflated(t *testing.T) {
	const size = 100_000
	values := generateNormalValues(size, 0.01, 1)
	for _, stepPermille := range []uint32{100, 2000, 3000, 4000, 5000, maxStepPermille} {
		gain := measureGain(t, newFlatLayout(t, size, stepPermille), 0, values, apiv1.MaxBudgetBytes)
		require.True(t, gain > 1.0/17 && gain < 1.01, "step %d has gain %v", stepPermille, gain)
	}
	require.Less(t, measureGain(t, newFlatLayout(t, size, 100), 0, values, size/60), 1.0, "the budget raises the step")
}

// With the fitted step, the decoded delta is the projection of the values on its levels, so the values have a gain of 1 along it.
// What the projection omits is the residual, which TestErrorOfTheCommittedSumStaysBounded follows.
func TestDecodedDeltaIsAProjectionOfTheValues(t *testing.T) {
	const size = 100_000
	values := generateNormalValues(size, 0.01, 1)
	requireProjection := func(stepPermille uint32, budgetBytes int) {
		layout := newFlatLayout(t, size, stepPermille)
		var product, squareSum float64
		for i, value := range layout.phases[0].convertToFloat(decodeValues(t, layout, 0, encodeValues(t, layout, 0, values, budgetBytes))) {
			product += float64(value) * float64(values[i])
			squareSum += float64(value) * float64(value)
		}
		require.InDelta(t, 1, product/squareSum, 0.04, "step %d, budget %d", stepPermille, budgetBytes)
	}
	for _, stepPermille := range []uint32{100, 2000, 3000, 4000, 5000, maxStepPermille} {
		requireProjection(stepPermille, apiv1.MaxBudgetBytes)
	}
	requireProjection(100, size/60)
}
