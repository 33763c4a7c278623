package studio

import (
	"fmt"
	"net/http"
	"os"
	"runtime"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func getNumberSelector(mix *apiv1.LocalMix) *apiv1.MixSelector {
	return &apiv1.MixSelector{Mix: fmt.Sprint(mix.GetMix().GetSpec().GetNumber())}
}

func TestWithdrawnConsentStopsUploadsWithoutTheCoordinator(t *testing.T) {
	cluster, studios := enrollStudios(t, 3)
	requester, member := studios[0], studios[2]
	blocker := member.blockRounds(0)
	startAgents(studios...)
	requester.createMix("coats", "b", "c")
	blocker.waitUntilReached(t)
	cluster.StopNode("node-1")
	member.restrictSharing(&apiv1.Sharing{Studios: []string{"a"}})
	close(blocker.opened)
	member.stopAgent()
	member.startAgent()
	cluster.StartNode("node-1")

	requester.requireFinalState("coats", statePartial)
	deltas, _ := member.readLedger()
	require.Empty(t, deltas)
	coordinatortest.WaitUntil(t, "the coordinator has the consent",
		func() bool { return member.agent.decisions.GetPolicy().IsConfirmed() })
	_, err := requester.api.CreateMix(requester.ctx, connect.NewRequest(newCreateRequest("refused", "b", "c")))
	require.ErrorContains(t, err, "does not share its style with every studio of this mix")
	member.createMix("own", "b")
	member.requireFinalState("own", stateComplete)
}

func TestOwnerApprovesAndVetoesMixes(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	sharing := &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}
	callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: sharing})
	coordinatortest.WaitUntil(t, "the coordinator has the consent",
		func() bool { return member.agent.decisions.GetPolicy().IsConfirmed() })
	vetoed, approved := requester.createMix("vetoed", "b"), requester.createMix("approved", "b")
	require.Contains(t, approved.GetExplanation(), "Waiting for b (its owner has not approved this mix yet)")
	coordinatortest.WaitUntil(t, "the owner sees both mixes", func() bool {
		return len(callAgent(member, member.api.ListMixes, &apiv1.ListLocalMixesRequest{IncludesForeign: true}).GetMixes()) == 2
	})
	require.Empty(t, callAgent(member, member.api.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes())

	callAgent(member, member.api.VetoMix, getNumberSelector(vetoed))
	callAgent(member, member.api.ApproveMix, getNumberSelector(approved))
	require.Contains(t, requester.requireFinalState("vetoed", stateFailed).GetExplanation(), "its owner vetoed the mix")
	requester.requireFinalState("approved", stateComplete)
	member.requireDeltasOfOneMix()
}

func TestMixIsFoundByNameAndStaysDeleted(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	request := newCreateRequest("coats", "b")
	request.Name = "Spring <b>coats</b>"
	number := callAgent(requester, requester.api.CreateMix, request).GetMix().GetSpec().GetNumber()
	selector := &apiv1.MixSelector{Mix: "spring <b>coats</b>"}
	_, err := requester.api.DeleteMix(requester.ctx, connect.NewRequest(selector))
	require.ErrorContains(t, err, "has not ended")
	startAgents(studios[1])
	requester.requireFinalState(selector.GetMix(), stateComplete)

	requester.createMix("other", "b")
	callAgent(requester, requester.api.RenameMix, &apiv1.RenameMixRequest{Mix: "other", Name: request.GetName()})
	_, err = requester.api.DeleteMix(requester.ctx, connect.NewRequest(selector))
	require.ErrorContains(t, err, "2 mixes are named")
	callAgent(requester, requester.api.DeleteMix, &apiv1.MixSelector{Mix: "coats"})
	requester.stopAgent()
	startAgents(requester)
	requester.requireGenerator("other", "a", "b")
	require.Len(t, callAgent(requester, requester.api.ListMixes, &apiv1.ListLocalMixesRequest{Filter: "SPRING"}).GetMixes(), 1)
	generator, err := requester.agent.store.Generators.GetGenerator(number)
	require.NoError(t, err)
	require.Nil(t, generator)
	_, err = requester.api.CreateMix(requester.ctx, connect.NewRequest(request))
	require.ErrorContains(t, err, "was deleted")
}

