package model

import (
	"math"

	"golang.org/x/sys/cpu"
)

// These tables replace the compress and expand instructions that AVX2 lacks. For each byte, setBitIndices lists the indices
// of its set bits. For VPERMD, setBitRanks has 8 plus the rank of each set bit, and 0 for a clear one. For VPSHUFB,
// expansionShuffles has the rank, and 0x80 for a clear bit. The last row exists because VPSHUFB loads 16 bytes.
var setBitIndices, setBitRanks, expansionShuffles [256 + 1][8]uint8

func init() {
	for pattern := range 256 {
		var rank uint8
		for index := range uint8(8) {
			if expansionShuffles[pattern][index] = 0x80; pattern>>index&1 != 0 {
				setBitIndices[pattern][rank], setBitRanks[pattern][index], expansionShuffles[pattern][index] = index, 8+rank, rank
				rank++
			}
		}
	}
	if !cpu.X86.HasAVX2 || !cpu.X86.HasBMI2 {
		return
	}
	wide := levelKernels[int32]{
		compactNonzeroAVX2, expandNonzeroAVX2, splitSignsAVX2, mergeSignsAVX2,
		shiftOutBitsAVX2, shiftInBitsAVX2, sumSquaresAVX2, addScaledAVX2,
	}
	narrow := &narrowKernels{levelKernels[int8]{
		compactNonzeroNarrowAVX2, expandNonzeroNarrowAVX2, splitSignsNarrowAVX2, mergeSignsNarrowAVX2,
		shiftOutBitsNarrowAVX2, shiftInBitsNarrowAVX2, sumSquaresNarrowAVX2, addScaledNarrowAVX2,
	}, narrowLevelsAVX2}
	division := addPlainTails(divisionKernels{divideRoundedAVX2, fitLevelsAVX2, divideErrorsAVX2})
	addKernels(kernelSet{wide, division, copyShiftedAVX2, newGapEncoder(measureGapsAVX2), decodeGapsBMI2, narrow})
	if !cpu.X86.HasAVX512BW || !cpu.X86.HasAVX512VL || !cpu.X86.HasAVX512VBMI2 {
		return
	}
	// Only checkpoints and heads have blocks that need the other wide kernels.
	wide.sumSquares, wide.addScaled = sumSquaresAVX512, addScaledAVX512
	narrow = &narrowKernels{levelKernels[int8]{
		compactNonzeroNarrow, expandNonzeroNarrow, splitSignsNarrow, mergeSignsNarrow,
		shiftOutBitsNarrow, shiftInBitsNarrow, sumSquaresNarrow, addScaledNarrow,
	}, narrowLevelsAVX512}
	division = addPlainTails(divisionKernels{divideRoundedAVX512, fitLevelsAVX512, divideErrorsAVX512})
	addKernels(kernelSet{wide, division, copyShiftedAVX512, newGapEncoder(measureGapsAVX512), decodeGapsBMI2, narrow})
}

// addPlainTails completes kernels that take only a positive multiple of 16 values.
func addPlainTails(vector divisionKernels) divisionKernels {
	skipDithers := func(by divisor, count int) divisor {
		by.firstDither += uint32(count) * by.ditherIncrement
		return by
	}
	return divisionKernels{
		divideRounded: func(levels, values []int32, by divisor) {
			count := len(levels) &^ 15
			if count > 0 {
				vector.divideRounded(levels[:count], values[:count], by)
			}
			divideRoundedPlain(levels[count:], values[count:], skipDithers(by, count))
		},
		fitLevels: func(levels, values []int32, nearest divisor) (levelSquareSum, product uint64) {
			count := len(levels) &^ 15
			if count > 0 {
				levelSquareSum, product = vector.fitLevels(levels[:count], values[:count], nearest)
			}
			tailSquareSum, tailProduct := fitLevelsPlain(levels[count:], values[count:], nearest)
			return levelSquareSum + tailSquareSum, product + tailProduct
		},
		divideErrors: func(levels, values []int32, nearest divisor, decodingStep int32, by divisor) {
			count := len(levels) &^ 15
			if count > 0 {
				vector.divideErrors(levels[:count], values[:count], nearest, decodingStep, by)
			}
			divideErrorsPlain(levels[count:], values[count:], nearest, decodingStep, skipDithers(by, count))
		},
	}
}

func addScaledNarrowAVX2(target []int32, levels []int8, step int32) {
	count := len(target) &^ 63
	addScaledVectorsAVX2(target, levels, step)
	addScaledPlain(target[count:], levels[count:], step)
}

