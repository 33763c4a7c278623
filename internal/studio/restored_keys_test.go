package studio

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// restartWithoutKeys restarts the agent as in a home that has joined again. The result restores the sealing keys, as a backup from
// before every mix does.
func (s *testStudio) restartWithoutKeys() (restoreKeys func()) {
	archived := s.t.TempDir()
	require.NoError(s.t, os.Mkdir(pki.GetIdentityDirectory(archived), 0o700))
	require.NoError(s.t, os.Link(sealing.GetKeyringPath(s.config.Home), sealing.GetKeyringPath(archived)))
	s.removeSummaries()
	s.restartWithout(filepath.Base(sealing.GetKeyringPath("")))
	return func() {
		s.stopAgent()
		require.NoError(s.t, sealing.MergeKeyrings(archived, s.config.Home))
		startAgents(s)
	}
}

func (s *testStudio) waitForRecord(mix *apiv1.Mix, condition func(*storepb.MixRecord) bool) {
	coordinatortest.WaitUntil(s.t, "the mix has the expected record", func() bool {
		record, err := s.agent.store.GetMix(mix.GetSpec().GetNumber())
		return err == nil && record != nil && condition(record)
	})
}

func TestLiveMixHasItsBlendAfterItsKeyIsRestored(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	requester.agent.compute.SetSuspended(true)
	mix, err := requester.agent.mixes.CreateMix(requester.ctx, newPartnerRequest())
	require.NoError(t, err)
	restoreKeys := requester.restartWithoutKeys()
	requester.waitForRecord(mix, func(record *storepb.MixRecord) bool { return len(record.GetOwnStyles()) == 0 })
	restoreKeys()
	requester.requireBlend("coats", partnerBlend)
}

func TestGeneratorIsTrainedAgainAfterItsKeyIsRestored(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	divided, err := requester.agent.mixes.CreateMix(requester.ctx, newPartnerRequest())
	require.NoError(t, err)
	request := newPartnerRequest()
	request.Mix.Id, request.OwnStyles = "undivided", nil
	undivided, err := requester.agent.mixes.CreateMix(requester.ctx, request)
	require.NoError(t, err)
	requester.requireFinalState("coats", stateComplete)
	requester.requireFinalState("undivided", stateComplete)
	restoreKeys := requester.restartWithoutKeys()
	for _, mix := range []*apiv1.Mix{divided, undivided} {
		requester.waitForRecord(mix, func(record *storepb.MixRecord) bool { return record.GetRecoveryError() != "" })
	}
	restoreKeys()
	requester.requireBlend("coats", partnerBlend)
	requester.requireBlend("undivided", map[string]float64{"a/anna": 0.8, "b": 0.2})
}

func TestMixWithAnUndecryptableBlendIsBlocked(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	request := newPartnerRequest().Mix
	request.HeadKey, request.SealedOwnStyles = requester.agent.keyring.GetPublicKey(), make([]byte, 156)
	_, err := requester.agent.client.CreateMix(requester.ctx, request)
	require.NoError(t, err)
	var status *apiv1.MixStatus
	coordinatortest.WaitUntil(t, "the mix is paused or has ended", func() bool {
		number, _ := requester.agent.store.FindMix("coats")
		record, _ := requester.agent.store.GetMix(number)
		status = record.GetMix().GetStatus()
		return status.GetState().IsFinal() || (status != nil && strings.Contains(status.GetMembers()[0].GetPauseReason(), "lacks the key"))
	})
	require.False(t, status.GetState().IsFinal())
}

func TestUnverifiedBlendTakesRestoredStylesOnlyUntilTrained(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	// 178d49d sent no sealed_own_styles, and stored them by ID.
	createMix := func(id string) *apiv1.Mix {
		request := newPartnerRequest().Mix
		request.Id, request.HeadKey = id, requester.agent.keyring.GetPublicKey()
		mix, err := requester.agent.client.CreateMix(requester.ctx, request)
		require.NoError(t, err)
		return mix
	}
	createMix("trained")
	requester.requireFinalState("trained", stateComplete)
	requester.agent.compute.SetSuspended(true)
	requester.waitForRecord(createMix("coats"), (*storepb.MixRecord).GetIsBlendUnverified)
	requester.stopAgent()
	requester.putMigratedOwnStyles("coats", "trained")
	startAgents(requester)
	requester.requireBlend("coats", partnerBlend)
	require.False(t, requester.requireFinalState("coats", stateComplete).GetIsBlendUnverified())
	trained := requester.requireFinalState("trained", stateComplete)
	require.True(t, trained.GetIsBlendUnverified())
	require.Len(t, trained.GetStyles(), 2)
}
