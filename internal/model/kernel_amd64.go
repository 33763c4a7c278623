package model

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2 {
		kernels = kernelSet{
			compactNonzeroAVX512, expandNonzeroAVX512, splitSignsAVX512, mergeSignsAVX512, shiftOutBitsAVX512, shiftInBitsAVX512,
			sumSquaresAVX512, addScaledAVX512, divideRoundedAVX512, copyShiftedAVX512, encodeGapsAVX512, decodeGapsBMI2,
		}
	}
}

// slotBases has, for each Rice parameter r, bit 0 of each run of 1 << r bits.
var slotBases = [...]uint64{1: 0x5555555555555555, 2: 0x1111111111111111, 3: 0x0101010101010101}

func decodeGapsBMI2(code *gapCode, plane *bitmap, bitCount int) bool {
	if code.riceBits >= len(slotBases) {
		return decodeGapsPlain(code, plane, bitCount) // Fewer than 6% of the bits are set.
	}
	return decodeDenseGapsBMI2(code, plane, bitCount, slotBases[code.riceBits])
}

func encodeGapsAVX512(code *gapCode, plane []uint64) {
	gapCount := measureGapsAVX512(&code.gaps, plane)
	paddingCount := -gapCount & 3
	clear(code.gaps[gapCount : gapCount+paddingCount])
	if !packGapsBMI2(code, &code.gaps, gapCount) {
		encodeGapsPlain(code, plane)
		return
	}
	code.unaryCount -= paddingCount
	code.unary[code.unaryCount/64] &= 1<<(code.unaryCount%64) - 1
}

func decodeDenseGapsBMI2(code *gapCode, plane *bitmap, bitCount int, slotBases uint64) bool
func measureGapsAVX512(gaps *gapBuffer, plane []uint64) int
func packGapsBMI2(code *gapCode, gaps *gapBuffer, gapCount int) bool
func compactNonzeroAVX512(target *levelBuffer, plane *bitmap, source []int32, decrement int32) int
func expandNonzeroAVX512(target []int32, plane *bitmap, source []int32, increment int32)
func splitSignsAVX512(values []int32, signs *bitmap) uint64
func mergeSignsAVX512(values []int32, signs *bitmap)
func shiftOutBitsAVX512(values []int32, plane *bitmap)
func shiftInBitsAVX512(values []int32, plane *bitmap)
func sumSquaresAVX512(values []int32) uint64
func addScaledAVX512(target, levels []int32, step int32)
func divideRoundedAVX512(target, source []int32, by divisor)
func copyShiftedAVX512(target []uint64, source []byte, shift uint)
