package studio

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// createMixWithoutDesignerID requests a mix as an earlier release does, or as a cluster below feature level 3 stores it.
func (s *testStudio) createMixWithoutDesignerID(id, designer string) {
	request := newPartnerRequest()
	request.Mix.Id, request.Mix.Designer, request.Mix.Cohort[0].Style, request.OwnStyles = id, designer, "", nil
	_, err := s.agent.mixes.CreateMix(s.ctx, request)
	require.NoError(s.t, err)
}

func TestReplacedAccountDoesNotPassOnMixesThatReturnLater(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, account := studios[0], &apiv1.Account{Name: "maria"}
	startAgents(studios...)
	token := callAgent(requester, requester.api.AddAccount, account).GetToken()
	callAgent(requester, agentclient.New(requester.agent.GetURL(), token).CreateMix, newCreateRequest("earlier", "b"))
	requester.createMixWithoutDesignerID("earlier-without-id", account.GetName())
	requester.removeState()
	cluster.StopNode("node-1")
	requester.startAgent()
	callAgent(requester, requester.api.RemoveAccount, account)
	token = callAgent(requester, requester.api.AddAccount, account).GetToken()
	cluster.StartNode("node-1")
	deleteMix := func(id string) error {
		requester.requireFinalState(id, stateComplete)
		_, err := agentclient.New(requester.agent.GetURL(), token).DeleteMix(requester.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: id}))
		return err
	}
	require.ErrorContains(t, deleteMix("earlier"), "another account")
	require.ErrorContains(t, deleteMix("earlier-without-id"), "another account")

	successor := agentclient.New(requester.agent.GetURL(), token)
	_, err := successor.CreateMix(requester.ctx, connect.NewRequest(newCreateRequest("earlier", "b")))
	require.ErrorContains(t, err, "another request")
	require.True(t, callAgent(requester, successor.CreateMix, newCreateRequest("own", "b")).GetIsChangeable())
	requester.restartWithout()
	require.ErrorContains(t, deleteMix("earlier"), "another account")
	require.ErrorContains(t, deleteMix("earlier-without-id"), "another account")
	require.NoError(t, deleteMix("own"))
}