func TestDesignerCannotActAsOwner(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	studio := studios[0]
	startAgents(studio)
	token := callAgent(studio, studio.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken()
	studio.stopAgent()
	startAgents(studio)
	designer := agentclient.New(studio.agent.GetURL(), token)
	studio.createMix("of-owner", "b")
	created := callAgent(studio, designer.CreateMix, newCreateRequest("of-maria", "b"))
	require.Equal(t, "maria", created.GetMix().GetSpec().GetRequest().GetDesigner())
	callAgent(studio, designer.CancelMix, &apiv1.MixSelector{Mix: "of-maria"})

	_, cancelErr := designer.CancelMix(studio.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: "of-owner"}))
	_, shareErr := designer.SetSharing(studio.ctx, connect.NewRequest(&apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}}))
	_, listErr := designer.ListMixes(studio.ctx, connect.NewRequest(&apiv1.ListLocalMixesRequest{IncludesForeign: true}))
	archive, err := designer.CreateBackup(studio.ctx, connect.NewRequest(&apiv1.CreateBackupRequest{}))
	require.NoError(t, err)
	require.False(t, archive.Receive())
	for _, err := range []error{cancelErr, shareErr, listErr, archive.Err()} {
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	}
	callAgent(studio, studio.api.RemoveAccount, &apiv1.Account{Name: "maria"})
	_, err = designer.GetStatus(studio.ctx, connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
}

func TestLocalAPIChecksHostOriginAndToken(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	_, err := New(studio.config)
	require.ErrorContains(t, err, "is another agent running")
	token := callAgent(studio, studio.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken()
	url := studio.agent.GetURL()
	for _, test := range []struct {
		host, origin, token string
		expectedStatus      int
	}{
		{"", url, token, http.StatusOK},
		{"", "", "", http.StatusUnauthorized},
		{"", "http://site.example", token, http.StatusForbidden},
		{"site.example", "http://site.example", token, http.StatusForbidden},
	} {
		request, err := http.NewRequestWithContext(studio.ctx, http.MethodPost, url+apiv1connect.AgentServiceGetStatusProcedure,
			strings.NewReader("{}"))
		require.NoError(t, err)
		request.Host = test.host
		request.Header = http.Header{"Content-Type": {"application/json"}, "Origin": {test.origin},
			"Authorization": {"Bearer " + test.token}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expectedStatus, response.StatusCode, "%+v", test)
	}
}

func TestPublishedTokenEndsWithTheAgent(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	studio.startAgent()
	_, token, err := agentclient.ReadAddress(studio.config.Home)
	require.NoError(t, err)
	studio.stopAgent()
	studio.startAgent()
	for _, refused := range []string{token, ""} {
		_, err = agentclient.New(studio.agent.GetURL(), refused).GetStatus(studio.ctx,
			connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	}
}

func TestRemovedAccountLosesItsOpenStream(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	studio := studios[0]
	startAgents(studio)
	account := &apiv1.Account{Name: "ada"}
	designer := agentclient.New(studio.agent.GetURL(), callAgent(studio, studio.api.AddAccount, account).GetToken())
	stream, err := designer.WatchMixes(studio.ctx, connect.NewRequest(&apiv1.WatchMixesRequest{}))
	require.NoError(t, err)
	defer stream.Close()
	callAgent(studio, studio.api.RemoveAccount, account)
	studio.createMix("coats", "b")
	require.False(t, stream.Receive())
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(stream.Err()))
}

func TestOtherUsersCannotReadTheHomesContents(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no permission bits")
	}
	_, studios := enrollStudios(t, 1)
	studios[0].startAgent()
	entries, err := os.ReadDir(studios[0].config.Home)
	require.NoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, entry.Name())
	}
}
