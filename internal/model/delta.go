package model

import (
	"fmt"
	"math"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Delta is an encoded delta with the part of it that the payload does not carry.
type Delta struct {
	Payload []byte
	// Residual is a whole vector of the phase's kind. It replaces the member's residual once a receipt of a committed
	// round names Payload, and not before.
	Residual []float32
	// ClippedTensors exceeded their max_delta_norm. The excess is in Residual, up to maxResidualRatio times that bound.
	ClippedTensors []string
}

// maxResidualRatio bounds the norm of a residual, as a multiple of max_delta_norm. Without it, a trainer that always
// exceeds the bound would send ever older directions.
const maxResidualRatio = 4

// EncodeDelta is EncodeDeltaWithFeedback for a caller that keeps no residual.
func (l *Layout) EncodeDelta(phase uint32, base, trained []float32, budgetBytes int) ([]byte, error) {
	delta, err := l.EncodeDeltaWithFeedback(phase, base, trained, nil, budgetBytes)
	return delta.Payload, err
}

// EncodeDeltaWithFeedback encodes trained - base + residual in fewer than budgetBytes. All three are whole vectors of the
// phase's kind, and residual may be empty. It rejects a non-finite value and any change outside the phase's tensors,
// clips each tensor to its norm bound, and raises the steps until the payload fits.
func (l *Layout) EncodeDeltaWithFeedback(phase uint32, base, trained, residual []float32, budgetBytes int) (Delta, error) {
	set, err := l.getTensorSet(phase, budgetBytes)
	if err != nil {
		return Delta{}, err
	}
	if err := l.CheckTrainedWeights(phase, base, trained); err != nil {
		return Delta{}, err
	}
	isInvalid := func(value float32) bool { return !isFinite(float64(value)) }
	if len(residual) != 0 && len(residual) != len(base) || slices.ContainsFunc(residual, isInvalid) {
		return Delta{}, fmt.Errorf("residual has %d values, expected 0 or %d finite ones", len(residual), len(base))
	}
	delta := Delta{Residual: make([]float32, set.vectorSize)}
	targets, vector := make([]float64, set.vectorSize), make([]int32, set.vectorSize)
	for i := range targets {
		targets[i] = float64(trained[i]) - float64(base[i])
	}
	for i, value := range residual {
		targets[i] += float64(value)
	}
	squareSums := make([]uint64, len(set.tensors))
	for i, tensor := range set.tensors {
		if convertClipped(tensor.sliceValues(vector), targets[tensor.start:][:tensor.size], tensor.Tensor) {
			delta.ClippedTensors = append(delta.ClippedTensors, tensor.GetName())
		}
		squareSums[i] = sumSquares(tensor.sliceValues(vector))
	}
	input := quantization{vector: vector, squareSums: squareSums, stepDivisor: 1, budgetBytes: budgetBytes}
	var fits []stepFit
	delta.Payload, fits = set.quantizeVector(input)
	if set.isSparse(budgetBytes) && len(delta.Payload) < budgetBytes/2 {
		set.keepLargestValues(input)
		delta.Payload, fits = set.quantizeVector(input)
	}
	remainder, coder := slices.Clone(vector), blockCoderPool.Get().(*blockCoder)
	defer blockCoderPool.Put(coder)
	for tensorIndex, tensor := range set.tensors {
		for block := range slices.Chunk(tensor.sliceValues(remainder), blockSize) {
			fits[tensorIndex].subtractLevels(coder, block)
		}
		unit := math.Ldexp(1, -int(tensor.GetFractionBits()))
		for i := tensor.start; i < tensor.start+tensor.size; i++ {
			delta.Residual[i] = float32(targets[i] - float64(vector[i]-remainder[i])*unit)
		}
	}
	return delta, nil
}

// CheckTrainedWeights returns the error that EncodeDelta would return for these vectors. phase must exist.
func (l *Layout) CheckTrainedWeights(phase uint32, base, trained []float32) error {
	kind := l.getKindSet(l.IsPerMember(phase))
	if len(base) != kind.vectorSize || len(trained) != kind.vectorSize {
		return fmt.Errorf("phase %d has a vector of %d weights, but base has %d and trained has %d",
			phase, kind.vectorSize, len(base), len(trained))
	}
	for _, tensor := range kind.tensors {
		isTrainable := slices.Contains(l.manifest.GetPhases()[phase].GetTensors(), tensor.GetName())
		for i := tensor.start; i < tensor.start+tensor.size; i++ {
			if difference := float64(trained[i]) - float64(base[i]); !isFinite(difference) {
				return fmt.Errorf("tensor %q is not finite at index %d (base %v, trained %v): training has diverged",
					tensor.GetName(), i-tensor.start, base[i], trained[i])
			} else if !isTrainable && difference != 0 {
				return fmt.Errorf("tensor %q changed at index %d, but phase %d does not train it", tensor.GetName(), i-tensor.start, phase)
			}
		}
	}
	return nil
}

// convertClipped sets target to values in fixed point, scaled down to the norm bound, and reports whether they exceeded
// it. It scales values themselves down to maxResidualRatio times the bound.
func convertClipped(target []int32, values []float64, tensor *apiv1.Tensor) (isClipped bool) {
	var squareSum float64
	for _, value := range values {
		squareSum += value * value
	}
	maxNorm, scale := tensor.GetMaxDeltaNorm(), math.Ldexp(1, int(tensor.GetFractionBits()))
	ratio := math.Sqrt(squareSum) * scale / float64(maxNorm)
	if ratio > maxResidualRatio {
		for i := range values {
			values[i] *= maxResidualRatio / ratio
		}
	}
	scale /= min(max(ratio, 1), maxResidualRatio)
	// Rounding can carry the norm over the bound. The scale then falls by a growing margin, at worst to 0.
	for margin := 1.0 / 4096; ; margin *= 2 {
		for i, value := range values {
			target[i] = int32(math.RoundToEven(value * scale))
		}
		if sumSquares(target) <= maxNorm*maxNorm {
			return ratio > 1
		}
		scale *= 1 - margin
	}
}

// ValidateDelta returns the refusal of MeasureDelta.
func (l *Layout) ValidateDelta(phase uint32, payload []byte) *apiv1.Refusal {
	_, refusal := l.MeasureDelta(phase, payload)
	return refusal
}

// MeasureDelta refuses a payload unless it is a delta of the phase's tensors within their norm bounds. It returns the L2
// norm in the unit of the tensor with the fewest fraction bits. Its time is linear in the size of the payload and of the
// tensors, and its memory is constant.
func (l *Layout) MeasureDelta(phase uint32, payload []byte) (uint64, *apiv1.Refusal) {
	set, err := l.getTensorSet(phase, apiv1.MaxBudgetBytes)
	if err != nil {
		return 0, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_WRONG_BASE_VERSION, "%v", err)
	}
	decoders, refusal := set.addPayloads(nil, deltaPayload, payload)
	if refusal != nil {
		return 0, refusal
	}
	return computeSquareRoot(decoders[0].squaredNorm), nil
}

// MeasureUpload is MeasureDelta for any upload to the mix whose plan this layout has. A sealed head has norm 0.
func (l *Layout) MeasureUpload(header *apiv1.DeltaHeader, payload []byte) (uint64, *apiv1.Refusal) {
	if l.isSealed && (header.IsPreview() || l.IsPerMember(header.GetPhase())) {
		return 0, validateHead(payload, !header.IsPreview())
	}
	return l.MeasureDelta(header.GetPhase(), payload)
}
