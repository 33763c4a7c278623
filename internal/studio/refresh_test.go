package studio

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

// refreshDuringUpdate refreshes a mix while the one-time training of the member with updatedIndex is updated for an added pair. It
// returns both mixes once they are complete.
func refreshDuringUpdate(t *testing.T, updatedIndex int) (refreshed, original *apiv1.LocalMix) {
	_, studios := enrollStudios(t, 2)
	requester, studio, update := studios[0], studios[updatedIndex], newBarrier()
	addPair := studio.useGrowingData()
	studio.config.SlotCount = 2
	studio.config.Models[0].Pretrain = func(
		ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, reportProgress func(*apiv1.PretrainProgress),
	) (*apiv1.PretrainResult, error) {
		if len(task.GetPreviousBase()) > 0 {
			if err := update.waitUntilOpen(ctx); err != nil {
				return nil, err
			}
		}
		return studio.trainer.Pretrain(ctx, pairs, task, reportProgress)
	}
	startAgents(studios...)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	original = requester.requireFinalState("coats", stateComplete)
	addPair()
	update.waitUntilReached(t)
	callAgent(requester, requester.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: selector.GetMix(), Id: "refreshed"})
	requester.waitForMix("refreshed", "has ended or waits", func(mix *apiv1.LocalMix) bool {
		status := mix.GetMix().GetStatus()
		return status.GetState().IsFinal() || status.GetMembers()[updatedIndex].GetPauseReason() != ""
	})
	close(update.opened)
	return requester.requireFinalState("refreshed", stateComplete), original
}

func TestRefreshWaitsForTheTrainingOnTheStudiosNewPairs(t *testing.T) {
	refreshed, original := refreshDuringUpdate(t, 0)
	require.NotEqual(t, original.GetStyles()[0].GetRevision(), refreshed.GetStyles()[0].GetRevision())
	require.False(t, refreshed.GetIsOutdated())
}

func TestRefreshWaitsForTheTrainingOnAPartnersNewPairs(t *testing.T) {
	refreshed, original := refreshDuringUpdate(t, 1)
	require.NotEqual(t, original.GetStyles()[1].GetRevision(), refreshed.GetStyles()[1].GetRevision())
}
