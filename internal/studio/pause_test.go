package studio

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func TestConfirmedPauseOutlastsARollbackOfTheHome(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	s.owner.stopAgent()
	oldHome := copyDirectory(t, s.owner.config.Home)
	startAgents(s.owner)
	s.setPaused(true)
	s.owner.stopAgent()
	s.owner.config.Home = oldHome
	mix := requester.createMix("")
	startAgents(s.owner)
	coordinatortest.WaitUntil(t, "the studio is paused", func() bool { return s.owner.getStatus().GetLimits().GetIsPaused() })
	s.owner.waitForPause(getNumberSelector(&apiv1.LocalMix{Mix: mix}).GetMix(), 1, "its owner has paused")
	require.Len(t, s.listUploads(), 1)

	s.setPaused(false)
	requester.requireHead(mix)
	s.owner.stopAgent()
	startAgents(s.owner)
	require.False(t, s.owner.getStatus().GetLimits().GetIsPaused())
}

func TestHistoryListsAResumeThatNeedsNoCoordinator(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	require.NoError(t, studio.pauseTraining())
	cluster.StopNode("node-1")
	for range 2 {
		require.False(t, callAgent(studio, studio.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)}).GetIsPaused())
	}
	history := callAgent(studio, studio.api.ListDecisions, &apiv1.ListDecisionsRequest{Limit: 2}).GetDecisions()
	require.Contains(t, history[0].GetSummary(), "paused")
	require.Contains(t, history[1].GetSummary(), "resumed")
}

func TestPauseWithholdsADeltaThatIsAlreadyTrained(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	training := member.blockRounds(0)
	startAgents(studios...)
	spec := requester.createMix("coats", "b").GetMix().GetSpec()
	training.waitUntilReached(t)
	require.NoError(t, member.pauseTraining())
	close(training.opened)
	_, err := member.agent.decisions.GetPolicy().CheckUpload(policy.Upload{Mix: spec})
	require.ErrorIs(t, err, policy.ErrForbidden)
	requester.waitForPause("coats", 1, "its owner has paused")
	member.requireNoUpload()

	callAgent(member, member.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)})
	requester.requireFinalState("coats", stateComplete)
}
