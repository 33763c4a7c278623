package external

import (
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// trainHeadInRounds runs the manifest's per-member phase inside the studio, so a trainer needs no task other than rounds.
// A preview has only the phase's first round.
func trainHeadInRounds(
	layout *model.Layout, task *apiv1.HeadTask, trainRound func(*apiv1.RoundTask) (*apiv1.RoundResult, error),
) (*apiv1.HeadResult, error) {
	initial := layout.NewWeights(&apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{}}}})
	head := &apiv1.HeadResult{Weights: initial.GetRow(0), LocalState: task.GetLocalState()}
	if !layout.HasRows() {
		return head, nil
	}
	phases := layout.GetManifest().GetPhases()
	roundCount := phases[len(phases)-1].GetRoundCount()
	if task.GetIsPreview() {
		roundCount = 1
	}
	for rowCount := range roundCount {
		result, err := trainRound(&apiv1.RoundTask{
			Model: task.GetModel(), MixSeed: task.GetMixSeed(), Seed: task.GetSeed() + uint64(rowCount),
			HeadSeed: task.GetHeadSeed(),
			Phase:    uint32(len(phases) - 1), Version: task.GetVersion() + rowCount, RowCount: rowCount,
			Shared: task.GetShared(), Row: head.GetWeights(), LocalState: head.GetLocalState(),
			RoundCount: task.GetRoundCount(), Cohort: task.GetCohort(), IsRequester: task.GetIsRequester(),
		})
		if err != nil {
			return nil, err
		}
		head = &apiv1.HeadResult{Weights: result.GetWeights(), LocalState: result.GetLocalState(), Losses: result.GetLosses()}
	}
	// A requester may draw its own style without a head. The error is not lease.ErrRejected, which would drop local_state.
	if !task.GetIsPreview() && !task.GetIsRequester() && slices.Equal(head.GetWeights(), initial.GetRow(0)) {
		return nil, fmt.Errorf("%s: the per-member tensors %q still have their initial values after the last round",
			HolderName, phases[len(phases)-1].GetTensors())
	}
	return head, nil
}
