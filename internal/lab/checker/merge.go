package checker

import (
	"bytes"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const maxMergedStepPermille = 250

// roundChanges rounds the change of each tensor of update since initial, as in a version with a merged update.
func (w *mixWeights) roundChanges(tensors []*apiv1.Tensor, update []decodedTensor, initial tensorValues) {
	for i, tensor := range tensors {
		values, start := w.shared[tensor.GetName()], initial[tensor.GetName()]
		changes := make([]int64, len(values))
		for j, value := range values {
			changes[j] = int64(value) - int64(start[j])
		}
		step := decodeStep(max(1, min(update[i].stepCode, findRelativeCode(changes, maxMergedStepPermille))))
		for j, change := range changes {
			values[j] = int32(max(-maxMagnitude, min(int64(start[j])+step*divideDithered(change, step, 1<<31), maxMagnitude)))
		}
	}
}

func (m *mixChecker) checkMergedDigest(observed *event) {
	if expected := observed.Receipt.GetMergedUpdateDigest(); !bytes.Equal(observed.Payload.Digest, expected) {
		m.reportViolation(RuleWrongWeights, []*event{observed},
			"studio %s received a merged update with digest %x for version %d, whose receipt has %x",
			observed.Studio, observed.Payload.Digest, observed.Receipt.GetVersion(), expected)
	}
}

// decodeCheckpoint returns the averaged tensors of a checkpoint, or nil after reporting why it cannot.
func (m *mixChecker) decodeCheckpoint(observed *event) tensorValues {
	values := m.decodeValues(observed, observed.Payload, apiv1.TensorKind_TENSOR_KIND_AVERAGED)
	if observed.IsMerged && values != nil {
		tensors := listKindTensors(m.model.Manifest, apiv1.TensorKind_TENSOR_KIND_AVERAGED)
		initial, _ := m.decodeRecorded(m.model, m.model.Payload, tensors)
		values.addTensors(tensors[:len(initial)], initial)
	}
	return values
}
