package studio

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

func TestRemovedStudioHasNoKeyOfALaterDeposit(t *testing.T) {
	s := newDepositScenario(t)
	staying, removed := s.addRequester("staying"), s.addRequester("removed")
	startAgents(s.owner)
	s.addChildStyle()
	s.waitForDeposit("", 2)
	s.waitForDeposit("anna", 2)
	heldKey := removed.requireHead(removed.createMix("")).GetWrappedKey()
	require.Equal(t, heldKey, removed.requireHead(removed.createMix("anna")).GetWrappedKey(), "both styles have the group key")

	_, err := s.cluster.Admin.RemoveStudio(s.owner.ctx, "removed")
	require.NoError(t, err)
	writeStyle(t, filepath.Join(s.directory, dataset.StylesDirectory, "bea"), 3, ownerPairCount)
	s.owner.waitForBase("bea", ownerPairCount, hasSourceCount(2))
	callAgent(s.owner, s.owner.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "bea", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	s.waitForDeposit("bea", 1)
	staying.requireHead(staying.createMix("anna"))
	mix := staying.createMix("bea")
	download, spec := staying.requireHead(mix), mix.GetSpec()
	spec.Request.HeadKey, download.WrappedKey = removed.keyring.GetPublicKey(), heldKey
	_, err = removed.keyring.OpenDepositHead(spec, 1, download)
	require.ErrorContains(t, err, "authentication failed")
}
