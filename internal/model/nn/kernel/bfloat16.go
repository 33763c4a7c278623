package kernel

import (
	"math"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

// A pair is two bfloat16 values in the bits of one float32, the first in the low half. A processor with AVX512-BF16
// multiplies pairs in one instruction, and still accumulates in float32.

const (
	halfUnitBits = 0x8000 // Half of a bfloat16's last place.
	highHalfMask = 0xffff0000
)

// PackConstants are the constants of PackOperands.
var PackConstants = Constants{math.Float32frombits(halfUnitBits), math.Float32frombits(highHalfMask)}

// HasBFloat16 reports whether pairs are packed and multiplied in assembly. Otherwise they are much slower than floats.
func HasBFloat16() bool { return active != nil && active.pairProducts != nil && cpu.X86.HasAVX512BF16 }

// IsBFloat16Faster reports whether pairs save time. AMD's processors multiply them at the rate of floats. On Intel's, training
// takes a fifth longer with them (journal/bfloat16-by-vendor.md).
func IsBFloat16Faster() bool { return HasBFloat16() && cpuid.CPU.VendorID == cpuid.AMD }

// packPair rounds to the nearest bfloat16 values. The direction of a tie may differ from the assembly's.
func packPair(first, second float32) float32 {
	return math.Float32frombits((math.Float32bits(first)+halfUnitBits)>>16 | (math.Float32bits(second)+halfUnitBits)&highHalfMask)
}

func unpackPair(pair float32) (first, second float32) {
	return math.Float32frombits(math.Float32bits(pair) << 16), math.Float32frombits(math.Float32bits(pair) & highHalfMask)
}

func multiplyPairs(left, right float32) float32 {
	leftFirst, leftSecond := unpackPair(left)
	rightFirst, rightSecond := unpackPair(right)
	return leftFirst*rightFirst + leftSecond*rightSecond
}
