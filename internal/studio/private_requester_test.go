package studio

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestRequesterStopsUploadingAtItsWithdrawal(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	blocker := requester.blockRounds(1)
	startAgents(studios...)
	requester.createMix("coats", "b")
	blocker.waitUntilReached(t)
	callAgent(requester, requester.api.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	close(blocker.opened)
	member := requester.requireFinalState("coats", stateComplete).GetMix().GetStatus().GetMembers()[0]
	require.EqualValues(t, 1, member.GetContributionCount())
	deltas, _ := requester.readLedger()
	require.Len(t, deltas, 1)
}

func TestExternalMixNeedsASharedStyle(t *testing.T) {
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	requester, request := studios[0], newCreateRequest("coats", "b")
	startAgents(requester)
	callAgent(requester, requester.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	request.Model = externalModelName
	callAgent(requester, requester.api.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	require.ErrorContains(t, getCallError(requester, requester.api.CreateMix, request), "sketchmix studio share")
	callAgent(requester, requester.api.SetSharing,
		&apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{Studios: []string{"b"}, RequiresApproval: true}})
	require.False(t, callAgent(requester, requester.api.CreateMix, request).GetMix().GetStatus().GetMembers()[0].GetIsPrivate())
}

// An agent of 88e3997, and any agent below feature level 4, creates mixes whose quorum counts a private requester.
func TestPrivateRequesterFillsItsQuorumWithZeros(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios...)
	requester.setSharing(&apiv1.Sharing{})
	_, err := requester.agent.client.CreateMix(requester.ctx, &apiv1.MixRequest{
		Id: "coats", Model: testModelName, HeadKey: requester.agent.keyring.GetPublicKey(),
		Cohort: []*apiv1.Share{{Studio: "a", WeightPpm: 1}, {Studio: "b", WeightPpm: 1}},
	})
	require.NoError(t, err)
	requester.requireFinalState("coats", stateComplete)
	rounds, generators := requester.trainer.getTasks()
	require.False(t, slices.ContainsFunc(rounds, func(task *apiv1.RoundTask) bool { return task.GetPhase() == 0 }))
	require.InDelta(t, averagedRoundCount*0.5, generators[0].GetShared()[0], 0.1)
}
