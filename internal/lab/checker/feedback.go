package checker

import (
	"fmt"
	"math/big"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Constants of the arithmetic of feature level 2.
const (
	versionDitherIncrement = 0xc13fa9a9
	recentNormCount        = 12
	maxSquareSum           = 1 << 60
	maxUpdateSquareSum     = 1 << 56
	// unrecordedNormLimit is above every norm. The update is still recomputed with the expected limit.
	unrecordedNormLimit = 1 << 63
)

// feedbackState is what the coordinator carries from one averaged round of a phase to the next, at feature level 2.
type feedbackState struct {
	// version is the last one that the state includes.
	version     uint32
	recentNorms []int64
	residuals   map[string][]int64
}

func computeRoot(value int64) int64 { return new(big.Int).Sqrt(big.NewInt(value)).Int64() }

func sumSquares(values []int64) (sum int64) {
	for _, value := range values {
		sum = min(sum+value*value, maxSquareSum)
	}
	return sum
}

// divideDithered rounds the magnitude of value / divisor down, after adding dither / 2^32.
func divideDithered(value, divisor int64, dither uint32) int64 {
	quotient := int64(uint32(max(value, -value)+int64(dither)*divisor>>32) / uint32(divisor))
	if value < 0 {
		return -quotient
	}
	return quotient
}

func getDither(version uint32, index int) uint32 {
	return (version-1)*versionDitherIncrement + uint32(index%blockSize)*ditherIncrement
}

func findNearestCode(step int64) int {
	code := 1
	for code < maxStepCode && 2*step > decodeStep(code)+decodeStep(code+1) {
		code++
	}
	return code
}

func findRelativeCode(values []int64, stepPermille int64) int {
	return findNearestCode(computeRoot(sumSquares(values)) * stepPermille / computeRoot(int64(len(values))*1_000_000))
}

func measureNorm(tensors []*apiv1.Tensor, delta []decodedTensor) int64 {
	minFractionBits, total := tensors[0].GetFractionBits(), int64(0)
	for _, tensor := range tensors {
		minFractionBits = min(minFractionBits, tensor.GetFractionBits())
	}
	for i, tensor := range tensors {
		step, squareSum := decodeStep(delta[i].stepCode), int64(0)
		for _, level := range delta[i].levels {
			squareSum += int64(level) * int64(level)
		}
		total = min(total+squareSum*step*step>>(2*(tensor.GetFractionBits()-minFractionBits)), maxSquareSum)
	}
	return computeRoot(total)
}

// advanceNorms returns the round's norm limit, or 0 if no norm exceeds it.
func (f *feedbackState) advanceNorms(norms []int64) int64 {
	findMedian := func(values []int64) int64 { return slices.Sorted(slices.Values(values))[(len(values)-1)/2] }
	norms = slices.DeleteFunc(slices.Clone(norms), func(norm int64) bool { return norm == 0 })
	if len(norms) == 0 {
		return 0
	}
	f.recentNorms = append(f.recentNorms, norms...)
	f.recentNorms = f.recentNorms[max(len(f.recentNorms)-recentNormCount, 0):]
	if limit := 2 * max(findMedian(norms), findMedian(f.recentNorms)); slices.Max(norms) > limit {
		return limit
	}
	return 0
}

// computeTarget returns one tensor of the mean of the clipped deltas plus the residual.
func (f *feedbackState) computeTarget(
	name string, tensorIndex int, deltas [][]decodedTensor, norms []int64, limit int64,
) []int64 {
	target := make([]int64, len(deltas[0][tensorIndex].levels))
	for deltaIndex, delta := range deltas {
		step, isClipped := decodeStep(delta[tensorIndex].stepCode), limit > 0 && norms[deltaIndex] > limit
		for i, level := range delta[tensorIndex].levels {
			if isClipped {
				target[i] += int64(level) * step * limit / norms[deltaIndex]
			} else {
				target[i] += int64(level) * step
			}
		}
	}
	for i, sum := range target {
		target[i] = divideDithered(sum, int64(len(deltas)), getDither(f.version, i))
	}
	for i, value := range f.residuals[name] {
		target[i] += value
	}
	for sumSquares(target) > maxUpdateSquareSum {
		for i := range target {
			target[i] /= 2
		}
	}
	return target
}

// roundTarget returns target rounded at the step of code, with the least-squares step, and whether code is acceptable.
func roundTarget(target []int64, code int) (rounded decodedTensor, isAcceptable bool) {
	rounded.levels = make([]int32, len(target))
	step, product, levelSquareSum := decodeStep(code), int64(0), int64(0)
	for i, value := range target {
		level := divideDithered(value, step, 1<<31)
		rounded.levels[i], product, levelSquareSum = int32(level), product+level*value, levelSquareSum+level*level
	}
	fittedStep := (product + levelSquareSum/2) / max(levelSquareSum, 1)
	for rounded.stepCode = findNearestCode(fittedStep); rounded.stepCode > 1; rounded.stepCode-- {
		if step := decodeStep(rounded.stepCode); levelSquareSum <= maxUpdateSquareSum/(step*step) {
			break
		}
	}
	return rounded, code == 1 || product*fittedStep > sumSquares(target)/16 && 100*fittedStep >= 53*step
}

// compareWithTarget checks that update is exactly the specified rounding of target.
func compareWithTarget(target []int64, stepPermille int64, update decodedTensor, mayBeCoarser bool) error {
	if update.stepCode == 0 && (mayBeCoarser || sumSquares(target) == 0) {
		return nil
	}
	code := findRelativeCode(target, stepPermille)
	preferred, isAcceptable := roundTarget(target, code)
	for !isAcceptable {
		code = max(code-4, 1)
		preferred, isAcceptable = roundTarget(target, code)
	}
	// The budget may have raised the step. The first levels identify the candidates cheaply.
	for candidate := code; candidate == code || mayBeCoarser && candidate <= maxStepCode; candidate++ {
		rounded := preferred
		if candidate != code {
			if rounded, _ = roundTarget(target[:min(len(target), 256)], candidate); slices.Equal(rounded.levels,
				update.levels[:len(rounded.levels)]) {
				rounded, _ = roundTarget(target, candidate)
			}
		}
		if rounded.stepCode == update.stepCode && slices.Equal(rounded.levels, update.levels) {
			return nil
		}
	}
	return fmt.Errorf("has step %d, expected step %d with the levels of the clipped mean plus the residual at step %d",
		decodeStep(update.stepCode), decodeStep(preferred.stepCode), decodeStep(code))
}

// storeResidual overwrites target with what update leaves of it, rounded as the coordinator stores it.
func (f *feedbackState) storeResidual(name string, target []int64, update decodedTensor, phaseRoundCount uint32) {
	step := decodeStep(update.stepCode)
	for i, level := range update.levels {
		target[i] -= int64(level) * step
	}
	step = decodeStep(findRelativeCode(target, 3000/computeRoot(int64(phaseRoundCount))))
	for i, value := range target {
		target[i] = step * divideDithered(value, step, getDither(f.version, i))
	}
	f.residuals[name] = target
}

// compareUpdate recomputes the clipping and the update of the version after f.version, and advances to that version.
func (f *feedbackState) compareUpdate(
	manifest *apiv1.Manifest, receipt *apiv1.Receipt, deltas [][]decodedTensor, update []decodedTensor, mayBeCoarser bool,
) error {
	f.version++
	phase := findPhase(manifest, f.version)
	tensors, norms := listPhaseTensors(manifest, phase), make([]int64, len(deltas))
	for i, delta := range deltas {
		norms[i] = measureNorm(tensors, delta)
	}
	limit := f.advanceNorms(norms)
	if receipt.GetNormLimit() != uint64(limit) && receipt.GetNormLimit() != unrecordedNormLimit {
		return fmt.Errorf("norm_limit is %d, expected %d for the norms %v", receipt.GetNormLimit(), limit, norms)
	}
	for i, tensor := range tensors {
		target, stepPermille := f.computeTarget(tensor.GetName(), i, deltas, norms, limit), int64(tensor.GetQuantizerStepPermille())
		if f.version == countPlannedRounds(manifest) || isFirstOfPhase(manifest, f.version+1) {
			stepPermille = max(stepPermille/2, 1)
		}
		if err := compareWithTarget(target, stepPermille, update[i], mayBeCoarser); err != nil {
			return fmt.Errorf("tensor %q %w", tensor.GetName(), err)
		}
		f.storeResidual(tensor.GetName(), target, update[i], max(manifest.GetPhases()[phase].GetRoundCount(), 1))
	}
	return nil
}
