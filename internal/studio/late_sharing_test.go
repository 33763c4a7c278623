package studio

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestDelayedSharingCannotUndoARepeatedWithdrawal(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	owner := studios[0]
	startAgents(owner)
	withdrawal := &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}}
	buildWidening := func() *apiv1.SetLocalSharingRequest {
		style := callAgent(owner, owner.api.GetStatus, &apiv1.GetAgentStatusRequest{}).GetStyles()[0]
		return &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: true}, BaseTag: style.GetSharingTag()}
	}
	callAgent(owner, owner.api.SetSharing, withdrawal)
	delayed := buildWidening()
	callAgent(owner, owner.api.SetSharing, withdrawal)
	require.ErrorContains(t, getCallError(owner, owner.api.SetSharing, delayed), "has changed this style's sharing")
	callAgent(owner, owner.api.SetSharing, buildWidening())
}
