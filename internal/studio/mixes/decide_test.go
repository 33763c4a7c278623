package mixes

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// newScriptLayout returns a model with 8 averaged rounds and 2 per-member rounds.
func newScriptLayout(t *testing.T) *model.Layout {
	newTensor := func(name string, kind apiv1.TensorKind) *apiv1.Tensor {
		return &apiv1.Tensor{
			Name:                  name,
			Shape:                 []uint32{1},
			Kind:                  kind,
			FractionBits:          16,
			MaxDeltaNorm:          1 << 20,
			QuantizerStepPermille: 10,
		}
	}
	definition, err := model.NewModel(&apiv1.Manifest{
		Name: "script", RoundTimeoutMs: 60_000,
		Tensors: []*apiv1.Tensor{
			newTensor("trunk", apiv1.TensorKind_TENSOR_KIND_AVERAGED), newTensor("head", apiv1.TensorKind_TENSOR_KIND_PER_MEMBER),
		},
		Phases: []*apiv1.Phase{{RoundCount: 8, Tensors: []string{"trunk"}}, {RoundCount: 2, Tensors: []string{"head"}}},
	}, []float32{0}, []float32{0})
	require.NoError(t, err)
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	return layout
}

// parseInputs reads a command "requester" or "partner" of a cohort of three. The input is the mix's status, whose only member is
// this studio's.
func parseInputs(t *testing.T, step *datadriven.TestData) mixInputs {
	inputs := mixInputs{
		spec:        &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{}, {}, {}}}},
		status:      &apiv1.MixStatus{},
		memberIndex: slices.Index([]string{"requester", "partner"}, step.Cmd),
		isCurrent: !step.HasArg(
			"stored-status",
		),
		isBuiltIn:         !step.HasArg("external"),
		isApprovalPending: step.HasArg("approval-pending"),
		hasTrained:        step.HasArg("trained"),
		hasSentHead:       step.HasArg("sent-head"),
	}
	inputs.isPrivate, inputs.spec.Request.AllowsPrivateRequester = step.HasArg("private"), step.HasArg("level-4")
	if !step.HasArg("unsealed") {
		inputs.spec.Request.HeadKey = []byte("key")
	}
	inputs.plan = newScriptLayout(t).ResolvePlan(inputs.spec)
	require.NoError(t, prototext.Unmarshal([]byte(step.Input), inputs.status))
	inputs.status.Members = slices.Insert([]*apiv1.MemberStatus{{}, {}}, inputs.memberIndex, inputs.status.GetMembers()[0])
	step.MaybeScanArgs(t, "dropped-partner", &inputs.status.Members[2].DropReason)
	step.MaybeScanArgs(t, "refusal", &inputs.ownerRefusal)
	step.MaybeScanArgs(t, "blocked", &inputs.blockingReason)
	step.MaybeScanArgs(t, "delayed", &inputs.delayReason)
	step.MaybeScanArgs(t, "round-duration", &inputs.roundDuration)
	step.MaybeScanArgs(t, "heads", &inputs.partnerHeadCount)
	return inputs
}

func formatWork(key workKey) string {
	return []string{
		workNone: "nothing", workDelta: fmt.Sprintf("delta(phase %d, base %d)", key.phase, key.base), workHead: "head",
		workGenerator: fmt.Sprintf("generator(base %d, %d members)", key.base, key.activeCount), workWithdrawal: "withdrawal",
		workZeroDelta: "zero delta",
	}[key.kind]
}

func TestDecisions(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, step *datadriven.TestData) string {
			result := decideWork(parseInputs(t, step))
			output := formatWork(result.work)
			if result.preview.kind != workNone {
				output += ", preview " + formatWork(result.preview)
			}
			if result.reason != "" {
				output += ", reason: " + result.reason
			}
			return output
		})
	})
}

func TestErrorFeedbackChangesOnlyOnAReceiptOfTheOwnDelta(t *testing.T) {
	state := trainingState{residual: []float32{1}, pendingDigest: []byte("own"), pendingResidual: []float32{2}}
	newReceipt := func(memberIndex uint32, digest string) *apiv1.Receipt {
		return &apiv1.Receipt{Contributions: []*apiv1.Contribution{{MemberIndex: memberIndex, Digest: []byte(digest)}}}
	}
	for _, receipt := range []*apiv1.Receipt{nil, newReceipt(0, "own"), newReceipt(1, "other")} {
		state.applyReceipt(receipt, 1)
		require.Equal(t, []float32{1}, state.residual)
	}
	state.applyReceipt(newReceipt(1, "own"), 1)
	state.alignResidual(1)
	require.Equal(t, []float32{2}, state.residual)
	state.alignResidual(2)
	require.Empty(t, state.residual, "a delta whose receipt was missed has carried the residual")
}

func TestWarmStartsNeedEveryStyleThatShapedThem(t *testing.T) {
	own, partner := &apiv1.GeneratorStyle{Studio: "a", Revision: 1}, &apiv1.GeneratorStyle{Studio: "b", Revision: 2}
	earlier, third := []*apiv1.GeneratorStyle{own, partner}, &apiv1.GeneratorStyle{Studio: "c", Revision: 2}
	require.Equal(t, []int{0, 2}, matchStyles(earlier, []*apiv1.GeneratorStyle{own, third, partner}))
	for _, other := range []*apiv1.GeneratorStyle{third, {Studio: "b", Revision: 3}, {Studio: "b", Style: "flats", Revision: 2}} {
		require.Nil(t, matchStyles(earlier, []*apiv1.GeneratorStyle{own, other}))
	}
}
