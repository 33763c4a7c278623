package studio

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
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
