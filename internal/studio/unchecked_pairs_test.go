package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
)

func (s *depositScenario) waitUntilDepositsEnd() {
	coordinatortest.WaitUntil(s.t, "the deposits have ended", func() bool {
		response, err := s.owner.agent.client.ListDeposits(s.owner.ctx)
		return err == nil && len(response.GetDeposits()) == 0
	})
}

func TestMixWaitsForADirectoryThatReturns(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	startAgents(s.owner)
	revision := s.waitForDeposit("", 1).GetRevision()
	require.NoError(t, os.Rename(s.directory, s.directory+"-deleted"))
	s.waitUntilDepositsEnd()
	mix := requester.createMix("")
	requireNeed(t, mix, apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT)
	require.NoError(t, os.Rename(s.directory+"-deleted", s.directory))
	require.Equal(t, revision, requester.requireHead(mix).GetDeposit().GetStyleRevision())
}

func TestStaleHomeEndsDepositsUntilTheCompleteHomeReturns(t *testing.T) {
	s := newDepositScenario(t)
	s.addRequester("b")
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	s.owner.stopAgent()
	completeHome, staleHome := s.owner.config.Home, copyDirectory(t, s.owner.config.Home)
	startAgents(s.owner)
	require.NoError(t, s.owner.agent.decisions.Restrict(&policypb.Record{Summary: "a decision that the copy lacks"}))
	s.waitUntilConfirmed()
	s.waitForDeposit("", 1)
	s.owner.stopAgent()

	s.owner.config.Home = staleHome
	startAgents(s.owner)
	s.waitUntilDepositsEnd()
	s.owner.stopAgent()

	s.owner.config.Home = completeHome
	startAgents(s.owner)
	current, err := s.owner.agent.decisions.WaitUntil(s.owner.ctx, func(current *policy.Policy) bool { return current.IsSynchronized })
	require.NoError(t, err)
	require.True(t, current.IsCurrent())
	s.waitForDeposit("", 1)
}

func TestStandbyTracksTheDirectoryOfItsJoin(t *testing.T) {
	s := newDepositScenario(t)
	laptop := startLaptop(s.owner)
	desk := &testHome{testStudio: newTestStudio(t, t.TempDir(), laptop.trainer.rowValue, laptop.config.Models[0].Definition)}
	desk.config.Data = nil
	err := joinAsStandby(laptop.ctx, standby.JoinRequest{Token: laptop.addStandby(), Home: desk.config.Home, DataDirectory: s.directory})
	require.NoError(t, err)
	desk.startRoles()
	coordinatortest.WaitUntil(t, "the standby has scanned its directory", func() bool {
		_, err := os.Stat(filepath.Join(pki.GetStateDirectory(desk.config.Home), "data-directory-v1"))
		return err == nil
	})
	require.Nil(t, desk.current.Load())
}
