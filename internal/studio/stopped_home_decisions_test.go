package studio

import (
	"bytes"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
)

func (s *testStudio) openHomeService() apiv1connect.AgentServiceClient {
	service, err := OpenHomeService(s.config.Home)
	require.NoError(s.t, err)
	return service
}

func TestResetInAStoppedHomeEndsTheSuccessorsToken(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	maria := &apiv1.Account{Name: "maria"}
	callAgent(laptop.testStudio, laptop.api.AddAccount, maria)
	laptop.stopAgent()
	desk.waitUntilReady()
	endedToken := callAgent(desk.testStudio, desk.api.ResetToken, maria).GetToken()
	response, err := laptop.openHomeService().ResetToken(t.Context(), connect.NewRequest(maria))
	require.NoError(t, err)
	laptop.startRoles()
	desk.waitForStandby()
	require.False(t, desk.acceptsToken(endedToken))
	require.True(t, desk.acceptsToken(response.Msg.GetToken()))
}

func TestResetInARecoveryCopyIsNotReportedAsInForce(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	live, maria := studios[0], &apiv1.Account{Name: "maria"}
	live.startSynchronizedAgent()
	callAgent(live, live.api.AddAccount, maria)
	response, err := live.restoreNewHome(live.writeStudioArchive()).openHomeService().ResetToken(t.Context(), connect.NewRequest(maria))
	require.NoError(t, err)
	require.Equal(t, "false", response.Header().Get(agentclient.ConfirmedHeader))
}

func TestResumeThatOnlyTheLogHasEndsThePause(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	callAgent(studio, studio.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(true)})
	require.NoError(t, studio.agent.decisions.Restrict(studio.agent.decisions.GetPolicy().BuildResume())) // As release 2f407166 leaves it.
	studio.stopAgent()
	studio.startSynchronizedAgent()
	require.False(t, studio.getStatus().GetLimits().GetIsPaused())
}

func TestVetoNeedsNoAgent(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	requester.blockGenerators()
	startAgents(studios...)
	known := getNumberSelector(requester.createMix("known", "b"))
	member.waitForMix(known.GetMix(), "the member has the mix", func(*apiv1.LocalMix) bool { return true })
	member.stopAgent()
	service := member.openHomeService()
	response, err := service.VetoMix(t.Context(), connect.NewRequest(getNumberSelector(requester.createMix("later", "b"))))
	require.NoError(t, err)
	require.Equal(t, "true", response.Header().Get(agentclient.ConfirmedHeader))
	require.False(t, response.Msg.GetMix().GetStatus().GetMembers()[1].IsActive())
	_, err = service.VetoMix(t.Context(), connect.NewRequest(&apiv1.MixSelector{Mix: "999"}))
	require.ErrorContains(t, err, "not the number of another studio's mix")

	cluster.StopNode("node-1")
	response, err = service.VetoMix(t.Context(), connect.NewRequest(known))
	require.NoError(t, err)
	require.Equal(t, "false", response.Header().Get(agentclient.ConfirmedHeader))
	cluster.StartNode("node-1")
	member.startAgent()
	member.waitForMix(known.GetMix(), "the coordinator has dropped the member", func(mix *apiv1.LocalMix) bool {
		return mix.GetIsVetoed() && !mix.GetMix().GetStatus().GetMembers()[1].IsActive()
	})
}

func TestDisablingAModelNeedsNoAgent(t *testing.T) {
	studio := startStudiosWithWorkerPort(t, nil, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	selector := &apiv1.ModelSelector{Name: externalModelName}
	callAgent(studio, studio.api.EnableModel, selector)
	studio.stopAgent()
	_, err := studio.openHomeService().DisableModel(t.Context(), connect.NewRequest(&apiv1.ModelSelector{Name: testModelName}))
	require.ErrorContains(t, err, "no external model")
	response, err := studio.openHomeService().DisableModel(t.Context(), connect.NewRequest(selector))
	require.NoError(t, err)
	require.Equal(t, "true", response.Header().Get(agentclient.ConfirmedHeader))
	studio.startSynchronizedAgent()
	require.Len(t, studio.agent.compute.ListModels(), 1)
}

func TestRevocationEndsAnEarlierReplacementThatArrivesLater(t *testing.T) {
	live := startStudiosWithWorkerPort(t, nil, newTestModel(t, testModelName, time.Hour))
	maria, worker := &apiv1.Account{Name: "maria"}, &apiv1.WorkerSelector{Name: "desk"}
	addBoth := func(studio *testStudio) string {
		callAgent(studio, studio.api.AddWorker, worker)
		return callAgent(studio, studio.api.AddAccount, maria).GetToken()
	}
	revokeBoth := func(studio *testStudio) {
		callAgent(studio, studio.api.RevokeWorker, worker)
		callAgent(studio, studio.api.RemoveAccount, maria)
	}
	addBoth(live)
	stale := live.restoreNewHome(live.writeStudioArchive()).testStudio
	revokeBoth(live)
	replacedToken, archive := addBoth(live), live.writeStudioArchive()
	live.stopAgent()
	stale.config.WorkerListenAddress = "127.0.0.1:0"
	stale.startSynchronizedAgent()
	permission := &apiv1.WorkerPermission{Name: "desk", AllowsSketches: true}
	require.ErrorContains(t, getCallError(stale, stale.api.SetWorkerPermission, permission), "no worker is named", "it is suspended")
	revokeBoth(stale)
	latestToken := addBoth(stale)
	stale.stopAgent()
	_, err := backup.RestoreArchive(bytes.NewReader(archive), stale.config.Home)
	require.NoError(t, err)
	for range 2 { // The first start renames one of the two accounts.
		stale.startSynchronizedAgent()
		require.False(t, stale.acceptsToken(replacedToken))
		require.True(t, stale.acceptsToken(latestToken))
		require.Len(t, stale.agent.compute.ListWorkers(), 1)
		stale.stopAgent()
	}
}
