package checker

import (
	"fmt"
	"hash/crc32"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

const ditherIncrement = 0x9e3779b9

// deltaSum is what determines the update of a round.
type deltaSum struct {
	values       tensorValues
	maxStepCodes map[string]int
	count        int64
	firstDither  uint32
	decoded      [][]decodedTensor
}

func newDeltaSum() *deltaSum {
	return &deltaSum{values: tensorValues{}, maxStepCodes: map[string]int{}}
}

// addDelta adds a delta that is within its norm bounds, so that the sum does not saturate.
func (s *deltaSum) addDelta(payload []byte, tensors []*apiv1.Tensor, decoded []decodedTensor) {
	s.values.addTensors(tensors, decoded)
	for i, tensor := range tensors {
		s.maxStepCodes[tensor.GetName()] = max(s.maxStepCodes[tensor.GetName()], decoded[i].stepCode)
	}
	s.count++
	s.decoded = append(s.decoded, decoded)
	s.firstDither += crc32.ChecksumIEEE(payload)
}

// compareWithMean checks that update, a tensor of that name, is exactly the specified rounding of the mean.
func (s *deltaSum) compareWithMean(name string, update decodedTensor, mayBeCoarser bool) error {
	preferredCode := min(1, s.maxStepCodes[name])
	for decodeStep(preferredCode+1) <= decodeStep(s.maxStepCodes[name])/(2*s.count) {
		preferredCode++
	}
	// Code 0 follows the largest step.
	isCoarser := update.stepCode > preferredCode || update.stepCode == 0
	if update.stepCode != preferredCode && (!isCoarser || !mayBeCoarser) {
		return fmt.Errorf("has step %d, expected %d", decodeStep(update.stepCode), decodeStep(preferredCode))
	}
	if update.stepCode == 0 {
		return nil
	}
	divisor := s.count * decodeStep(update.stepCode)
	for i, sum := range s.values[name] {
		dither := s.firstDither + uint32(i%blockSize)*ditherIncrement
		expected := (int64(max(sum, -sum)) + int64(dither)*divisor>>32) / divisor
		if expected *= int64(max(-1, min(sum, 1))); int64(update.levels[i]) != expected {
			return fmt.Errorf("has level %d at index %d, expected %d: the deltas sum to %d and the step is %d",
				update.levels[i], i, expected, sum, decodeStep(update.stepCode))
		}
	}
	return nil
}

// countFinerLevels returns about how many levels of the mean, plus the residual in feedback, are nonzero at half the steps of update.
func (s *deltaSum) countFinerLevels(tensors []*apiv1.Tensor, update []decodedTensor, feedback *feedbackState) (count int) {
	for i, tensor := range tensors {
		magnitudes := make([]int64, len(update[i].levels))
		for j, sum := range s.values[tensor.GetName()] {
			value := int64(sum) / s.count
			if feedback != nil && feedback.residuals[tensor.GetName()] != nil {
				value += feedback.residuals[tensor.GetName()][j]
			}
			magnitudes[j] = max(value, -value)
		}
		threshold := decodeStep(update[i].stepCode) / 5
		if !slices.ContainsFunc(update[i].levels, func(level int32) bool { return level != 0 }) {
			threshold = slices.Max(magnitudes) / 2 // The step was more than twice the largest value.
		}
		for _, magnitude := range magnitudes {
			if magnitude > threshold {
				count++
			}
		}
	}
	return count
}

// sumDeltas returns nil if there is no delta or any is invalid.
func (m *mixChecker) sumDeltas(deltas []*upload, tensors []*apiv1.Tensor) *deltaSum {
	if len(deltas) == 0 {
		return nil
	}
	sum := newDeltaSum()
	for _, delta := range deltas {
		decoded, payload := m.decodeRecorded(delta.start, delta.start.Payload, tensors)
		if decoded == nil {
			return nil
		}
		for i, tensor := range tensors {
			if !decoded[i].isWithinNorm(int64(tensor.GetMaxDeltaNorm())) {
				m.reportViolation(RuleWrongWeights, []*event{delta.start},
					"the committed delta of studio %s exceeds the norm bound of tensor %q", delta.studio, tensor.GetName())
				return nil
			}
		}
		sum.addDelta(payload, tensors, decoded)
	}
	return sum
}

// checkUpdate returns the update of a version, or nil if it is wrong or no studio received it or the updates that it depends on.
func (m *mixChecker) checkUpdate(
	receipt *apiv1.Receipt, deltas []*upload, tensors []*apiv1.Tensor, sum *deltaSum, weights *mixWeights,
) []decodedTensor {
	version, hasFeedback := receipt.GetVersion(), m.spec.GetFeatureLevel() >= 2
	i := slices.IndexFunc(m.observations[version], func(observed *event) bool {
		return observed.Kind == history.KindVersion && observed.Payload != nil
	})
	if i < 0 || hasFeedback && (weights.feedback == nil || weights.feedback.version != version-1) {
		m.result.UnobservedVersionCount++
		return nil
	}
	holder := m.observations[version][i]
	if holder.Payload.SizeBytes >= m.getBudgetBytes() {
		m.reportViolation(RuleOverBudget, []*event{holder}, "the update of version %d has %d bytes, and the budget is %d",
			version, holder.Payload.SizeBytes, m.getBudgetBytes())
	}
	update, _ := m.decodeRecorded(holder, holder.Payload, tensors)
	if update == nil {
		return nil
	}
	// An update may have coarser steps than the preferred ones only in order to fit, so it must then use its budget, unless
	// a slightly finer one would have too many levels. A nonzero level takes less than 8 bytes.
	mayBeCoarser := holder.Payload.SizeBytes >= m.getBudgetBytes()/16 ||
		sum.countFinerLevels(tensors, update, weights.feedback) >= m.getBudgetBytes()/8
	var err error
	if hasFeedback {
		err = weights.feedback.compareUpdate(m.model.Manifest, receipt, sum.decoded, update, mayBeCoarser)
	}
	for i := 0; i < len(tensors) && !hasFeedback && err == nil; i++ {
		if err = sum.compareWithMean(tensors[i].GetName(), update[i], mayBeCoarser); err != nil {
			err = fmt.Errorf("tensor %q %w", tensors[i].GetName(), err)
		}
	}
	if err == nil {
		return update
	}
	weights.feedback = nil
	events := []*event{holder}
	for _, delta := range deltas {
		events = append(events, delta.start)
	}
	m.reportViolation(RuleWrongWeights, events, "the update of version %d is not the mean of its %d deltas: %v",
		version, len(deltas), err)
	return nil
}
