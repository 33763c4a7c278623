package checker

import (
	"bytes"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

// tensorValues holds fixed-point weights by tensor name.
type tensorValues map[string][]int32

func (v tensorValues) addTensors(tensors []*apiv1.Tensor, decoded []decodedTensor) {
	for i, tensor := range tensors {
		if v[tensor.GetName()] == nil {
			v[tensor.GetName()] = make([]int32, len(decoded[i].levels))
		}
		values, step := v[tensor.GetName()], decodeStep(decoded[i].stepCode)
		for j, level := range decoded[i].levels {
			values[j] = int32(max(-maxMagnitude, min(int64(values[j])+int64(level)*step, maxMagnitude)))
		}
	}
}

// mixWeights is the recomputed weights of a mix. It is behind the version being checked after a gap in the chain.
type mixWeights struct {
	version  uint32
	shared   tensorValues
	velocity tensorValues
	// feedback is nil unless every version of the present phase was recomputed at feature level 2.
	feedback *feedbackState
	// rows holds the deltas of each member, which are added up only for a checkpoint.
	rows map[int][]*upload
}

func (w *mixWeights) addUpdate(tensors []*apiv1.Tensor, update []decodedTensor, momentumPermille int64) {
	for _, values := range w.velocity {
		for i, value := range values {
			values[i] = int32(int64(value) * momentumPermille / 1000)
		}
	}
	w.velocity.addTensors(tensors, update)
	for i, tensor := range tensors {
		w.shared.addTensors(tensors[i:i+1], []decodedTensor{{stepCode: 1, levels: w.velocity[tensor.GetName()]}})
	}
}

// newWeights returns version 0. shared stays nil if the mix has no checkpoint to compare it with.
func (m *mixChecker) newWeights() *mixWeights {
	weights := &mixWeights{velocity: tensorValues{}, rows: map[int][]*upload{}}
	if slices.ContainsFunc(m.events, func(current *event) bool { return current.Kind == history.KindCheckpoint }) {
		weights.shared = m.decodeValues(m.model, m.model.Payload, apiv1.TensorKind_TENSOR_KIND_AVERAGED)
	}
	return weights
}

// decodeRecorded returns the tensors and the bytes of a payload of the event holder, or nil after reporting why it cannot.
func (m *mixChecker) decodeRecorded(holder *event, payload *history.Payload, tensors []*apiv1.Tensor) ([]decodedTensor, []byte) {
	data, err := m.index.payloads.LoadPayload(payload)
	if err != nil {
		m.reportViolation(RuleMissingRecord, []*event{holder}, "%v", err)
		return nil, nil
	}
	if holder.Header.IsDeposit() {
		data = data[:min(uint32(len(data)), holder.Header.GetDeposit().GetDeltaBytes())]
	}
	decoded, err := decodePayload(data, tensors)
	if err != nil {
		m.reportViolation(RuleWrongWeights, []*event{holder}, "the payload with digest %x does not decode: %v", payload.Digest, err)
		return nil, nil
	}
	return decoded, data
}

// decodeValues returns the weights in a payload of all tensors of a kind, or nil after reporting why it cannot.
func (m *mixChecker) decodeValues(holder *event, payload *history.Payload, kind apiv1.TensorKind) tensorValues {
	tensors := listKindTensors(m.model.Manifest, kind)
	decoded, _ := m.decodeRecorded(holder, payload, tensors)
	if decoded == nil {
		return nil
	}
	values := tensorValues{}
	values.addTensors(tensors, decoded)
	return values
}

// recomputeVersion validates the deltas of a version, compares its update with their mean, and advances weights.
func (m *mixChecker) recomputeVersion(first *event, deltas []*upload, weights *mixWeights) {
	version := first.Receipt.GetVersion()
	tensors := listPhaseTensors(m.model.Manifest, findPhase(m.model.Manifest, version))
	isPerMember := isPerMemberVersion(m.model.Manifest, version)
	var sum *deltaSum
	if isPerMember && m.spec.IsSealed() {
		if len(deltas) == 0 || slices.ContainsFunc(deltas, func(head *upload) bool { return !m.checkHeadTag(head, finalHeadTag) }) {
			return
		}
	} else if sum = m.sumDeltas(deltas, tensors); sum == nil {
		return
	}
	if isFirstOfPhase(m.model.Manifest, version) {
		weights.velocity, weights.feedback = tensorValues{}, &feedbackState{version: version - 1, residuals: map[string][]int64{}}
	}
	if isPerMember {
		for _, delta := range deltas {
			memberIndex := m.spec.FindMember(delta.studio)
			weights.rows[memberIndex] = append(weights.rows[memberIndex], delta)
		}
	} else {
		update := m.checkUpdate(first.Receipt, deltas, tensors, sum, weights)
		if update == nil {
			return
		}
		if weights.shared != nil {
			weights.addUpdate(tensors, update, int64(m.model.Manifest.GetMomentumPermille()))
			if len(first.Receipt.GetMergedUpdateDigest()) > 0 {
				weights.roundChanges(tensors, update, m.newWeights().shared)
			}
		}
	}
	m.result.RecomputedVersionCount++
	if weights.version == version-1 {
		weights.version = version
	}
}

// checkCheckpoint compares a checkpoint with the recomputed weights, unless an earlier version was not recomputed.
func (m *mixChecker) checkCheckpoint(observed *event, weights *mixWeights, isVisible func(memberIndex int) bool) {
	version := observed.Receipt.GetVersion()
	if version == 0 && !bytes.Equal(observed.Receipt.GetHash(), m.spec.GetGenesisHash()) {
		m.reportViolation(RuleBrokenChain, []*event{observed}, "the checkpoint of version 0 has hash %x, expected %x",
			observed.Receipt.GetHash(), m.spec.GetGenesisHash())
	}
	if observed.IsMerged {
		m.checkMergedDigest(observed)
	}
	if weights.version != version {
		return
	}
	compareValues := func(actual, expected tensorValues) {
		for name, values := range actual {
			if !slices.Equal(values, expected[name]) {
				m.reportViolation(RuleWrongWeights, []*event{observed},
					"tensor %q in the checkpoint of version %d is not the sum of its updates", name, version)
			}
		}
	}
	compareValues(m.decodeCheckpoint(observed), weights.shared)
	if observed.Velocity != nil {
		for name, values := range m.decodeValues(observed, observed.Velocity, apiv1.TensorKind_TENSOR_KIND_AVERAGED) {
			if expected := weights.velocity[name]; expected != nil && !slices.Equal(values, expected) {
				m.reportViolation(RuleWrongWeights, []*event{observed}, "the checkpoint of version %d has a wrong velocity of %q",
					version, name)
			}
		}
	}
	for _, row := range observed.Rows {
		if m.spec.IsSealed() {
			m.checkCheckpointHead(observed, row)
		} else {
			compareValues(m.decodeValues(observed, row.Payload, apiv1.TensorKind_TENSOR_KIND_PER_MEMBER),
				m.recomputeRow(weights.rows[int(row.MemberIndex)]))
		}
	}
	for i := range m.getCohort() {
		isPresent := slices.ContainsFunc(observed.Rows, func(row history.Row) bool { return int(row.MemberIndex) == i })
		if len(weights.rows[i]) > 0 && isVisible(i) && !isPresent && !m.mayLackRow(i, observed) {
			m.reportViolation(RuleMissingRow, []*event{observed},
				"studio %s received the checkpoint of version %d without the row of member %d", observed.Studio, version, i)
		}
	}
}

func (m *mixChecker) recomputeRow(deltas []*upload) tensorValues {
	row := m.decodeValues(m.model, m.model.Rows[0].Payload, apiv1.TensorKind_TENSOR_KIND_PER_MEMBER)
	tensors := listPhaseTensors(m.model.Manifest, uint32(len(m.model.Manifest.GetPhases())-1))
	for _, delta := range deltas {
		if decoded, _ := m.decodeRecorded(delta.start, delta.start.Payload, tensors); decoded != nil && row != nil {
			row.addTensors(tensors, decoded)
		}
	}
	return row
}
