package studio

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

// shortCoordinatorTimeout is for an agent whose local API calls only a stopped coordinator.
const shortCoordinatorTimeout = 500 * time.Millisecond

func callWithShortTimeout[Request, Response any](
	t *testing.T, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) string {
	_, err := method(t.Context(), connect.NewRequest(request))
	require.ErrorContains(t, err, "the coordinator did not answer")
	return err.Error()
}

func TestOnlyAChangeHasAnUnknownOutcomeWithoutTheCoordinator(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	blocker := studios[1].blockRounds(0)
	studios[1].config.coordinatorTimeout = shortCoordinatorTimeout
	startAgents(studios...)
	mix := studios[0].createMix("coats", "b")
	blocker.waitUntilReached(t)
	cluster.StopNode("node-1")
	service := studios[1].api
	require.NotContains(t, callWithShortTimeout(t, service.ListPartners, &apiv1.ListPartnersRequest{}), "taken effect")
	require.NotContains(t, callWithShortTimeout(t, service.EnableModel, &apiv1.ModelSelector{Name: "external"}), "taken effect")
	planned := &apiv1.CreateLocalMixRequest{Id: "own", Model: testModelName, Weights: []*apiv1.StudioWeight{{Studio: "a", Weight: 1}}}
	require.Contains(t, callWithShortTimeout(t, service.CreateMix, planned), "may or may not have taken effect")
	vetoed, err := service.VetoMix(t.Context(), connect.NewRequest(getNumberSelector(mix)))
	require.NoError(t, err)
	require.True(t, vetoed.Msg.GetIsVetoed())
	require.Contains(t, vetoed.Msg.GetExplanation(), "already enforces the veto")
}

func TestOfflineChangeSavesItsRestrictionBeforeItsWidening(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	owner := studios[0]
	owner.config.coordinatorTimeout = shortCoordinatorTimeout
	startAgents(owner)
	cluster.StopNode("node-1")
	_, err := owner.api.UpdatePolicy(t.Context(), connect.NewRequest(&apiv1.StudioPolicy{
		AllowsOfflineUse: new(true), HoldsAdditions: new(true), ForbidsUnsharedRequests: new(true),
	}))
	require.ErrorContains(t, err, "any restriction is saved")
	require.True(t, owner.getStatus().GetPolicy().GetForbidsUnsharedRequests())
	require.True(t, owner.getStatus().GetPolicy().GetHoldsAdditions())
	require.Contains(t, callWithShortTimeout(t, owner.api.Leave, &apiv1.LeaveRequest{}), "all styles are now private")
}

func TestOfflineVetoSaysThatTheDepositCanStillBeUsed(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	s.owner.config.coordinatorTimeout = shortCoordinatorTimeout
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	mix := requester.createMix("")
	selector := &apiv1.MixSelector{Mix: fmt.Sprint("#", mix.GetSpec().GetNumber())}
	coordinatortest.WaitUntil(t, "the owner knows the mix", func() bool {
		record, err := s.owner.agent.store.GetMix(mix.GetSpec().GetNumber())
		return err == nil && record != nil
	})
	s.cluster.StopNode("node-1")
	require.Contains(t, callAgent(s.owner, s.owner.api.VetoMix, selector).GetExplanation(), "can still use this studio's deposit")
}
