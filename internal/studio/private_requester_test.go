package studio

import (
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
