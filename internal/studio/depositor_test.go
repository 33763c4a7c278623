package studio

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestOneDepositServesMixesWhileTheAgentIsOff(t *testing.T) {
	s := newDepositScenario(t)
	early := s.addRequester("early")
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	late := s.addRequester("late")
	s.waitForDeposit("", 2)
	s.owner.stopAgent()
	first, second := early.requireHead(early.createMix("")), late.requireHead(late.createMix(""))
	require.Equal(t, first.GetDeposit().GetDigest(), second.GetDeposit().GetDigest())

	absent := s.addRequester("absent")
	waiting := absent.createMix("")
	requireNeed(t, waiting, apiv1.DepositNeed_DEPOSIT_NEED_KEY)
	startAgents(s.owner)
	require.Equal(t, first.GetDeposit().GetDigest(), absent.requireHead(waiting).GetDeposit().GetDigest())
	require.Len(t, s.listUploads(), 1)
}

func (s *depositScenario) deleteOnePair() {
	photoPaths, err := filepath.Glob(filepath.Join(s.directory, "photos", "*"))
	require.NoError(s.t, err)
	require.NoError(s.t, os.Remove(photoPaths[0]))
}

func (s *depositScenario) setPaused(isPaused bool) {
	callAgent(s.owner, s.owner.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: &isPaused})
}

// restrictStoppedHome needs no running agent, so only the coordinator can end the deposits.
func (s *depositScenario) restrictStoppedHome(sharing *apiv1.Sharing) {
	s.owner.stopAgent()
	_, isConfirmed, err := RestrictSharing(s.owner.ctx, s.owner.config.Home, "", sharing)
	require.NoError(s.t, err)
	require.True(s.t, isConfirmed)
}

func requireEndedDeposit(t *testing.T, requester *bareRequester, mix *apiv1.Mix) {
	t.Helper()
	_, err := requester.downloadDeposit(mix)
	require.NotNil(t, apiv1.FindRefusal(err), "the download has the error %v, expected a refusal", err)
}

// Each action concerns the default style. The style "anna" has started from it, so its deposit ends too.
func TestEachWithdrawalEndsTheDeposits(t *testing.T) {
	t.Parallel()
	for name, withdraw := range map[string]func(*depositScenario){
		"none":          func(s *depositScenario) { s.owner.setSharing(&apiv1.Sharing{}) },
		"narrower list": func(s *depositScenario) { s.owner.setSharing(&apiv1.Sharing{Studios: []string{"b"}}) },
		"approval":      func(s *depositScenario) { s.owner.setSharing(newApprovalSharing()) },
		"stopped home":  func(s *depositScenario) { s.restrictStoppedHome(&apiv1.Sharing{Studios: []string{"b"}}) },
		"pause":         func(s *depositScenario) { s.setPaused(true) },
		"leave":         func(s *depositScenario) { callAgent(s.owner, s.owner.api.Leave, &apiv1.LeaveRequest{}) },
		"revocation":    func(s *depositScenario) { require.NoError(s.t, s.cluster.Admin.RevokeStudio(s.owner.ctx, "a")) },
		"removal": func(s *depositScenario) {
			_, err := s.cluster.Admin.RemoveStudio(s.owner.ctx, "a")
			require.NoError(s.t, err)
		},
		"new invitation": func(s *depositScenario) {
			_, err := s.cluster.Admin.InviteAgain(s.owner.ctx, "a", time.Hour)
			require.NoError(s.t, err)
		},
		"deleted pair": func(s *depositScenario) {
			s.deleteOnePair()
			require.NoError(s.t, s.owner.agent.compute.Styles.WaitForNewScan(s.owner.ctx))
			require.True(s.t, s.owner.agent.decisions.WaitForConfirmation(s.owner.ctx))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDepositScenario(t)
			requester := s.addRequester("b")
			startAgents(s.owner)
			s.addChildStyle()
			var mixes []*apiv1.Mix
			for _, style := range []string{"", "anna"} {
				s.waitForDeposit(style, 1)
				mixes = append(mixes, requester.createMix(style))
				require.Empty(t, requester.requireHead(mixes[len(mixes)-1]).GetDeposit().GetHeader().GetParentStyles())
			}
			withdraw(s)
			for _, mix := range mixes {
				requireEndedDeposit(t, requester, mix)
			}
		})
	}
}
