package model

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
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
	// The values are rounded at the step of roundingCode, and the levels decode at that of decodingCode.
	roundingCode, decodingCode     int
	valueSquareSum, levelSquareSum uint64
	// product is the inner product of the levels and the values.
	product uint64
}

// getFittedStep returns the step at which the levels have the least squared error. They then decode to a projection of
// the values, which is never longer than the values, so error feedback converges.
func (f stepFit) getFittedStep() uint64 {
	return (f.product + f.levelSquareSum/2) / max(f.levelSquareSum, 1)
}

func (f stepFit) isAcceptable() bool {
	fittedStep := f.getFittedStep()
	return f.roundingCode <= 1 ||
		f.product*fittedStep > f.valueSquareSum/minEnergyDivisor &&
			100*fittedStep >= minFittedStepPercent*uint64(decodeStep(f.roundingCode))
}

// computeErrorSquareSum returns the squared norm of the values less the decoded levels.
func (f stepFit) computeErrorSquareSum() uint64 {
	step := uint64(decodeStep(f.decodingCode))
	return f.valueSquareSum + f.levelSquareSum*step*step - 2*f.product*step
}

// subtractLevels replaces one block of the values with its error.
func (f stepFit) subtractLevels(coder *blockCoder, block []int32) {
	if f.roundingCode != 0 {
		levels := coder.front[:len(block)]
		kernels.divideRounded(levels, block, roundToNearest.newDivisor(decodeStep(f.roundingCode)))
		kernels.addScaled(block, levels, -decodeStep(f.decodingCode))
	}
}

// quantization is the input of quantizeVector.
type quantization struct {
	vector []int32
	// squareSums is by tensor.
	squareSums []uint64
	// The preferred step of a tensor is its manifest's, divided by stepDivisor.
	stepDivisor uint64
	budgetBytes int
	// maxNorm, or else max_delta_norm, must bound each tensor. It then bounds the decoded one too.
	maxNorm    uint64
	isParallel bool
}

// quantizeVector returns a payload of fewer than input.budgetBytes, and the fit of each tensor.
func (s *tensorSet) quantizeVector(input quantization) ([]byte, []stepFit) {
	buffer := payloadBufferPool.Get().(*[]byte)
	defer payloadBufferPool.Put(buffer)
	fits, stepCodes := make([]stepFit, len(s.tensors)), make([]int, len(s.tensors))
	*buffer = s.appendHeader((*buffer)[:0], stepCodes)
	for i, tensor := range s.tensors {
		stepPermille := max(uint64(tensor.GetQuantizerStepPermille())/input.stepDivisor, 1)
		*buffer, fits[i] = input.appendAtAcceptableStep(*buffer, tensor, input.squareSums[i], stepPermille)
		stepCodes[i] = fits[i].roundingCode
	}
	if len(*buffer) >= input.budgetBytes {
		_, stepCodes = s.encodeUnderBudget(input.vector, roundToNearest, raiseStepCodes(stepCodes, 1), input.budgetBytes)
		*buffer = (*buffer)[:s.getHeaderBytes()]
		for i, tensor := range s.tensors {
			*buffer, fits[i] = input.appendAndFit(*buffer, tensor, input.squareSums[i], stepCodes[i])
		}
	}
	for i, tensor := range s.tensors {
		if fit := &fits[i]; fit.roundingCode != 0 {
			code, maxNorm := findNearestStepCode(fit.getFittedStep()), cmp.Or(input.maxNorm, tensor.GetMaxDeltaNorm())
			for code > 1 && !isWithinNorm(fit.levelSquareSum, decodeStep(code), maxNorm) {
				code--
			}
			stepCodes[i], fit.decodingCode = code, code
		}
	}
	copy(*buffer, s.appendHeader(nil, stepCodes))
	return bytes.Clone(*buffer), fits
}

// appendAtAcceptableStep is appendAndFit at the largest acceptable step up to stepPermille of the RMS.
func (q quantization) appendAtAcceptableStep(data []byte, tensor tensorRange, squareSum, stepPermille uint64) ([]byte, stepFit) {
	if squareSum == 0 {
		return data, stepFit{}
	}
	for code := findRelativeStepCode(squareSum, tensor.size, stepPermille); ; code = max(code-stepCodeStride, 1) {
		if extended, fit := q.appendAndFit(data, tensor, squareSum, code); fit.isAcceptable() {
			return extended, fit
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

// appendAndFit appends the blocks of values, rounded to nearest, and measures their levels in the same pass.
func (q quantization) appendAndFit(data []byte, tensor tensorRange, squareSum uint64, stepCode int) ([]byte, stepFit) {
	fit := stepFit{roundingCode: stepCode, valueSquareSum: squareSum}
	if stepCode == 0 {
		return data, fit
	}
	var levelSquareSum, product atomic.Uint64
	nearest := roundToNearest.newDivisor(decodeStep(stepCode))
	data = appendBlocks(bitWriter{data: data}, tensor.sliceValues(q.vector), q.isParallel, func(levels, block []int32) {
		blockSquareSum, blockProduct := kernels.fitLevels(levels, block, nearest)
		levelSquareSum.Add(blockSquareSum)
		product.Add(blockProduct)
	})
	fit.levelSquareSum, fit.product = levelSquareSum.Load(), product.Load()
	return data, fit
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
