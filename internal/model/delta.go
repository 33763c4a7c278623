package model

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// EncodeDelta returns the payload of trained - base, in fewer than budgetBytes. Both are whole vectors of the phase's
// kind. It rejects a non-finite value and any change outside the phase's tensors, clips each tensor to its norm bound,
// raises the steps until the payload fits, and corrects the gain of each averaged tensor.
func (l *Layout) EncodeDelta(phase uint32, base, trained []float32, budgetBytes int) ([]byte, error) {
	set, err := l.getTensorSet(phase, budgetBytes)
	if err != nil {
		return nil, err
	}
	if err := l.CheckTrainedWeights(phase, base, trained); err != nil {
		return nil, err
	}
	vector := make([]int32, set.vectorSize)
	preferredCodes := make([]int, len(set.tensors))
	for i, tensor := range set.tensors {
		norm := subtractClipped(tensor.sliceValues(vector), base[tensor.start:], trained[tensor.start:], tensor.Tensor)
		if norm > 0 {
			step := norm / math.Sqrt(float64(tensor.size)) * float64(tensor.GetQuantizerStepPermille()) / 1000
			preferredCodes[i] = limitStepCode(tensor.sliceValues(vector), norm, findStepCode(uint64(step*halfStepRatio)))
		}
	}
	payload, stepCodes := set.encodeUnderBudget(vector, roundToNearest, preferredCodes, budgetBytes)
	for i, tensor := range set.tensors {
		if stepCodes[i] == 0 {
			continue
		}
		levelSquareSum, gain := measureLevels(tensor.sliceValues(vector), stepCodes[i])
		if !l.IsPerMember(phase) {
			stepCodes[i] = correctStepCode(stepCodes[i], gain)
		}
		stepCodes[i] = clipStepCode(levelSquareSum, stepCodes[i], tensor.GetMaxDeltaNorm())
	}
	copy(payload, set.appendHeader(nil, stepCodes))
	return payload, nil
}

// halfStepRatio is half of the mean ratio between consecutive steps. findStepCode rounds down.
const halfStepRatio = 1.022

// minRetainedEnergy is what a step of 5.4 RMS leaves of normally distributed values.
const minRetainedEnergy = 1.0 / 16

// limitStepCode returns the largest code, up to stepCode, at which the values that do not round to 0 hold
// minRetainedEnergy of the squared norm. A scalar, or the delta of a few Adam steps, has no value far above its RMS, so a
// coarse step would discard it in every round. See journal/external-trainers.md.
func limitStepCode(values []int32, norm float64, stepCode int) int {
	for ; stepCode > 1; stepCode-- {
		threshold, squareSum := float64(decodeStep(stepCode))/2, 0.0
		for _, value := range values {
			if magnitude := math.Abs(float64(value)); magnitude > threshold {
				squareSum += magnitude * magnitude
			}
		}
		if squareSum >= minRetainedEnergy*norm*norm {
			break
		}
	}
	return stepCode
}

// CheckTrainedWeights returns the error that EncodeDelta would return for these vectors. phase must exist.
func (l *Layout) CheckTrainedWeights(phase uint32, base, trained []float32) error {
	kind := l.getKindSet(l.IsPerMember(phase))
	if len(base) != kind.vectorSize || len(trained) != kind.vectorSize {
		return fmt.Errorf("phase %d has a vector of %d weights, but base has %d and trained has %d", phase, kind.vectorSize, len(base), len(trained))
	}
	for _, tensor := range kind.tensors {
		isTrainable := slices.Contains(l.manifest.GetPhases()[phase].GetTensors(), tensor.GetName())
		for i := tensor.start; i < tensor.start+tensor.size; i++ {
			if difference := float64(trained[i]) - float64(base[i]); math.IsNaN(difference) || math.IsInf(difference, 0) {
				return fmt.Errorf("tensor %q is not finite at index %d (base %v, trained %v): training has diverged", tensor.GetName(), i-tensor.start, base[i], trained[i])
			} else if !isTrainable && difference != 0 {
				return fmt.Errorf("tensor %q changed at index %d, but phase %d does not train it", tensor.GetName(), i-tensor.start, phase)
			}
		}
	}
	return nil
}

// subtractClipped sets target to trained - base in fixed point, scaled down to the norm bound, and returns its norm.
func subtractClipped(target []int32, base, trained []float32, tensor *apiv1.Tensor) float64 {
	var squareSum float64
	for i := range target {
		difference := float64(trained[i]) - float64(base[i])
		squareSum += difference * difference
	}
	maxNorm := tensor.GetMaxDeltaNorm()
	scale := min(math.Ldexp(1, int(tensor.GetFractionBits())), float64(maxNorm)/math.Sqrt(squareSum))
	// Rounding can carry the norm over the bound. The scale then falls by a growing margin, at worst to 0.
	for margin := 1.0 / 4096; ; margin *= 2 {
		var fixedSquareSum uint64
		for i := range target {
			target[i] = int32(math.RoundToEven((float64(trained[i]) - float64(base[i])) * scale))
			fixedSquareSum += uint64(int64(target[i]) * int64(target[i]))
		}
		if fixedSquareSum <= maxNorm*maxNorm {
			return math.Sqrt(float64(fixedSquareSum))
		}
		scale *= 1 - margin
	}
}

