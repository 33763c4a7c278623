package model

import (
	"encoding/binary"
	"math/bits"
)

// levelKernels holds the loops over the levels of one block. The plain function of each name is its specification, and
// every set computes the same bits. A kernel that writes a bitmap zeroes the rest of its last word.
type levelKernels[Level levelType] struct {
	compactNonzero func(target *levelBuffer[Level], plane *bitmap, source []Level, decrement Level) int
	expandNonzero  func(target []Level, plane *bitmap, source []Level, increment Level)
	splitSigns     func(values []Level, signs *bitmap) uint64
	mergeSigns     func(values []Level, signs *bitmap)
	shiftOutBits   func(values []Level, plane *bitmap)
	shiftInBits    func(values []Level, plane *bitmap)
	sumSquares     func(values []Level) uint64
	addScaled      func(target []int32, levels []Level, step int32)
}

// narrowKernels process levels as bytes, four times as many per instruction. They may overwrite the elements that follow a
// slice of bytes in its levelBuffer.
type narrowKernels struct {
	levelKernels[int8]
	// narrowLevels copies source to target, and reports whether no magnitude is above math.MaxInt8.
	narrowLevels func(target []int8, source []int32) bool
}

// kernelSet holds all kernels of one instruction set.
type kernelSet struct {
	levelKernels[int32]
	divisionKernels
	copyShifted func(target []uint64, source []byte, shift uint)
	encodeGaps  func(code *gapCode, plane []uint64)
	decodeGaps  func(code *gapCode, plane *bitmap, bitCount int) bool
	// narrow is nil in the plain set, where bytes are no faster.
	narrow *narrowKernels
}

func newPlainLevelKernels[Level levelType]() levelKernels[Level] {
	return levelKernels[Level]{
		compactNonzeroPlain[Level], expandNonzeroPlain[Level], splitSignsPlain[Level], mergeSignsPlain[Level],
		shiftOutBitsPlain[Level], shiftInBitsPlain[Level], sumSquaresPlain[Level], addScaledPlain[Level],
	}
}

var plainKernels = kernelSet{
	newPlainLevelKernels[int32](), plainDivisionKernels, copyShiftedPlain, encodeGapsPlain, decodeGapsPlain, nil,
}

// kernels is the fastest of the sets that this CPU supports.
var kernels, supportedKernels = plainKernels, []kernelSet{plainKernels}

// maxSquareSum is the value at which sumSquares saturates. It is above the square of every norm bound.
const maxSquareSum = 1 << 60

// compactNonzeroPlain marks the nonzero values of source in plane, copies them, less decrement, to the start of target,
// and returns their count. source may be a prefix of target.
func compactNonzeroPlain[Level levelType](target *levelBuffer[Level], plane *bitmap, source []Level, decrement Level) int {
	count := 0
	for i := 0; i < len(source); i += 64 {
		var word uint64
		for j, value := range source[i:min(i+64, len(source))] {
			isNonzero := uint32(value|-value) >> 31
			word |= uint64(isNonzero) << (j & 63)
			target[count] = value - decrement
			count += int(isNonzero)
		}
		plane[i/64] = word
	}
	return count
}

// expandNonzeroPlain inverts compactNonzeroPlain. source has one value per set bit of plane and does not overlap target.
// It is a prefix of a levelBuffer.
func expandNonzeroPlain[Level levelType](target []Level, plane *bitmap, source []Level, increment Level) {
	clear(target)
	count := 0
	for i, word := range plane[:countWords(len(target))] {
		for ; word != 0; word &= word - 1 {
			target[i*64+bits.TrailingZeros64(word)] = source[count] + increment
			count++
		}
	}
}

// splitSignsPlain marks the negative values in signs, replaces each value with its magnitude less 1, and returns their sum.
func splitSignsPlain[Level levelType](values []Level, signs *bitmap) (sum uint64) {
	clear(signs[:countWords(len(values))])
	for i, value := range values {
		sign := Level(int32(value) >> 31)
		signs[i/64] |= uint64(sign&1) << (i & 63)
		values[i] = (value ^ sign) - sign - 1
		sum += uint64(values[i])
	}
	return sum
}

// mergeSignsPlain inverts splitSignsPlain.
func mergeSignsPlain[Level levelType](values []Level, signs *bitmap) {
	for i, value := range values {
		sign := -Level(signs[i/64] >> (i & 63) & 1)
		values[i] = ((value + 1) ^ sign) - sign
	}
}

// shiftOutBitsPlain moves the lowest bit of each value to plane.
func shiftOutBitsPlain[Level levelType](values []Level, plane *bitmap) {
	clear(plane[:countWords(len(values))])
	for i, value := range values {
		plane[i/64] |= uint64(value&1) << (i & 63)
		values[i] = value >> 1
	}
}

// shiftInBitsPlain inverts shiftOutBitsPlain.
func shiftInBitsPlain[Level levelType](values []Level, plane *bitmap) {
	for i, value := range values {
		values[i] = value<<1 | Level(plane[i/64]>>(i&63)&1)
	}
}

// sumSquaresPlain returns the sum of the squares of values, or maxSquareSum if that is less.
func sumSquaresPlain[Level levelType](values []Level) (sum uint64) {
	for _, value := range values {
		sum = min(sum+uint64(int64(value)*int64(value)), maxSquareSum)
	}
	return sum
}

// addScaledPlain adds levels * step to target and saturates at maxMagnitude.
func addScaledPlain[Level levelType](target []int32, levels []Level, step int32) {
	for i, level := range levels[:len(target)] {
		target[i] = max(-maxMagnitude, min(target[i]+int32(level)*step, maxMagnitude))
	}
}

// copyShiftedPlain fills target with the bits of source from bit shift, which is below 8. source has one more byte
// than target.
func copyShiftedPlain(target []uint64, source []byte, shift uint) {
	for i := range target {
		word := source[8*i:][:9]
		target[i] = binary.LittleEndian.Uint64(word)>>(shift&7) | uint64(word[8])<<1<<(63-shift&7)
	}
}
