package model

import "golang.org/x/sys/cpu"

// For each byte, setBitIndices lists the indices of its set bits. setBitRanks has 8 plus the rank of each set bit, and 0
// for a clear one. With VPERMD they replace the compress and expand instructions that AVX2 lacks.
var setBitIndices, setBitRanks [256][8]uint8

func init() {
	for pattern := range setBitIndices {
		var rank uint8
		for index := range uint8(8) {
			if pattern>>index&1 != 0 {
				setBitIndices[pattern][rank], setBitRanks[pattern][index] = index, 8+rank
				rank++
			}
		}
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI2 {
		wide := levelKernels[int32]{
			compactNonzeroAVX2, expandNonzeroAVX2, splitSignsAVX2, mergeSignsAVX2,
			shiftOutBitsAVX2, shiftInBitsAVX2, sumSquaresAVX2, addScaledAVX2,
		}
		addKernels(kernelSet{wide, divideRoundedAVX2, copyShiftedAVX2, newGapEncoder(measureGapsAVX2), decodeGapsBMI2, nil})
	}
	if cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2 {
		wide := levelKernels[int32]{
			compactNonzeroAVX512, expandNonzeroAVX512, splitSignsAVX512, mergeSignsAVX512,
			shiftOutBitsAVX512, shiftInBitsAVX512, sumSquaresAVX512, addScaledAVX512,
		}
		narrow := &narrowKernels{levelKernels[int8]{
			compactNonzeroNarrow, expandNonzeroNarrow, splitSignsNarrow, mergeSignsNarrow,
			shiftOutBitsNarrow, shiftInBitsNarrow, sumSquaresNarrow, addScaledNarrow,
		}, narrowLevelsAVX512}
		encodeGaps := newGapEncoder(measureGapsAVX512)
		addKernels(kernelSet{wide, divideRoundedAVX512, copyShiftedAVX512, encodeGaps, decodeGapsBMI2, narrow})
	}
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
func compactNonzeroAVX512(target *levelBuffer[int32], plane *bitmap, source []int32, decrement int32) int
func expandNonzeroAVX512(target []int32, plane *bitmap, source []int32, increment int32)
func splitSignsAVX512(values []int32, signs *bitmap) uint64
func mergeSignsAVX512(values []int32, signs *bitmap)
func shiftOutBitsAVX512(values []int32, plane *bitmap)
func shiftInBitsAVX512(values []int32, plane *bitmap)
func sumSquaresAVX512(values []int32) uint64
func addScaledAVX512(target, levels []int32, step int32)
func divideRoundedAVX512(target, source []int32, by divisor)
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
func divideRoundedAVX2(target, source []int32, by divisor)
func copyShiftedAVX2(target []uint64, source []byte, shift uint)
