package studio

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestVetoInAStoppedHomeKeepsTheSuccessorCurrent(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester := studios[0]
	laptop, desk := startHomes(studios[1])
	requester.blockRounds(0)
	startAgents(requester)
	mix := requester.createMix("vetoed", "b", "c")
	laptop.stopAgent()
	desk.waitUntilReady()

	response, err := laptop.openHomeService().VetoMix(t.Context(), connect.NewRequest(getNumberSelector(mix)))
	require.NoError(t, err)
	require.Equal(t, "true", response.Header().Get(agentclient.ConfirmedHeader))
	requester.waitForMix("vetoed", "lacks b", func(mix *apiv1.LocalMix) bool { return !mix.GetMix().GetStatus().GetMembers()[1].IsActive() })
	log := desk.current.Load().decisions
	require.NoError(t, log.Synchronize(desk.ctx))
	require.True(t, log.GetPolicy().IsCurrent())

	laptop.startRoles()
	coordinatortest.WaitUntil(t, "the successor has merged the veto", func() bool {
		agent := desk.current.Load()
		return agent != nil && agent.decisions.GetPolicy().DecideMix(mix.GetMix().GetSpec()).Refusal != ""
	})
}