func narrowLevelsAVX2(target []int8, source []int32) bool {
	for i := len(target) &^ 63; i < len(target); i++ {
		if target[i] = int8(source[i]); source[i] < -math.MaxInt8 || source[i] > math.MaxInt8 {
			return false
		}
	}
	return narrowVectorsAVX2(target, source)
}

func addKernels(faster kernelSet) {
	kernels, supportedKernels = faster, append(supportedKernels, faster)
}

// slotBases has, for each Rice parameter r, bit 0 of each run of 1 << r bits.
var slotBases = [...]uint64{1: 0x5555555555555555, 2: 0x1111111111111111, 3: 0x0101010101010101}

func decodeGapsBMI2(code *gapCode, plane *bitmap, bitCount int) bool {
	if code.riceBits >= len(slotBases) {
		return decodeGapsPlain(code, plane, bitCount) // Fewer than 6% of the bits are set.
	}
	return decodeDenseGapsBMI2(code, plane, bitCount, slotBases[code.riceBits])
}

func newGapEncoder(measureGaps func(gaps *gapBuffer, plane []uint64) int) func(*gapCode, []uint64) {
	return func(code *gapCode, plane []uint64) {
		gapCount := measureGaps(&code.gaps, plane)
		paddingCount := -gapCount & 3
		clear(code.gaps[gapCount : gapCount+paddingCount])
		if !packGapsBMI2(code, &code.gaps, gapCount) {
			encodeGapsPlain(code, plane)
			return
		}
		code.unaryCount -= paddingCount
		code.unary[code.unaryCount/64] &= 1<<(code.unaryCount%64) - 1
	}
}

func decodeDenseGapsBMI2(code *gapCode, plane *bitmap, bitCount int, slotBases uint64) bool
func measureGapsAVX512(gaps *gapBuffer, plane []uint64) int
func packGapsBMI2(code *gapCode, gaps *gapBuffer, gapCount int) bool
func sumSquaresAVX512(values []int32) uint64
func addScaledAVX512(target, levels []int32, step int32)
func divideRoundedAVX512(levels, values []int32, by divisor)
func fitLevelsAVX512(levels, values []int32, nearest divisor) (levelSquareSum, product uint64)
func divideErrorsAVX512(levels, values []int32, nearest divisor, decodingStep int32, by divisor)
func copyShiftedAVX512(target []uint64, source []byte, shift uint)
func narrowLevelsAVX512(target []int8, source []int32) bool

func compactNonzeroNarrow(target *levelBuffer[int8], plane *bitmap, source []int8, decrement int8) int
func expandNonzeroNarrow(target []int8, plane *bitmap, source []int8, increment int8)
func splitSignsNarrow(values []int8, signs *bitmap) uint64
func mergeSignsNarrow(values []int8, signs *bitmap)
func shiftOutBitsNarrow(values []int8, plane *bitmap)
func shiftInBitsNarrow(values []int8, plane *bitmap)
func sumSquaresNarrow(values []int8) uint64
func addScaledNarrow(target []int32, levels []int8, step int32)

func measureGapsAVX2(gaps *gapBuffer, plane []uint64) int
func compactNonzeroAVX2(target *levelBuffer[int32], plane *bitmap, source []int32, decrement int32) int
func expandNonzeroAVX2(target []int32, plane *bitmap, source []int32, increment int32)
func splitSignsAVX2(values []int32, signs *bitmap) uint64
func mergeSignsAVX2(values []int32, signs *bitmap)
func shiftOutBitsAVX2(values []int32, plane *bitmap)
func shiftInBitsAVX2(values []int32, plane *bitmap)
func sumSquaresAVX2(values []int32) uint64
func addScaledAVX2(target, levels []int32, step int32)
func divideRoundedAVX2(levels, values []int32, by divisor)
func fitLevelsAVX2(levels, values []int32, nearest divisor) (levelSquareSum, product uint64)
func divideErrorsAVX2(levels, values []int32, nearest divisor, decodingStep int32, by divisor)
func copyShiftedAVX2(target []uint64, source []byte, shift uint)

func compactNonzeroNarrowAVX2(target *levelBuffer[int8], plane *bitmap, source []int8, decrement int8) int
func expandNonzeroNarrowAVX2(target []int8, plane *bitmap, source []int8, increment int8)
func splitSignsNarrowAVX2(values []int8, signs *bitmap) uint64
func mergeSignsNarrowAVX2(values []int8, signs *bitmap)
func shiftOutBitsNarrowAVX2(values []int8, plane *bitmap)
func shiftInBitsNarrowAVX2(values []int8, plane *bitmap)
func sumSquaresNarrowAVX2(values []int8) uint64
func addScaledVectorsAVX2(target []int32, levels []int8, step int32)
func narrowVectorsAVX2(target []int8, source []int32) bool
