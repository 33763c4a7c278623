package studio

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

// removeStandby returns the keys that the removed home keeps.
func (h *testHome) removeStandby(removed *testHome) *sealing.Keyring {
	callAgent(h.testStudio, h.api.RemoveStandby, &apiv1.StandbySelector{Name: "desk"})
	removed.stopAgent()
	removedKeys, err := sealing.OpenKeyring(removed.config.Home)
	require.NoError(h.t, err)
	require.NotEqual(h.t, removedKeys.GetPublicKey(), h.agent.keyring.GetPublicKey())
	return removedKeys
}

func (s *testStudio) waitForPin(requester *testStudio) {
	coordinatortest.WaitUntil(s.t, "the partner has pinned the requester's current key", func() bool {
		return bytes.Equal(s.agent.decisions.GetPolicy().GetPinnedKey(requester.agent.studio), requester.agent.keyring.GetPublicKey())
	})
}

func TestLiveMixesNeedNoApprovalAfterARemoval(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	partner := studios[1]
	startAgents(partner)
	laptop, desk := startHomes(studios[0])
	laptop.createMix("first", "b")
	laptop.requireFinalState("first", stateComplete)
	partner.agent.compute.SetSuspended(true)
	earlier := laptop.createMix("earlier", "b").GetMix().GetSpec()

	removedKeys := laptop.removeStandby(desk)
	partner.waitForPin(laptop.testStudio)
	require.Equal(t, laptop.agent.keyring.GetPublicKey(), partner.agent.decisions.GetPolicy().SelectHeadKey(earlier))
	partner.agent.compute.SetSuspended(false)
	require.False(t, removedKeys.CanOpenHeads(laptop.createMix("later", "b").GetMix().GetSpec()))
	laptop.requireGenerator("earlier", "a", "b")
	laptop.requireGenerator("later", "a", "b")
}

func TestDepositsServeAcrossARemovalAndThenHaveOnlyTheNewKey(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	requester, partner := studios[0], studios[1]
	laptop, desk := startHomes(requester.testStudio)
	startAgents(partner.testStudio)
	partner.waitForStandingDeposit("a")
	createMix := func(id string) *apiv1.MixSpec {
		request := newCreateRequest(id, "b")
		request.Model = testDepositModelName
		return callAgent(requester.testStudio, requester.api.CreateMix, request).GetMix().GetSpec()
	}
	earlier := createMix("earlier")
	requester.requireFinalState("earlier", stateComplete)
	partner.stopAgent()

	removedKeys := laptop.removeStandby(desk)
	createMix("offline")
	requester.requireFinalState("offline", stateComplete)

	startAgents(partner.testStudio)
	partner.waitForPin(requester.testStudio)
	partner.waitForStandingDeposit("a")
	require.Positive(t, partner.agent.decisions.GetPolicy().ReplacedPinCount, "no later deposit has the group key")
	download, err := requester.agent.client.GetDeposit(requester.ctx, earlier.GetNumber(), 1)
	require.NoError(t, err)
	_, err = requester.agent.keyring.OpenDepositHead(earlier, 1, download)
	require.NoError(t, err)
	_, err = removedKeys.OpenDepositHead(earlier, 1, download)
	require.ErrorContains(t, err, "authentication failed")
}
