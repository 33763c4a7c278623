package studio

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func (s *testStudio) waitForHistory() {
	coordinatortest.WaitUntil(s.t, "the coordinator's list is copied", func() bool {
		hasCopiedHistory, err := s.agent.store.HasCopiedHistory()
		return err == nil && hasCopiedHistory
	})
}

func TestEndWhileStoppedIsAnEventButHistoryIsNot(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester, absent := studios[0], studios[1]
	startAgents(studios...)
	absent.waitForHistory()
	absent.stopAgent()
	requester.createMix("coats", "b", "c")
	callAgent(requester, requester.api.FinishMix, &apiv1.FinishMixRequest{Mix: "coats", WithoutStudios: []string{"b"}})
	requester.requireFinalState("coats", apiv1.MixState_MIX_STATE_PARTIAL)
	startAgents(absent)
	absent.waitForEvent("studio_dropped")

	absent.restartWithout()
	absent.waitForHistory()
	require.NoError(t, absent.agent.store.VisitEvents(0, math.MaxInt64, func(event *storepb.Event) error {
		if event.GetEvent().GetKind() == "state_lost" {
			return nil
		}
		return fmt.Errorf("unexpected event %v", event.GetEvent())
	}))
}

func TestEventNumbersDoNotRepeatAfterARestoreOrLostState(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	var archive bytes.Buffer
	require.NoError(t, backup.WriteArchive(&archive, studio.config.Home, studio.agent.records, studio.agent.store))
	addEvent := func() uint64 {
		event := &storepb.Event{Event: &apiv1.StudioEvent{Kind: "connected"}}
		require.NoError(t, studio.agent.store.PutReportedCondition(&storepb.ReportedCondition{}, event))
		return event.GetEvent().GetSequence()
	}
	originalSequence := addEvent()
	studio.restartWithout()
	require.Greater(t, addEvent(), originalSequence)

	studio.stopAgent()
	studio.config.Home = t.TempDir()
	_, err := backup.RestoreArchive(&archive, studio.config.Home)
	require.NoError(t, err)
	studio.startAgent()
	require.Greater(t, addEvent(), originalSequence)
}

func TestAddedAccountDoesNotReadItsPredecessorsEvents(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	host, account := studios[0], &apiv1.Account{Name: "maria"}
	startAgents(studios...)
	listEvents := func(token string) string {
		statusCode, body := host.postWithToken(host.ctx, apiv1connect.AgentServiceListEventsProcedure, token, strings.NewReader("{}"))
		require.Equal(t, http.StatusOK, statusCode)
		return string(body)
	}
	token := callAgent(host, host.api.AddAccount, account).GetToken()
	callAgent(host, agentclient.New(host.agent.GetURL(), token).CreateMix, newCreateRequest("coats", "b"))
	host.waitForEvent("mix_complete")
	require.Contains(t, listEvents(token), "mix_complete")
	callAgent(host, host.api.RemoveAccount, account)
	require.NotContains(t, listEvents(callAgent(host, host.api.AddAccount, account).GetToken()), "mix_complete")
}

func TestDesignerReadsNoEventAboutTheOwnersSharing(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	host := studios[0]
	startAgents(host)
	ownerKinds := []string{"holder_revoked", "offline_use_undecided", "pairs_shared", "pairs_delayed", "pairs_held", "shared_pairs_copied"}
	for _, kind := range append(ownerKinds, "disconnected") {
		require.NoError(t, host.agent.detector.StoreEvent(kind, "message"))
	}
	host.waitForEvent("disconnected")
	designer := agentclient.New(host.agent.GetURL(), callAgent(host, host.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken())
	designerEvents := callAgent(host, designer.ListEvents, &apiv1.ListEventsRequest{}).String()
	ownerEvents := callAgent(host, host.api.ListEvents, &apiv1.ListEventsRequest{}).String()
	require.Contains(t, designerEvents, "disconnected")
	for _, kind := range ownerKinds {
		require.Contains(t, ownerEvents, kind)
		require.NotContains(t, designerEvents, kind)
	}
}

func TestAgentExitsIfItCannotStoreAGenerator(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios[1])
	blocker := requester.blockGenerators()
	agent, err := New(requester.config)
	require.NoError(t, err)
	api, err := agentclient.Open(requester.config.Home)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- agent.Run(requester.ctx) }()
	callAgent(requester, api.CreateMix, newCreateRequest("coats", "b"))
	blocker.waitUntilReached(t)
	directory := store.GetGeneratorDirectory(store.GetDirectory(requester.config.Home))
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	close(blocker.opened)
	require.ErrorContains(t, <-result, "write the generator of mix 1")
}

func TestFailedWriteOfARequestIsNotBlamedOnTheCoordinator(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	request := newCreateRequest("coats", "b")
	request.Weights = append(request.Weights, &apiv1.StudioWeight{Studio: "a", Style: "ben"})
	path := sealing.GetKeyringPath(requester.config.Home) // The first request marks the key as used.
	require.NoError(t, errors.Join(os.Remove(path), os.MkdirAll(path+"/occupied", 0o700)))
	_, err := requester.api.CreateMix(requester.ctx, connect.NewRequest(request))
	require.Equal(t, connect.CodeInternal, connect.CodeOf(err), err)
	require.NotContains(t, err.Error(), "did not answer")
}
