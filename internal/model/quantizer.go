package model

import (
	"math/bits"
	"slices"
)

const (
	// A step is lowered until its levels explain 1/minEnergyDivisor of the squared norm, which is what a step of 5.4 RMS
	// leaves of normally distributed values. A scalar has no value far above its RMS, so a coarse step would discard it.
	minEnergyDivisor = 16
	// A step is also lowered while the fitted step is below this share of it. The values then cluster at the rounding
	// threshold, and half of them would be lost. Normally distributed values give at least 56%.
	minFittedStepPercent = 53
	// stepCodeStride lowers a step by 16%.
	stepCodeStride = 4
)

// stepFit describes the levels of one tensor at one step.
type stepFit struct {
	// stepCode is the step at which the values are rounded.
	stepCode       int
	levelSquareSum uint64
	// product is the inner product of the levels and the values.
	product uint64
}

// getFittedStep returns the step at which the levels have the least squared error. They then decode to a projection of
// the values, which is never longer than the values, so error feedback converges.
func (f stepFit) getFittedStep() uint64 {
	return (f.product + f.levelSquareSum/2) / max(f.levelSquareSum, 1)
}

// quantizeVector encodes vector in fewer than budgetBytes and leaves the error in vector. The preferred step of a tensor
// is its manifest's, divided by stepDivisor. Each tensor must be within its getMaxNorm, and so is its decoded value.
func (s *tensorSet) quantizeVector(vector []int32, stepDivisor uint64, budgetBytes int, getMaxNorm func(tensorRange) uint64) []byte {
	fits, preferredCodes := make([]stepFit, len(s.tensors)), make([]int, len(s.tensors))
	for i, tensor := range s.tensors {
		fits[i] = chooseStep(tensor.sliceValues(vector), max(uint64(tensor.GetQuantizerStepPermille())/stepDivisor, 1))
		preferredCodes[i] = fits[i].stepCode
	}
	payload, stepCodes := s.encodeUnderBudget(vector, roundToNearest, preferredCodes, budgetBytes)
	for i, tensor := range s.tensors {
		if stepCodes[i] == 0 {
			continue
		}
		fit, values := fits[i], tensor.sliceValues(vector)
		if stepCodes[i] != fit.stepCode {
			fit = fitStep(values, sumSquares(values), stepCodes[i])
		}
		stepCodes[i] = findNearestStepCode(fit.getFittedStep())
		for stepCodes[i] > 1 && !isWithinNorm(fit.levelSquareSum, decodeStep(stepCodes[i]), getMaxNorm(tensor)) {
			stepCodes[i]--
		}
		visitLevels(values, fit.stepCode, func(block, levels, _ []int32) {
			kernels.addScaled(block, levels, -decodeStep(stepCodes[i]))
		})
	}
	copy(payload, s.appendHeader(nil, stepCodes))
	return payload
}

// chooseStep returns the fit at the largest suitable step up to stepPermille of the RMS. Its code is 0 for zero values.
func chooseStep(values []int32, stepPermille uint64) stepFit {
	squareSum := sumSquares(values)
	if squareSum == 0 {
		return stepFit{}
	}
	for code := findRelativeStepCode(squareSum, len(values), stepPermille); ; code = max(code-stepCodeStride, 1) {
		fit := fitStep(values, squareSum, code)
		fittedStep := fit.getFittedStep()
		hasEnergy := fit.product*fittedStep > squareSum/minEnergyDivisor
		if code == 1 || hasEnergy && 100*fittedStep >= minFittedStepPercent*uint64(decodeStep(code)) {
			return fit
		}
	}
}

// findRelativeStepCode returns the code nearest to stepPermille of the RMS of valueCount values.
func findRelativeStepCode(squareSum uint64, valueCount int, stepPermille uint64) int {
	return findNearestStepCode(computeSquareRoot(squareSum) * stepPermille / computeSquareRoot(uint64(valueCount)*1000*1000))
}

func findNearestStepCode(step uint64) int {
	code := findStepCode(step)
	if code < maxStepCode && 2*step > uint64(decodeStep(code))+uint64(decodeStep(code+1)) {
		return code + 1
	}
	return code
}

// fitStep derives the inner product from three squared norms, which have a vector kernel.
func fitStep(values []int32, squareSum uint64, stepCode int) stepFit {
	fit, step := stepFit{stepCode: stepCode}, decodeStep(stepCode)
	var errorSquareSum uint64
	visitLevels(values, stepCode, func(block, levels, scratch []int32) {
		fit.levelSquareSum += kernels.sumSquares(levels)
		copy(scratch, block)
		kernels.addScaled(scratch, levels, -step)
		errorSquareSum += kernels.sumSquares(scratch)
	})
	fit.product = (squareSum + fit.levelSquareSum*uint64(step)*uint64(step) - errorSquareSum) / uint64(2*step)
	return fit
}

// visitLevels visits each block of values with its nearest levels and a scratch buffer of the same length.
func visitLevels(values []int32, stepCode int, visit func(block, levels, scratch []int32)) {
	coder := blockCoderPool.Get().(*blockCoder)
	defer blockCoderPool.Put(coder)
	by := roundToNearest.newDivisor(decodeStep(stepCode))
	for block := range slices.Chunk(values, blockSize) {
		levels := coder.front[:len(block)]
		kernels.divideRounded(levels, block, by)
		visit(block, levels, coder.back[:len(block)])
	}
}

// sumSquares saturates at maxSquareSum.
func sumSquares(values []int32) (sum uint64) {
	for block := range slices.Chunk(values, blockSize) {
		sum = min(sum+kernels.sumSquares(block), maxSquareSum)
	}
	return sum
}

// computeSquareRoot returns the square root of value, rounded down, without floating point.
func computeSquareRoot(value uint64) uint64 {
	if value == 0 {
		return 0
	}
	root := uint64(1) << ((bits.Len64(value) + 1) / 2)
	for next := (root + value/root) / 2; next < root; next = (root + value/root) / 2 {
		root = next
	}
	return root
}
