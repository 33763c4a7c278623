package studio

import (
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
)

// addAccess adds what restrictAccess ends.
func (s *testStudio) addAccess() {
	for _, name := range []string{"anna", "bert"} {
		callAgent(s, s.api.AddAccount, &apiv1.Account{Name: name})
		callAgent(s, s.api.AddWorker, &apiv1.WorkerSelector{Name: name})
	}
	callAgent(s, s.api.SetWorkerPermission, &apiv1.WorkerPermission{Name: "anna", AllowsSketches: true})
}

// restrictAccess makes the calls concurrently, because each may wait for the coordinator. It returns their errors.
func (s *testStudio) restrictAccess(api apiv1connect.AgentServiceClient, furtherCalls ...func() error) []error {
	calls := append([]func() error{
		func() error { return getCallError(s, api.ResetToken, &apiv1.Account{Name: "anna"}) },
		func() error { return getCallError(s, api.RemoveAccount, &apiv1.Account{Name: "bert"}) },
		func() error { return getCallError(s, api.SetWorkerPermission, &apiv1.WorkerPermission{Name: "anna"}) },
		func() error { return getCallError(s, api.RevokeWorker, &apiv1.WorkerSelector{Name: "bert"}) },
	}, furtherCalls...)
	errs := make([]error, len(calls))
	var group sync.WaitGroup
	for index, call := range calls {
		group.Go(func() { errs[index] = call() })
	}
	group.Wait()
	return errs
}

func TestRevocationsOnAFencedAgentFail(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	original := studios[0]
	original.config.WorkerListenAddress = "127.0.0.1:0"
	startAgents(original)
	original.addAccess()
	original.stopAgent()
	clone := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
	startAgents(original)
	clone.startAgent()
	coordinatortest.WaitUntil(t, "the clone is fenced", clone.agent.mixes.IsFenced)
	for _, err := range clone.restrictAccess(clone.api) {
		assert.ErrorContains(t, err, notInForceMessage)
	}
}

func TestCutOffAgentStoresEveryRestriction(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	laptop.addAccess()
	cluster.StopNode("node-1")
	desk.stopAgent()
	_, ownerToken, err := agentclient.ReadAddress(laptop.config.Home)
	require.NoError(t, err)
	studio, owner := laptop.testStudio, laptop.newDirectClient(ownerToken)
	settings := &apiv1.StudioPolicy{ForbidsUnsharedRequests: new(true), HoldsAdditions: new(true), AllowsOfflineUse: new(false)}
	for _, err := range studio.restrictAccess(owner,
		func() error {
			return getCallError(studio, owner.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(true)})
		},
		func() error { return getCallError(studio, owner.UpdatePolicy, settings) },
	) {
		assert.Equal(t, apiv1.AgentErrorCode_AGENT_ERROR_CODE_OUTCOME_UNKNOWN, rpc.FindDetail[*apiv1.AgentError](err).GetCode(), err)
	}
	requireNotActing(t, getCallError(studio, owner.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)}))
	requireNotActing(t, getCallError(studio, owner.UpdatePolicy, &apiv1.StudioPolicy{Description: new("Flats")}))
	requireNotActing(t, getCallError(studio, owner.Draw, &apiv1.DrawRequest{Correction: &apiv1.CorrectionFiles{}}))

	status, workers := laptop.getStatus(), laptop.agent.compute.ListWorkers()
	require.True(t, status.GetLimits().GetIsPaused() && status.GetPolicy().GetForbidsUnsharedRequests() && status.GetPolicy().GetHoldsAdditions())
	require.False(t, status.GetPolicy().GetAllowsOfflineUse())
	require.Empty(t, status.GetPolicy().GetDescription())
	require.Len(t, workers, 1)
	require.False(t, workers[0].GetAllowsSketches())
}

func (h *testHome) readEnforcedSharing() *apiv1.Sharing {
	credentials, err := pki.OpenCredentials(h.config.Home)
	require.NoError(h.t, err)
	var sharing *apiv1.Sharing
	require.NoError(h.t, useDecisionLog(h.t.TempDir(), credentials, nil, func(_ *decisions.Log, cluster *client.Client) error {
		response, err := cluster.GetSharing(h.ctx)
		sharing = response.GetSharing()
		return err
	}))
	return sharing
}

