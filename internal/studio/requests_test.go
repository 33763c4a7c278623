package studio

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

var partnerBlend = map[string]float64{"a/anna": 0.6, "a/ben": 0.2, "b": 0.2}

func newPartnerRequest() mixes.Request {
	return newOwnStylesRequest(&apiv1.Share{Studio: "b", WeightPpm: 200_000})
}

// restartWithout restarts the agent without its state directory and without identityFiles.
func (s *testStudio) restartWithout(identityFiles ...string) {
	s.stopAgent()
	require.NoError(s.t, os.RemoveAll(pki.GetStateDirectory(s.config.Home)))
	for _, name := range identityFiles {
		require.NoError(s.t, os.RemoveAll(filepath.Join(pki.GetIdentityDirectory(s.config.Home), name)))
	}
	startAgents(s)
}

// abandonRequest registers request, and ends it before the coordinator answers.
func (s *testStudio) abandonRequest(request mixes.Request) {
	ctx, cancel := context.WithCancel(s.ctx)
	cancel()
	_, err := s.agent.mixes.CreateMix(ctx, request)
	require.Error(s.t, err)
}

func TestBlendThatIsNewerThanTheBackupReturnsOrIsReportedAsLost(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	_, err := requester.agent.mixes.CreateMix(requester.ctx, newPartnerRequest())
	require.NoError(t, err)
	requester.requireBlend("coats", partnerBlend)
	requester.removeSummaries()
	requester.restartWithout()
	requester.requireBlend("coats", partnerBlend)

	requester.removeSummaries()
	requester.restartWithout(filepath.Base(sealing.GetKeyringPath("")))
	lost := requester.requireFinalState("coats", stateComplete)
	require.Nil(t, lost.GetGenerator())
	require.Contains(t, lost.GetExplanation(), "further styles")
	_, err = requester.api.RepeatMix(requester.ctx, connect.NewRequest(&apiv1.RepeatMixRequest{Mix: "coats", Id: "again"}))
	require.ErrorContains(t, err, "blend")
}

func TestAbandonedRequestDoesNotChangeTheBlendOfItsID(t *testing.T) {
	cluster, requester := startStudiosWithOwnStyles(t)
	requester.agent.compute.SetSuspended(true)
	_, err := requester.agent.mixes.CreateMix(requester.ctx, newPartnerRequest())
	require.NoError(t, err)
	// The agent now has no record of the accepted request.
	cluster.StopNode("node-1")
	requester.removeSummaries()
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(requester.config.Home)))
	requester.startAgent()
	other := newPartnerRequest()
	other.OwnStyles[0].Weight = 1
	requester.abandonRequest(other)
	cluster.StartNode("node-1")
	requester.requireBlend("coats", partnerBlend)
}

