package studio

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// newShortRequest sets a deadline only for the agent, so that the client receives the agent's answer.
func newShortRequest[Request any](message *Request) *connect.Request[Request] {
	request := connect.NewRequest(message)
	request.Header().Set("Connect-Timeout-Ms", "500")
	return request
}

func callWithShortTimeout[Request, Response any](
	t *testing.T, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) string {
	_, err := method(t.Context(), newShortRequest(request))
	require.ErrorContains(t, err, "the coordinator did not answer")
	return err.Error()
}

func TestOnlyAChangeHasAnUnknownOutcomeWithoutTheCoordinator(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	blocker := studios[1].blockRounds(0)
	startAgents(studios...)
	mix := studios[0].createMix("coats", "b")
	blocker.waitUntilReached(t)
	cluster.StopNode("node-1")
	service := studios[1].api
	require.NotContains(t, callWithShortTimeout(t, service.ListPartners, &apiv1.ListPartnersRequest{}), "taken effect")
	require.NotContains(t, callWithShortTimeout(t, service.EnableModel, &apiv1.ModelSelector{Name: "external"}), "taken effect")
	require.Contains(t, callWithShortTimeout(t, service.CreateMix, newCreateRequest("own", "a")), "may or may not have taken effect")
	vetoed, err := service.VetoMix(t.Context(), newShortRequest(getNumberSelector(mix)))
	require.NoError(t, err)
	require.True(t, vetoed.Msg.GetIsVetoed())
	require.Contains(t, vetoed.Msg.GetExplanation(), "already enforces the veto")
}