// measureLevels quantizes values, which are not all 0, at stepCode. It returns the squared norm of the levels, and the
// gain: the projection of the decoded values on values, as a multiple of values.
func measureLevels(values []int32, stepCode int) (levelSquareSum uint64, gain float64) {
	var product int64
	var valueSquareSum uint64
	levels := make([]int32, min(blockSize, len(values)))
	by := roundToNearest.newDivisor(decodeStep(stepCode))
	for block := range slices.Chunk(values, blockSize) {
		kernels.divideRounded(levels[:len(block)], block, by)
		levelSquareSum += kernels.sumSquares(levels[:len(block)])
		for i, value := range block {
			product += int64(value) * int64(levels[i])
			valueSquareSum += uint64(int64(value) * int64(value))
		}
	}
	return levelSquareSum, float64(product) * float64(decodeStep(stepCode)) / float64(valueSquareSum)
}

const (
	// minUncorrectedGain is what a step of 2.9 RMS leaves of normally distributed values.
	minUncorrectedGain = 0.8
	// maxGainCorrection bounds the factor for a step that the budget has raised beyond minRetainedEnergy.
	maxGainCorrection = 1 / minRetainedEnergy
)

// correctStepCode returns the code at which levels that were rounded at stepCode decode with a gain of 1. A coarse step
// rounds most values to 0, which would otherwise divide the learning rate by up to 8. The price is noise that is
// orthogonal to the delta. See journal/external-trainers.md.
func correctStepCode(stepCode int, gain float64) int {
	if gain >= minUncorrectedGain {
		return stepCode
	}
	return findStepCode(uint64(float64(decodeStep(stepCode)) * min(1/gain, maxGainCorrection) * halfStepRatio))
}

// clipStepCode returns the largest code, up to stepCode, at which levels with levelSquareSum satisfy the norm bound.
// Rounding to a level at most doubles a value and is exact at step 1, so there is one.
func clipStepCode(levelSquareSum uint64, stepCode int, maxNorm uint64) int {
	for stepCode > 1 && !isWithinNorm(levelSquareSum, decodeStep(stepCode), maxNorm) {
		stepCode--
	}
	return stepCode
}

// ValidateDelta returns nil if payload is a delta of the phase's tensors within their norm bounds. Its time is linear
// in the size of the payload and of the tensors, and its memory is constant.
func (l *Layout) ValidateDelta(phase uint32, payload []byte) *apiv1.Refusal {
	set, err := l.getTensorSet(phase, apiv1.MaxBudgetBytes)
	if err != nil {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_WRONG_BASE_VERSION, "%v", err)
	}
	_, refusal := set.addPayloads(nil, deltaPayload, payload)
	return refusal
}

var sumVectorPool = sync.Pool{New: func() any { return new([]int32) }}

// AverageDeltas returns the update of a round: the mean of payloads, rounded without bias, in fewer
// than budgetBytes. The preferred step of a tensor is the largest step of its n deltas divided by 2n. The result does
// not depend on the order of payloads. It cannot fail if they have passed ValidateDelta and the budget CheckBudget.
func (l *Layout) AverageDeltas(phase uint32, payloads [][]byte, budgetBytes int) ([]byte, error) {
	set, err := l.getTensorSet(phase, budgetBytes)
	if err != nil {
		return nil, err
	}
	if len(payloads) == 0 || len(payloads) > apiv1.MaxCohortSize {
		return nil, fmt.Errorf("cannot average %d deltas: expected 1 to %d", len(payloads), apiv1.MaxCohortSize)
	}
	sums := sumVectorPool.Get().(*[]int32)
	defer sumVectorPool.Put(sums)
	*sums = append((*sums)[:0], make([]int32, set.vectorSize)...)
	stepCodes, refusal := set.addPayloads(*sums, deltaPayload, payloads...)
	if refusal != nil {
		return nil, refusal
	}
	for i, code := range stepCodes {
		if code != 0 {
			stepCodes[i] = findStepCode(uint64(decodeStep(code)) / uint64(2*len(payloads)))
		}
	}
	update, _ := set.encodeUnderBudget(*sums, newMeanRounding(payloads), stepCodes, budgetBytes)
	return update, nil
}

// newMeanRounding returns a dither that is a function of payloads and differs from round to round, so that the expected
// update is the mean. Rounding to nearest is biased, because a mean of quantized deltas has few distinct values: under
// a tight budget it rounds nearly all of a sparse mean to 0. See journal/delta-format.md.
func newMeanRounding(payloads [][]byte) rounding {
	const goldenRatioFraction = 0x9e3779b9
	mode := rounding{count: uint32(len(payloads)), ditherIncrement: goldenRatioFraction}
	for _, payload := range payloads {
		mode.firstDither += crc32.ChecksumIEEE(payload)
	}
	return mode
}
