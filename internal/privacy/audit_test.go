package privacy

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/training"
)

// audit accounts for every string and every byte string in a coordinator's messages. The rest are single integers.
type audit struct {
	t      *testing.T
	layout *model.Layout
	// explained holds the values that may appear, and deltas those of them that were recomputed from a data set.
	explained, deltas map[string]bool
	// seenDeltas holds the deltas that appeared, by source.
	seenDeltas map[string]map[string]bool
	// violations holds "source: field" of each unexplained value.
	violations map[string]bool
}

func newAudit(t *testing.T, definition *apiv1.Model, texts ...string) *audit {
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	a := &audit{t: t, layout: layout, explained: map[string]bool{}, deltas: map[string]bool{}, violations: map[string]bool{},
		seenDeltas: map[string]map[string]bool{sourceRequest: {}, sourceLog: {}, sourceState: {}}}
	for _, tensor := range definition.GetManifest().GetTensors() {
		texts = append(texts, tensor.GetName())
	}
	for _, text := range append(texts, definition.GetManifest().GetName()) {
		a.explained[text] = true
	}
	a.explainValues(definition.GetInitialShared(), definition.GetInitialRow())
	return a
}

// explainValues allows each value and its digest.
func (a *audit) explainValues(values ...[]byte) {
	for _, value := range values {
		a.explained[string(value)], a.explained[string(model.Digest(value))] = true, true
	}
}

// auditedStudio is what the audit takes from a studio: a new trainer on its pairs, and the random inputs of its tasks.
type auditedStudio struct {
	trainer training.StyleTrainer
	tasks   []*apiv1.RoundTask
}

// recomputeMix derives every delta, update, checkpoint and hash of a mix from the initial weights and the studios' pairs.
// From the receipts it takes only which deltas each round included. It stops at one that it cannot derive.
func (a *audit) recomputeMix(spec *apiv1.MixSpec, receipts []*apiv1.Receipt, studios map[string]auditedStudio) {
	weights := a.layout.NewWeights(spec)
	a.explainValues(model.HashGenesis(spec.GetNumber(), spec.GetRequest(), a.layout.GetDigest()))
	payloads := map[string][]byte{}
	for _, receipt := range receipts {
		if receipt.GetVersion() == 0 {
			continue
		}
		for memberIndex, share := range spec.GetRequest().GetCohort() {
			for _, payload := range a.recomputeDeltas(spec, weights, memberIndex, studios[share.GetStudio()]) {
				payloads[string(model.Digest(payload))], a.deltas[string(payload)] = payload, true
				a.explainValues(payload)
			}
		}
		version := a.recomputeVersion(receipt, payloads)
		if version == nil {
			return
		}
		require.NoError(a.t, weights.ApplyVersion(version))
		checkpoint := weights.EncodeCheckpoint()
		a.explainValues(weights.GetHash(), version.GetUpdate(), checkpoint.GetShared())
		for _, row := range checkpoint.GetRows() {
			a.explainValues(row.GetPayload())
		}
	}
}

func (a *audit) recomputeDeltas(spec *apiv1.MixSpec, weights *model.Weights, memberIndex int, member auditedStudio) (payloads [][]byte) {
	for _, recorded := range member.tasks {
		if recorded.GetMixSeed() != spec.GetSeed() || recorded.GetVersion() != weights.GetVersion() {
			continue
		}
		task := &apiv1.RoundTask{
			Model: spec.GetRequest().GetModel(), MixSeed: spec.GetSeed(), Version: weights.GetVersion(), Phase: a.layout.FindPhase(weights.GetVersion()),
			Shared: weights.GetShared(), Row: weights.GetRow(memberIndex), Seed: recorded.GetSeed(), Base: recorded.GetBase(),
		}
		result, err := member.trainer.TrainRound(a.t.Context(), task)
		require.NoError(a.t, err)
		before := task.GetShared()
		if a.layout.IsPerMember(task.GetPhase()) {
			before = task.GetRow()
		}
		payload, err := a.layout.EncodeDelta(task.GetPhase(), before, result.GetWeights(), budgetBytes)
		require.NoError(a.t, err)
		payloads = append(payloads, payload)
	}
	return payloads
}

// recomputeVersion returns nil if payloads, which is keyed by digest, lacks a contribution.
func (a *audit) recomputeVersion(receipt *apiv1.Receipt, payloads map[string][]byte) *apiv1.Version {
	version := &apiv1.Version{Receipt: receipt}
	var included [][]byte
	for _, contribution := range receipt.GetContributions() {
		payload := payloads[string(contribution.GetDigest())]
		if payload == nil {
			return nil
		}
		included, version.Rows = append(included, payload), append(version.Rows, &apiv1.Row{MemberIndex: contribution.GetMemberIndex(), Payload: payload})
	}
	if !a.layout.IsPerMember(receipt.GetPhase()) {
		update, err := a.layout.AverageDeltas(receipt.GetPhase(), included, budgetBytes)
		require.NoError(a.t, err)
		version.Rows, version.Update = nil, update
	}
	return version
}

func (a *audit) checkMessage(encoded encodedMessage) {
	require.NoError(a.t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded.data, encoded.message))
	if proto.Size(encoded.message) != len(encoded.data) {
		a.violations[fmt.Sprintf("%s: unknown or repeated field in %s", encoded.source, proto.MessageName(encoded.message))] = true
	}
	require.NoError(a.t, protorange.Range(encoded.message.ProtoReflect(), func(path protopath.Values) error {
		if last := path.Index(-1); last.Step.Kind() == protopath.FieldAccessStep && !a.isExplained(encoded.source, last.Step.FieldDescriptor(), last.Value) {
			a.violations[fmt.Sprintf("%s: %s", encoded.source, last.Step.FieldDescriptor().FullName())] = true
		}
		return nil
	}))
}

func (a *audit) isExplained(source string, field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
	const publicKeyBytes = 91
	switch kind := field.Kind(); {
	case kind == protoreflect.MessageKind || field.FullName() == "sketchmix.v1.Tensor.shape":
		return true
	case kind == protoreflect.StringKind && field.IsList():
		for i := range value.List().Len() {
			if !a.explained[value.List().Get(i).String()] {
				return false
			}
		}
		return true
	case field.IsList() || kind == protoreflect.FloatKind || kind == protoreflect.DoubleKind:
		return false
	case kind == protoreflect.StringKind:
		return a.explained[value.String()]
	case kind != protoreflect.BytesKind:
		return true
	case field.Name() == "public_key":
		return len(value.Bytes()) == publicKeyBytes
	case strings.HasSuffix(string(field.Name()), "_fingerprint"):
		return len(value.Bytes()) == sha256.Size
	}
	if a.deltas[string(value.Bytes())] {
		a.seenDeltas[source][string(value.Bytes())] = true
	}
	return a.explained[string(value.Bytes())]
}

const (
	consortiumSeed = 1
	budgetBytes    = apiv1.MaxBudgetBytes - 1
)
