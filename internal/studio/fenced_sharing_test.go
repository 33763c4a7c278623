package studio

import (
	"testing"

	"connectrpc.com/connect"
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
	require.False(t, clone.agent.consent.GetState().Sharing.GetIsSharedWithAll())
}

func TestChoiceOnAFencedAgentDoesNotUndoALaterWithdrawal(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	original := studios[0]
	startAgents(original)
	clone := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
	clone.startAgent()
	coordinatortest.WaitUntil(t, "the clone is fenced", clone.agent.mixes.IsFenced)
	require.NoError(t, clone.agent.consent.UpdateSharing(func(sharing *apiv1.Sharing) error {
		sharing.IsSharedWithAll = false
		return nil
	}))
	widening := &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: true}}
	_, err := clone.api.SetSharing(clone.ctx, connect.NewRequest(widening))
	require.ErrorContains(t, err, "is not in force for the studio")
	callAgent(original, original.api.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	require.True(t, original.agent.consent.WaitForConfirmation(original.ctx))
	original.stopAgent()
	require.True(t, clone.agent.consent.WaitForConfirmation(clone.ctx))
	remote, err := clone.agent.client.GetSharing(clone.ctx)
	require.NoError(t, err)
	require.False(t, remote.GetSharing().GetIsSharedWithAll())
}
