package studio

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const notInForceMessage = "is not in force for the studio"

// startAgentWithDirectory starts an agent whose data directory has the subdirectory "photos".
func (s *testStudio) startAgentWithDirectory() {
	directory := s.t.TempDir()
	writeStyle(s.t, directory, 1, dataset.MinPairCount)
	s.config.Data = styles.DirectorySource(directory)
	s.startAgent()
	require.NoError(s.t, s.agent.compute.Styles.WaitUntilUsable(s.ctx, ""))
}

func getCallError[Request, Response any](
	studio *testStudio, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) error {
	_, err := method(coordinatortest.NewContext(studio.t), connect.NewRequest(request))
	return err
}

// makeDecisions calls the methods concurrently, because each may wait for the coordinator. It returns their errors by command.
func (s *testStudio) makeDecisions() map[string]error {
	var group sync.WaitGroup
	var shareErr, policyErr, describeErr, pauseErr error
	group.Go(func() {
		shareErr = getCallError(s, s.api.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	})
	group.Go(func() {
		policyErr = getCallError(s, s.api.UpdatePolicy, &apiv1.StudioPolicy{ForbidsUnsharedRequests: new(true)})
	})
	group.Go(func() {
		describeErr = getCallError(s, s.api.UpdatePolicy, &apiv1.StudioPolicy{Description: new("Flats")})
	})
	group.Go(func() { pauseErr = s.pauseTraining() })
	group.Wait()
	require.False(s.t, s.agent.decisions.GetPolicy().Sharing.GetIsSharedWithAll())
	require.True(s.t, s.agent.compute.GetLimits().GetIsPaused())
	return map[string]error{"share": shareErr, "policy": policyErr, "describe": describeErr, "pause": pauseErr}
}

func (s *testStudio) requireDecisionsNotInForce() {
	for command, err := range s.makeDecisions() {
		assert.ErrorContains(s.t, err, notInForceMessage, command)
	}
	// Neither a query nor a limit of this machine is a decision for the studio.
	callAgent(s, s.api.UpdatePolicy, &apiv1.StudioPolicy{})
	callAgent(s, s.api.UpdateLimits, &apiv1.ComputeLimits{SlotCount: new(uint32(2))})
}

func (s *testStudio) requireDecisionsInForce() {
	for command, err := range s.makeDecisions() {
		assert.NoError(s.t, err, command)
	}
}

func (s *testStudio) waitUntilRefused() {
	coordinatortest.WaitUntil(s.t, "the session is refused", func() bool { return s.agent.mixes.GetSessionRefusal() != "" })
}

func (s *testStudio) pauseTraining() error {
	return getCallError(s, s.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(true)})
}

func TestDecisionsOnAnAgentWithAReplacedKeyFail(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	replaced := studios[0]
	startAgents(replaced)
	cluster.EnrollStudio("a")
	replaced.waitUntilRefused()
	replaced.requireDecisionsNotInForce()
	require.ErrorContains(t, getCallError(replaced, replaced.api.Leave, &apiv1.LeaveRequest{}), notInForceMessage)
}

func TestDecisionsOnARefusedAgentFailDuringAnOutage(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	replaced := studios[0]
	cluster.EnrollStudio("a")
	replaced.startAgent()
	replaced.waitUntilRefused()
	cluster.StopNode("node-1")
	replaced.requireDecisionsNotInForce()
}

func TestDecisionsOnARefusedAgentFailAfterARestartDuringAnOutage(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	replaced, original := studios[0], studios[1]
	clone := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
	startAgents(original)
	cluster.EnrollStudio("a")
	replaced.startAgent()
	clone.startAgent()
	for _, refused := range []*testStudio{replaced, clone} {
		refused.waitUntilRefused()
		refused.stopAgent()
	}
	cluster.StopNode("node-1")
	for _, refused := range []*testStudio{replaced, clone} {
		refused.startAgent()
		refused.requireDecisionsNotInForce()
	}
}

