package external

import (
	"context"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// HeadProgress is an unfinished head. It belongs to the local state that its last round has returned.
type HeadProgress struct {
	// Version has the final trunk. So has each later one, which only adds other members' heads.
	Version, RoundCount uint32
	Row                 []float32
}

// TrainHead is Execute for a head task. It continues from progress, and calls saveProgress, which may be nil, between two rounds.
func (t *Trainer) TrainHead(
	ctx context.Context, task *apiv1.TrainingTask, progress HeadProgress, saveProgress func(_ HeadProgress, localState []byte) error,
	checkWait func() error,
) (_ *apiv1.TrainingResult, cpuTime time.Duration, _ error) {
	head, err := trainHeadInRounds(t.layout, task.GetHead(), progress, saveProgress, func(round *apiv1.RoundTask) (*apiv1.RoundResult, error) {
		result, roundCPUTime, err := t.Execute(ctx, &apiv1.TrainingTask{Model: task.GetModel(), Style: task.GetStyle(), Round: round}, nil, checkWait)
		cpuTime += roundCPUTime
		return result.GetRound(), err
	})
	return &apiv1.TrainingResult{Head: head}, cpuTime, err
}

// trainHeadInRounds runs the manifest's per-member phase inside the studio, so a trainer needs no task other than rounds.
// A preview has only the phase's first round.
func trainHeadInRounds(
	layout *model.Layout, task *apiv1.HeadTask, progress HeadProgress, saveProgress func(HeadProgress, []byte) error,
	trainRound func(*apiv1.RoundTask) (*apiv1.RoundResult, error),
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
	firstRowCount := uint32(0)
	if progress.RoundCount > 0 && progress.RoundCount < roundCount && progress.Version <= task.GetVersion() {
		firstRowCount, head.Weights = progress.RoundCount, progress.Row
	}
	for rowCount := firstRowCount; rowCount < roundCount; rowCount++ {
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
		if saveProgress != nil && rowCount+1 < roundCount {
			if err := saveProgress(HeadProgress{task.GetVersion(), rowCount + 1, head.GetWeights()}, head.GetLocalState()); err != nil {
				return nil, err
			}
		}
	}
	// A requester may draw its own style without a head. The error is not lease.ErrRejected, which would drop local_state.
	if !task.GetIsPreview() && !task.GetIsRequester() && slices.Equal(head.GetWeights(), initial.GetRow(0)) {
		return nil, fmt.Errorf("%s: the per-member tensors %q still have their initial values after the last round",
			HolderName, phases[len(phases)-1].GetTensors())
	}
	return head, nil
}