func TestWaitingStandbyStoresRestrictions(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	laptop.stopAgent()
	desk.waitUntilReady()
	desk.stopAgent()
	laptop.startRoles()
	var response *apiv1.SetLocalSharingResponse
	coordinatortest.WaitUntil(t, "the standby has committed the restriction", func() bool {
		if _, _, err := agentclient.ReadAddress(laptop.config.Home); err == nil {
			response, _ = restrictHome(laptop.ctx, laptop.config.Home, &apiv1.Sharing{Studios: []string{"b"}})
		}
		return response.GetIsConfirmed()
	})
	require.Nil(t, laptop.current.Load())
	require.Equal(t, []string{"b"}, laptop.readEnforcedSharing().GetStudios())

	url, _, err := agentclient.ReadAddress(laptop.config.Home)
	require.NoError(t, err)
	stranger := apiv1connect.NewAgentServiceClient(http.DefaultClient, url+agentclient.HomeServicePrefix)
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(getCallError(laptop.testStudio, stranger.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(true)})))

	desk.startRoles()
	desk.waitForAgent("the agent has the standby's record", func(status *apiv1.AgentStatus) bool {
		return status.GetStandby().GetIsSynchronized() && desk.agent.decisions.GetPolicy().IsCurrent()
	})
	require.Equal(t, []string{"b"}, desk.getStatus().GetSharing().GetStudios())
}

func TestOutdatedHomeCommitsOnlyTheStatedRestriction(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	member := studios[0]
	startAgents(member)
	member.setSharing(&apiv1.Sharing{Studios: []string{"b"}, RequiresApproval: true, Terms: &apiv1.Terms{ForbidsExport: true}})
	member.stopAgent()
	outdatedHome := copyDirectory(t, member.config.Home)
	startAgents(member)
	member.setSharing(&apiv1.Sharing{Studios: []string{"b", "c", "e"}, Terms: &apiv1.Terms{}})
	member.stopAgent()

	var response *apiv1.SetLocalSharingResponse
	coordinatortest.WaitUntil(t, "the restriction is confirmed", func() bool {
		response, _ = restrictHome(member.ctx, outdatedHome, &apiv1.Sharing{Studios: []string{"b", "c", "d"}})
		return response.GetIsConfirmed()
	})
	for _, sharing := range []*apiv1.Sharing{response.GetSharing(), (&testHome{testStudio: member}).readEnforcedSharing()} {
		require.Equal(t, []string{"b", "c"}, sharing.GetStudios())
		require.False(t, sharing.HasSafeguards())
	}
}

func TestPromotedStandbyThatNeverFollowedIsNoUpgradedHome(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	desk, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(t, err)
	credentials, err := pki.OpenCredentials(desk.config.Home)
	require.NoError(t, err)
	require.NoError(t, useDecisionLog(desk.config.Home, credentials, nil, func(log *decisions.Log, _ *client.Client) error {
		require.Equal(t, apiv1.OfflineUse_OFFLINE_USE_ALLOWED, log.GetPolicy().GetOfflineUse(""))
		require.Len(t, log.GetPolicy().Records, 1, "only the join, which the agent has too")
		return nil
	}))
}

func TestHomeThatOnlyJoinedWithAnEarlierReleaseAsksAboutOfflineUse(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	member := studios[0]
	credentials, err := pki.OpenCredentials(member.config.Home)
	require.NoError(t, err)
	require.NoError(t, credentials.UpdateProfile(func(profile *pki.Profile) { profile.HasOfflineUseNotice = false }))
	startAgents(member)
	require.True(t, member.agent.decisions.GetPolicy().IsOfflineUseUndecided())
	callAgent(member, member.api.UpdatePolicy, &apiv1.StudioPolicy{AllowsOfflineUse: new(true)})
	require.Equal(t, apiv1.OfflineUse_OFFLINE_USE_ALLOWED, member.agent.decisions.GetPolicy().GetOfflineUse(""))
}