func TestStoredRefusalEndsWithANewKeyOrASession(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	rejoined, accepted := studios[0], studios[1]
	startAgents(rejoined)
	require.NoError(t, cluster.Admin.RevokeStudio(rejoined.ctx, "a"))
	rejoined.waitUntilRefused()
	rejoined.stopAgent()
	invitation, err := cluster.Admin.InviteAgain(rejoined.ctx, "a", time.Hour)
	require.NoError(t, err)
	_, err = enrollment.Join(rejoined.ctx, enrollment.JoinRequest{
		Token: invitation.Token, Home: rejoined.config.Home, Sharing: &apiv1.Sharing{},
	})
	require.NoError(t, err)

	startAgents(accepted)
	require.NoError(t, accepted.agent.store.PutSessionRefusal(accepted.agent.credentials.GetIdentity().KeyFingerprint, "outdated"))
	accepted.stopAgent()
	startAgents(accepted)
	accepted.stopAgent()

	cluster.StopNode("node-1")
	for _, studio := range studios {
		studio.startAgent()
		require.NoError(t, studio.pauseTraining())
	}
}

func TestDecisionsOnTheActingAgentSucceedDuringAnOutage(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	startAgents(studios...)
	cluster.StopNode("node-1")
	studios[0].requireDecisionsInForce()
}

func TestDecisionsOfARemovedStudioSucceedUntilAnotherHomeJoins(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	removed := studios[0]
	startAgents(removed)
	callAgent(removed, removed.api.Leave, &apiv1.LeaveRequest{})
	removed.waitUntilRemoved()
	coordinatortest.WaitUntil(t, "a pause succeeds", func() bool { return removed.pauseTraining() == nil })
	cluster.EnrollStudio("a")
	require.ErrorContains(t, removed.pauseTraining(), notInForceMessage)
}

func (s *testStudio) waitUntilRemoved() {
	coordinatortest.WaitUntil(s.t, "the session reports the removal", func() bool {
		return strings.Contains(s.agent.mixes.GetSessionStatus().Problem, "was removed")
	})
}

func TestRemovedStudioDecidesOfflineUnlessAnotherHomeJoined(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	removed, replaced := studios[0], studios[1]
	startAgents(studios...)
	for _, studio := range studios {
		callAgent(studio, studio.api.Leave, &apiv1.LeaveRequest{})
		studio.waitUntilRemoved()
	}
	replaced.stopAgent()
	cluster.EnrollStudio("b")
	replaced.startAgent()
	coordinatortest.WaitUntil(t, "the key is refused", func() bool { return replaced.agent.mixes.GetSessionStatus().Problem != "" })
	cluster.StopNode("node-1")
	require.NoError(t, removed.pauseTraining())
	require.ErrorContains(t, replaced.pauseTraining(), notInForceMessage)
	removed.stopAgent()
	removed.startAgent()
	removed.requireDecisionsInForce()
}

func TestDecisionOnAStartingCloneFailsUntilThatAgentActs(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	original := studios[0]
	clone := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
	startAgents(original)
	clone.startAgent()
	startTime := time.Now()
	if err := clone.pauseTraining(); err != nil {
		require.ErrorContains(t, err, notInForceMessage)
	} else { // On a stalled host, the coordinator's answer can arrive after the timeout.
		require.GreaterOrEqual(t, time.Since(startTime), decisions.ConfirmationTimeout)
	}
	original.stopAgent()
	coordinatortest.WaitUntil(t, "the clone acts", clone.isSynchronized)
	clone.requireDecisionsInForce()
}

func TestStyleChangesOnAFencedAgentFail(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	original := studios[0]
	clone := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
	startAgents(original)
	clone.startAgentWithDirectory()
	coordinatortest.WaitUntil(t, "the clone is fenced", clone.agent.mixes.IsFenced)
	definition := &apiv1.DefineStyleRequest{Name: "client", Subdirectories: []string{"photos"}}
	assert.ErrorContains(t, getCallError(clone, clone.api.DefineStyle, definition), notInForceMessage)
	removal := &apiv1.RemoveStyleRequest{Name: "client", AllowsWiderSharing: true}
	require.ErrorContains(t, getCallError(clone, clone.api.RemoveStyle, removal), notInForceMessage)
}
