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
