package model

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// kernelTrace is every output of a kernel set on one input.
type kernelTrace struct {
	vectors [][]int32
	bitmaps [][]uint64
	sums    []uint64
}

func traceKernels(set kernelSet, source []int32, by divisor) (trace kernelTrace) {
	var buffer levelBuffer[int32]
	var plane, signs, lowBits bitmap
	for i := range plane {
		plane[i], signs[i], lowBits[i] = 1<<64-1, 1<<64-1, 1<<64-1
	}
	addVector := func(vector []int32) { trace.vectors = append(trace.vectors, slices.Clone(vector)) }
	values := buffer[:set.compactNonzero(&buffer, &plane, buffer[:copy(buffer[:], source)], 0)]
	trace.sums = []uint64{set.sumSquares(values), set.splitSigns(values, &signs)}
	set.shiftOutBits(values, &lowBits)
	addVector(values)
	trace.bitmaps = [][]uint64{plane[:countWords(len(source))], signs[:countWords(len(values))], lowBits[:countWords(len(values))]}
	data, copied := make([]byte, len(source)/8+1), make([]uint64, len(source)/64+1)
	for i := range len(source) / 8 {
		data[i] = byte(source[i])
	}
	set.copyShifted(copied[:len(source)/64], data, uint(by.value%8))
	trace.bitmaps = append(trace.bitmaps, copied)
	set.shiftInBits(values, &lowBits)
	set.mergeSigns(values, &signs)

	// The last element detects a write past the end.
	guarded := slices.Repeat([]int32{77}, len(source)+1)
	target := guarded[:len(source)]
	set.expandNonzero(target, &plane, values, 1)
	addVector(guarded)
	set.divideRounded(target, source, by)
	addVector(guarded)
	nearest := roundToNearest.newDivisor(int32(by.value))
	levelSquareSum, product := set.fitLevels(target, source, nearest)
	trace.sums = append(trace.sums, levelSquareSum, product)
	addVector(guarded)
	set.divideErrors(target, source, nearest, int32(by.value-by.value/4), by)
	addVector(guarded)
	set.addScaled(target, source, 1)
	addVector(guarded)
	return trace
}

func TestSupportedKernelsMatchThePlainOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source := make([]int32, rapid.OneOf(rapid.IntRange(0, 200), rapid.IntRange(blockSize-20, blockSize)).Draw(t, "size"))
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		magnitudeBits := rapid.IntRange(0, maxMagnitudeBits).Draw(t, "magnitudeBits")
		for i := range source {
			source[i] = int32(random.Int64N(2<<magnitudeBits-1)-(1<<magnitudeBits-1)) * random.Int32N(2)
		}
		by := drawDivisor(t)
		for _, set := range supportedKernels {
			require.Equal(t, traceKernels(plainKernels, source, by), traceKernels(set, source, by))
		}
	})
}

func TestGapKernelsMatchThePlainOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bitCount := rapid.OneOf(rapid.IntRange(3, 300), rapid.IntRange(blockSize-70, blockSize)).Draw(t, "bitCount")
		rareCount := rapid.IntRange(1, bitCount*3/8).Draw(t, "rareCount")
		// A short span gives dense words and one long gap.
		span := rapid.SampledFrom([]int{rareCount, min(2*rareCount, bitCount), bitCount, bitCount}).Draw(t, "span")
		start := rapid.SampledFrom([]int{0, bitCount - span}).Draw(t, "start")
		var plane bitmap
		for _, index := range rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)).Perm(span)[:rareCount] {
			plane[(start+index)/64] |= 1 << ((start + index) % 64)
		}
		set := supportedKernels[rapid.IntRange(0, len(supportedKernels)-1).Draw(t, "kernel set")]
		expected := &gapCode{riceBits: findRiceBits(bitCount, rareCount)}
		actual := &gapCode{riceBits: expected.riceBits}
		actual.lowBits.invertBits(blockSize)
		actual.unary.invertBits(blockSize)
		encodeGapsPlain(expected, plane[:countWords(bitCount)])
		set.encodeGaps(actual, plane[:countWords(bitCount)])
		require.Equal(t, expected.unary[:countWords(expected.unaryCount)], actual.unary[:countWords(actual.unaryCount)])
		require.Equal(t, expected.unaryCount, actual.unaryCount)
		lowWordCount := countWords(rareCount * expected.riceBits)
		require.Equal(t, expected.lowBits[:lowWordCount], actual.lowBits[:lowWordCount])

		for _, limit := range []int{bitCount, start + span - 1} {
			var plainDecoded, decoded bitmap
			isValid := decodeGapsPlain(expected, &plainDecoded, limit)
			require.Equal(t, limit == blockSize || plane[limit/64]>>(limit%64) == 0, isValid)
			require.Equal(t, isValid, set.decodeGaps(actual, &decoded, limit))
			require.True(t, !isValid || plainDecoded == plane && decoded == plane)
		}
	})
}

func drawDivisor(t *rapid.T) divisor {
	mode := rounding{
		rapid.Uint32Range(1, 6).Draw(t, "count"), rapid.Uint32().Draw(t, "firstDither"), rapid.Uint32().Draw(t, "ditherIncrement"),
	}
	return mode.newDivisor(decodeStep(rapid.IntRange(1, maxStepCode).Draw(t, "stepCode")))
}

func TestDivisionByMultiplicationIsExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxSum = 6 * MaxDeltaNorm
		const valueCount = 17 // One vector and a tail.
		by := drawDivisor(t)
		by.ditherIncrement = 0
		value := int64(by.value)
		addend := int64(by.firstDither) * value >> 32
		boundary := rapid.Int64Range(0, maxSum/value).Draw(t, "multiple")*value - addend
		for _, magnitude := range []int64{max(0, boundary-1), max(0, boundary), maxSum} {
			for _, set := range supportedKernels {
				levels := make([]int32, valueCount)
				set.divideRounded(levels, slices.Repeat([]int32{int32(-magnitude)}, valueCount), by)
				require.Equal(t, slices.Repeat([]int32{int32(-(magnitude + addend) / value)}, valueCount), levels)
			}
		}
	})
}
