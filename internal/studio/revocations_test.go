package studio

import (
	"bytes"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// acceptsToken asks the home's running agent.
func (s *testStudio) acceptsToken(token string) bool {
	return s.agent.localAPI.HasToken(agentclient.GetKeyID(agentclient.HashToken(token)))
}

func (s *testStudio) readOwnerToken() string {
	token, err := agentclient.ReadOwnerToken(s.config.Home)
	require.NoError(s.t, err)
	return token
}

func (s *testStudio) startSynchronizedAgent() {
	startAgents(s)
	coordinatortest.WaitUntil(s.t, "the agent has reported", s.isSynchronized)
}

// openDurableSession changes a stopped home, as a sign-in at the https address does.
func (s *testStudio) openDurableSession(token string) (session string) {
	tables, err := records.Open(s.config.Home, s.config.Logger)
	require.NoError(s.t, err)
	defer tables.Close()
	accounts, err := account.Open(tables, account.NewProcessTokens(s.config.Home))
	require.NoError(s.t, err)
	session, err = accounts.OpenSession(token, true)
	require.NoError(s.t, err)
	return session
}

func TestDeletedOwnerTokenEndsInEitherRole(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	token := laptop.readOwnerToken()
	laptop.stopAgent()
	desk.waitUntilReady()
	require.NoError(t, os.Remove(agentclient.GetOwnerTokenPath(laptop.config.Home)))
	laptop.startRoles()
	desk.waitForAgent("the token has ended", func(*apiv1.AgentStatus) bool { return !desk.acceptsToken(token) })
	coordinatortest.WaitUntil(t, "the standby has the new token", func() bool {
		replicated, _ := agentclient.ReadOwnerToken(laptop.config.Home)
		return desk.acceptsToken(replicated)
	})
}

func TestEarlierCopyAcceptsNoEndedSessionOrOwnerToken(t *testing.T) {
	for name, isSession := range map[string]bool{"session": true, "owner token": false} {
		t.Run(name, func(t *testing.T) {
			_, studios := enrollStudios(t, 1)
			studio := studios[0]
			startAgents(studio)
			studio.stopAgent()
			token := studio.readOwnerToken()
			if isSession {
				token = studio.openDurableSession(token)
			}
			earlierHome := copyDirectory(t, studio.config.Home)
			if !isSession {
				require.NoError(t, os.Remove(agentclient.GetOwnerTokenPath(studio.config.Home)))
			}
			if studio.startSynchronizedAgent(); isSession {
				callAgent(studio, (&testHome{testStudio: studio}).newDirectClient(token).SignOut, &apiv1.SignOutRequest{})
			}
			studio.stopAgent()
			studio.config.Home = earlierHome
			studio.startSynchronizedAgent()
			require.False(t, studio.acceptsToken(token))
			require.True(t, studio.acceptsToken(studio.readOwnerToken()))
		})
	}
}

func TestRestoreAfterAStartRevivesNothingAndEndsNothingElse(t *testing.T) {
	live := startStudiosWithWorkerPort(t, nil, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	keptToken := callAgent(live, live.api.AddAccount, &apiv1.Account{Name: "anna"}).GetToken()
	monday := live.writeStudioArchive()
	removedToken := callAgent(live, live.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken()
	callAgent(live, live.api.AddWorker, &apiv1.WorkerSelector{Name: "desk"})
	callAgent(live, live.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	tuesday := live.writeStudioArchive()
	callAgent(live, live.api.RemoveAccount, &apiv1.Account{Name: "maria"})
	callAgent(live, live.api.RevokeWorker, &apiv1.WorkerSelector{Name: "desk"})
	callAgent(live, live.api.DisableModel, &apiv1.ModelSelector{Name: externalModelName})
	wednesday := live.writeStudioArchive()
	live.stopAgent()

	restored := live.restoreNewHome().testStudio
	for index, archive := range [][]byte{monday, tuesday, wednesday} {
		_, err := backup.RestoreArchive(bytes.NewReader(archive), restored.config.Home)
		require.NoError(t, err)
		restored.startSynchronizedAgent()
		require.False(t, restored.acceptsToken(removedToken))
		require.Empty(t, restored.agent.compute.ListWorkers())
		require.Len(t, restored.agent.compute.ListModels(), 1)
		require.Equal(t, index == 2, restored.acceptsToken(keptToken))
		restored.stopAgent()
	}
	live.startSynchronizedAgent()
	require.True(t, live.acceptsToken(keptToken))
	require.True(t, live.agent.decisions.GetPolicy().IsCurrent())
}

func TestStandbyTokenEndsWithItsIssuer(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	manager := callAgent(laptop.testStudio, laptop.api.AddAccount, &apiv1.Account{Name: "manager", Role: apiv1.AccountRole_ACCOUNT_ROLE_OWNER}).GetToken()
	token := callAgent(laptop.testStudio, laptop.newDirectClient(manager).AddStandby, &apiv1.StandbySelector{Name: "desk"}).GetToken()
	callAgent(laptop.testStudio, laptop.api.RemoveAccount, &apiv1.Account{Name: "manager"})
	_, err := laptop.joinStandby(token)
	require.ErrorContains(t, err, "was used or replaced")
}

func TestSignOutAtTheStandbyEndsTheSessionsStream(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	laptop, desk := startHomes(studios[0])
	laptop.createMix("coats", "b")
	standbyURL, _, err := agentclient.ReadAddress(desk.config.Home)
	require.NoError(t, err)
	session := callAgent(laptop.testStudio, agentclient.New(standbyURL, laptop.readOwnerToken()).GetSessionToken, &apiv1.GetSessionTokenRequest{}).GetToken()
	page := newDirectClient(standbyURL, session)
	request := connect.NewRequest(&apiv1.WatchMixesRequest{})
	request.Header().Set("Authorization", "Bearer "+session)
	stream, err := page.WatchMixes(laptop.ctx, request)
	require.NoError(t, err)
	require.True(t, stream.Receive(), stream.Err())
	callAgent(laptop.testStudio, page.SignOut, &apiv1.SignOutRequest{})
	laptop.createMix("later", "b")
	for stream.Receive() {
		require.Equal(t, "coats", stream.Msg().GetMix().GetSpec().GetRequest().GetId())
	}
	require.NoError(t, laptop.ctx.Err())
}
