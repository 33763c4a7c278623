package studio

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestVetoThatArrivesAfterTheEndIsReportedAsTooLate(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	blocker := requester.blockGenerators()
	member.config.coordinatorTimeout = shortCoordinatorTimeout
	startAgents(studios...)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	member.waitForMix(selector.GetMix(), "the rounds have finished", func(mix *apiv1.LocalMix) bool {
		return mix.GetMix().GetStatus().GetHasFinishedRounds()
	})
	member.stopAgent()
	close(blocker.opened)
	requester.requireFinalState("coats", stateComplete)
	cluster.StopNode("node-1")
	member.startAgent()
	vetoed, err := member.api.VetoMix(t.Context(), connect.NewRequest(selector))
	require.NoError(t, err)
	require.True(t, vetoed.Msg.GetIsVetoed())

	cluster.StartNode("node-1")
	require.Contains(t, member.requireFinalState(selector.GetMix(), stateComplete).GetExplanation(), "ended before the veto")
	cluster.StopNode("node-1")
	_, err = member.api.VetoMix(t.Context(), connect.NewRequest(selector))
	require.ErrorContains(t, err, "has already ended")
}
