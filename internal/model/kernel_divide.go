package model

import "math/bits"

// divisionKernels round values to levels. A nearest divisor comes from roundToNearest.
type divisionKernels struct {
	divideRounded func(levels, values []int32, by divisor)
	fitLevels     func(levels, values []int32, nearest divisor) (levelSquareSum, product uint64)
	divideErrors  func(levels, values []int32, nearest divisor, decodingStep int32, by divisor)
}

var plainDivisionKernels = divisionKernels{divideRoundedPlain, fitLevelsPlain, divideErrorsPlain}

// rounding says how values are rounded to levels. The value at index i of a block is divided by count * step, and its
// magnitude is rounded down after adding the fraction (firstDither + i * ditherIncrement) mod 2^32 / 2^32.
type rounding struct {
	count, firstDither, ditherIncrement uint32
}

var roundToNearest = rounding{count: 1, firstDither: 1 << 31}

// divisor divides by multiplication, exactly for every numerator below 2^31.
type divisor struct {
	value, multiplier, shift, firstDither, ditherIncrement uint32
}

func (r rounding) newDivisor(step int32) divisor {
	value := r.count * uint32(step)
	shift := 31 + uint32(bits.Len32(value-1))
	return divisor{value, uint32((1<<shift + uint64(value) - 1) / uint64(value)), shift, r.firstDither, r.ditherIncrement}
}

// divideRoundedPlain sets target to the levels of source. Each magnitude plus the divisor must be at most 2^31.
func divideRoundedPlain(target, source []int32, by divisor) {
	dither := by.firstDither
	for i, value := range source[:len(target)] {
		sign := value >> 31
		numerator := uint64((value^sign)-sign) + uint64(dither)*uint64(by.value)>>32
		target[i] = (int32(numerator*uint64(by.multiplier)>>(by.shift&63)) ^ sign) - sign
		dither += by.ditherIncrement
	}
}

// fitLevelsPlain is divideRoundedPlain that also returns the levels' squared norm and their inner product with values.
func fitLevelsPlain(levels, values []int32, nearest divisor) (levelSquareSum, product uint64) {
	divideRoundedPlain(levels, values, nearest)
	for i, level := range levels {
		levelSquareSum += uint64(int64(level) * int64(level))
		product += uint64(int64(level) * int64(values[i]))
	}
	return levelSquareSum, product
}

// divideErrorsPlain sets levels to those of the errors that values have when rounded to nearest and decoded at decodingStep.
func divideErrorsPlain(levels, values []int32, nearest divisor, decodingStep int32, by divisor) {
	divideRoundedPlain(levels, values, nearest)
	for i, level := range levels {
		levels[i] = values[i] - level*decodingStep
	}
	divideRoundedPlain(levels, levels, by)
}
