package studio

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestWithdrawalOnAFencedAgentFails(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	startAgents(studios...)
	clone := newTestStudio(t, copyDirectory(t, studios[0].config.Home), 7, studios[0].config.Models[0].Definition)
	clone.startAgent()
	coordinatortest.WaitUntil(t, "the clone is fenced", clone.agent.mixes.IsFenced)
	_, err := clone.api.SetSharing(clone.ctx, connect.NewRequest(&apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}}))
	require.ErrorContains(t, err, "is not in force for the studio")
	require.False(t, clone.agent.decisions.GetPolicy().Sharing.GetIsSharedWithAll())
}

func TestChoiceOnAFencedAgentDoesNotUndoALaterWithdrawal(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	original := studios[0]
	startAgents(original)
	clone := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
	clone.startAgent()
	coordinatortest.WaitUntil(t, "the clone is fenced", clone.agent.mixes.IsFenced)
	clone.restrictSharing(&apiv1.Sharing{})
	widening := &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: true}}
	_, err := clone.api.SetSharing(clone.ctx, connect.NewRequest(widening))
	require.ErrorContains(t, err, "is not in force for the studio")
	callAgent(original, original.api.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	require.True(t, original.agent.decisions.WaitForConfirmation(original.ctx))
	original.stopAgent()
	coordinatortest.WaitUntil(t, "the clone has reported", clone.isSynchronized)
	remote, err := clone.agent.client.GetSharing(clone.ctx)
	require.NoError(t, err)
	require.False(t, remote.GetSharing().GetIsSharedWithAll())
}

func TestVetoPolicyAndDescriptionOnAFencedAgentFail(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, original := studios[0], studios[1]
	startAgents(studios...)
	original.setSharing(&apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true})
	selector := getNumberSelector(requester.createMix("coats", "b"))
	original.waitForMix(selector.GetMix(), "is recorded", func(*apiv1.LocalMix) bool { return true })
	original.stopAgent()
	clone := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
	startAgents(original)
	coordinatortest.WaitUntil(t, "the original acts", original.isSynchronized)
	clone.startAgent()
	coordinatortest.WaitUntil(t, "the clone is fenced", clone.agent.mixes.IsFenced)
	vetoResult := make(chan error, 1)
	go func() {
		_, err := clone.api.VetoMix(clone.ctx, connect.NewRequest(selector))
		vetoResult <- err
	}()
	for _, policy := range []*apiv1.StudioPolicy{{ForbidsUnsharedRequests: new(true)}, {Description: new("Flats")}} {
		_, err := clone.api.UpdatePolicy(clone.ctx, connect.NewRequest(policy))
		assert.ErrorContains(t, err, "is not in force for the studio")
	}
	require.ErrorContains(t, <-vetoResult, "is not in force for the studio")
}