func TestLocalMixesSurviveALostStateDirectory(t *testing.T) {
	_, studio := startStudiosWithOwnStyles(t)
	createMix := func(id string) uint64 {
		request := newOwnStylesRequest()
		request.Mix.Id = id
		created, err := studio.agent.mixes.CreateMix(studio.ctx, request)
		require.NoError(t, err)
		return created.GetSpec().GetNumber()
	}
	blend := map[string]float64{"a/anna": 0.75, "a/ben": 0.25}
	for _, id := range []string{"kept", "deleted"} {
		createMix(id)
		studio.requireBlend(id, blend)
	}
	callAgent(studio, studio.api.DeleteMix, &apiv1.MixSelector{Mix: "deleted"})
	studio.agent.compute.SetSuspended(true)
	cancelled := createMix("cancelled")
	callAgent(studio, studio.api.CancelMix, &apiv1.MixSelector{Mix: "cancelled"})

	studio.restartWithout()
	studio.requireBlend("kept", blend)
	studio.requireFinalState("cancelled", apiv1.MixState_MIX_STATE_CANCELLED)
	require.Len(t, callAgent(studio, studio.api.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes(), 2)
	require.Greater(t, createMix("later"), cancelled)
}

func TestIDOfAMixThatARestoredClusterLacksCreatesNoSecondMix(t *testing.T) {
	cluster, studios := enrollStudios(t, 3)
	requester := studios[0]
	startAgents(studios...)
	restore := backUpCluster(t, cluster)
	expected := requester.createMix("coats", "b").GetMix().GetSpec().GetNumber()
	requester.requireFinalState("coats", stateComplete)
	restore()
	_, err := requester.api.CreateMix(requester.ctx, connect.NewRequest(newCreateRequest("coats", "c")))
	require.ErrorContains(t, err, "another request")
	require.Equal(t, expected, requester.createMix("coats", "b").GetMix().GetSpec().GetNumber())
}

func TestCoordinatorsDeletionAppliesToARestoredRecord(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios...)
	requester.createMix("coats", "b")
	number := requester.requireFinalState("coats", stateComplete).GetMix().GetSpec().GetNumber()
	deleted, err := requester.agent.client.DeleteMix(requester.ctx, number)
	require.NoError(t, err)
	require.NoError(t, requester.agent.mixes.RecordResponse(deleted))
	require.Empty(t, callAgent(requester, requester.api.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes())
	require.False(t, requester.agent.store.Generators.HasGeneratorFile(number))
}

func TestAddedAccountDoesNotOwnItsPredecessorsUnansweredRequest(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	request := newPartnerRequest()
	request.Mix.Designer, request.OwnStyles = "maria", nil
	requester.abandonRequest(request)
	token := callAgent(requester, requester.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken()
	// The abandoned request reaches the coordinator, unless it has already. Both copies must have the fields that the agent adds.
	request.Mix.HeadKey, request.Mix.SealedOwnStyles = requester.agent.keyring.GetPublicKey(), []byte{0}
	_, err := requester.agent.client.CreateMix(requester.ctx, request.Mix)
	require.NoError(t, err)
	requester.requireFinalState("coats", stateComplete)
	statusCode, body := requester.postWithToken(requester.ctx, apiv1connect.AgentServiceDeleteMixProcedure, token,
		strings.NewReader(`{"mix": "coats"}`))
	require.NotEqual(t, http.StatusOK, statusCode)
	require.Contains(t, string(body), "another account")
}

func TestGeneratorOfAMixThatARestoreFailedIsReportedAsLost(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	number := requester.createMix("coats", "b").GetMix().GetSpec().GetNumber()
	restore := backUpCluster(t, cluster)
	startAgents(studios[1])
	requester.requireFinalState("coats", stateComplete)
	restore()
	requester.stopAgent()
	require.NoError(t, os.RemoveAll(store.GetGeneratorDirectory(store.GetDirectory(requester.config.Home))))
	startAgents(requester)
	coordinatortest.WaitUntil(t, "the generator is reported as lost", func() bool {
		record, err := requester.agent.store.GetMix(number)
		return err == nil && record.GetRecoveryError() != ""
	})
	require.ErrorContains(t, backup.WriteArchive(io.Discard, requester.config.Home, requester.agent.records, requester.agent.store), "the generator of mix")
}

func TestRepetitionOfAnEarlierReleasesRequestKeepsItsOwnStyles(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	// 178d49d sent no sealed_own_styles, and stored them by ID.
	earlier := newPartnerRequest().Mix
	earlier.HeadKey = requester.agent.keyring.GetPublicKey()
	_, err := requester.agent.client.CreateMix(requester.ctx, earlier)
	require.NoError(t, err)
	requester.stopAgent()
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(requester.config.Home)))
	requester.removeSummaries()
	requester.putMigratedOwnStyles("coats")

	// The agent does not run yet, so it has not copied the coordinator's list.
	agent, err := New(requester.config)
	require.NoError(t, err)
	other := newPartnerRequest()
	other.OwnStyles[0].Weight = 1
	_, otherErr := agent.mixes.CreateMix(requester.ctx, other)
	_, repetitionErr := agent.mixes.CreateMix(requester.ctx, newPartnerRequest())
	ctx, cancel := context.WithCancel(requester.ctx)
	cancel()
	require.NoError(t, agent.Run(ctx))
	require.ErrorContains(t, otherErr, "another request")
	require.NoError(t, repetitionErr)
	requester.startAgent()
	requester.requireBlend("coats", partnerBlend)
}

func TestBlendFromBeforeLevel3AndAfterTheBackupIsMarked(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	// This is all that remains of newPartnerRequest if the cluster dropped sealed_own_styles, and no backup has own-styles.json.
	request := newPartnerRequest().Mix
	request.HeadKey = requester.agent.keyring.GetPublicKey()
	_, err := requester.agent.client.CreateMix(requester.ctx, request)
	require.NoError(t, err)
	mix := requester.requireFinalState("coats", stateComplete)
	require.True(t, mix.GetIsBlendUnverified())
	require.Contains(t, mix.GetExplanation(), "unverified")
	require.True(t, callAgent(requester, requester.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: "coats", Id: "again"}).GetIsBlendUnverified())

	undivided := newPartnerRequest()
	undivided.Mix.Id, undivided.OwnStyles = "undivided", nil
	_, err = requester.agent.mixes.CreateMix(requester.ctx, undivided)
	require.NoError(t, err)
	requester.requireFinalState("undivided", stateComplete)
	requester.removeSummaries()
	requester.restartWithout()
	requester.requireBlend("undivided", map[string]float64{"a/anna": 0.8, "b": 0.2})
	require.Equal(t, "Complete.", requester.requireFinalState("undivided", stateComplete).GetExplanation())
}

func TestMixWhoseReplyWasLostKeepsItsNameAndItsPredecessor(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	original := requester.createMix("original", "b").GetMix().GetSpec()
	request := mixes.Request{Mix: proto.CloneOf(original.GetRequest()), Name: "spring", RepeatedMix: original.GetNumber()}
	request.Mix.Id, request.Mix.IsRefresh = "refreshed", true
	requester.abandonRequest(request)
	requester.stopAgent()
	startAgents(requester)
	mix, err := requester.agent.client.CreateMix(requester.ctx, request.Mix) // The abandoned request arrives late.
	require.NoError(t, err)
	require.NoError(t, requester.agent.mixes.RecordResponse(mix))
	record, err := requester.agent.store.GetMix(mix.GetSpec().GetNumber())
	require.NoError(t, err)
	require.Equal(t, "spring", record.GetName())
	require.Equal(t, original.GetNumber(), record.GetRepeatedMix())
}
