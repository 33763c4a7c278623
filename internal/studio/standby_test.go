package studio

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
)

// testHome is a testStudio that runs in the role that its lease gives it.
type testHome struct {
	*testStudio
	// current is nil unless the home runs an agent.
	current atomic.Pointer[Agent]
}

func (h *testHome) startRoles() {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- Run(ctx, h.config, func(ctx context.Context, agent *Agent) error {
			h.current.Store(agent)
			defer h.current.Store(nil)
			return agent.Run(ctx)
		})
	}()
	h.stopAgent = sync.OnceFunc(func() {
		cancel()
		require.NoError(h.t, <-result)
	})
	h.t.Cleanup(h.stopAgent)
}

// waitForAgent returns once the home runs an agent whose status meets condition.
func (h *testHome) waitForAgent(description string, condition func(*apiv1.AgentStatus) bool) {
	h.t.Helper()
	ctx := coordinatortest.NewContext(h.t)
	coordinatortest.WaitUntil(h.t, description, func() bool {
		var err error
		if h.agent = h.current.Load(); h.agent == nil {
			return false
		} else if h.api, err = agentclient.Open(h.config.Home); err != nil {
			return false
		}
		response, err := h.api.GetStatus(ctx, connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
		return err == nil && condition(response.Msg)
	})
}

func (h *testHome) waitUntilReady() {
	h.t.Helper()
	h.waitForAgent("the home runs a ready agent", func(status *apiv1.AgentStatus) bool { return status.GetIsReady() && status.GetIsConnected() })
}

func (h *testHome) waitForStandby() {
	h.t.Helper()
	h.waitForAgent("the standby is in sync", func(status *apiv1.AgentStatus) bool { return status.GetStandby().GetIsSynchronized() })
}

func (h *testHome) addStandby() string {
	return callAgent(h.testStudio, h.api.AddStandby, &apiv1.StandbySelector{Name: "desk"}).GetToken()
}

// joinAsStandby repeats a join whose connection has timed out, as it does on a host that stalls for 3 s.
func joinAsStandby(ctx context.Context, request standby.JoinRequest) error {
	for {
		_, err := standby.Join(ctx, request)
		if failure, isNetworkError := errors.AsType[net.Error](err); !isNetworkError || !failure.Timeout() || ctx.Err() != nil {
			return err
		}
	}
}

// joinStandby returns a home that has not started.
func (h *testHome) joinStandby(token string) (*testHome, error) {
	joined := &testHome{testStudio: newTestStudio(h.t, h.t.TempDir(), h.trainer.rowValue, h.config.Models[0].Definition)}
	err := joinAsStandby(h.ctx, standby.JoinRequest{Token: token, Home: joined.config.Home, DataDirectory: h.t.TempDir()})
	return joined, err
}

func startLaptop(studio *testStudio) *testHome {
	laptop := &testHome{testStudio: studio}
	laptop.config.WorkerListenAddress = "127.0.0.1:0"
	laptop.startRoles()
	laptop.waitUntilReady()
	return laptop
}

// startHomes returns once studio has a synchronized standby.
func startHomes(studio *testStudio) (laptop, desk *testHome) {
	laptop = startLaptop(studio)
	desk, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(studio.t, err)
	desk.startRoles()
	laptop.waitForStandby()
	return laptop, desk
}

func (h *testHome) inspectLease() (*standby.Home, standby.Summary) {
	credentials, err := pki.OpenCredentials(h.config.Home)
	require.NoError(h.t, err)
	home, err := standby.Inspect(standby.Config{Home: h.config.Home, Credentials: credentials})
	require.NoError(h.t, err)
	h.t.Cleanup(home.Close)
	return home, home.Summarize(h.ctx)
}

// waitForExpiredLease requires that both homes are stopped. An agent tries to release its lease for only 6 s, and then leaves it to expire.
func (h *testHome) waitForExpiredLease() (*standby.Home, standby.Summary) {
	home, summary := h.inspectLease()
	coordinatortest.WaitUntil(h.t, "the lease has expired", func() bool {
		summary = home.Summarize(h.ctx)
		return summary.ReadErr == nil && summary.Lease.GetIsExpired()
	})
	return home, summary
}

func TestStandbyFinishesTheMixOfAStoppedAgent(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	rounds := studios[1].blockRounds(1)
	startAgents(studios[1])
	laptop, desk := startHomes(studios[0])
	token := callAgent(laptop.testStudio, laptop.api.AddAccount, &apiv1.Account{Name: "anna"}).GetToken()
	laptop.createMix("running", "b")
	rounds.waitUntilReached(t)

	laptop.stopAgent()
	desk.waitUntilReady()
	close(rounds.opened)
	desk.requireFinalState("running", stateComplete)
	desk.requireGenerator("running", "a", "b")
	designer := agentclient.New(desk.agent.GetURL(), token)
	require.Equal(t, "anna", callAgent(desk.testStudio, designer.GetStatus, &apiv1.GetAgentStatusRequest{}).GetAccount().GetName())

	laptop.startRoles()
	desk.waitForStandby()
	require.Nil(t, laptop.current.Load())
	desk.stopAgent()
	laptop.waitUntilReady()
	laptop.requireGenerator("running", "a", "b")
}

func TestStandbyTokenAdmitsOneHome(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	replaced, removed := laptop.addStandby(), laptop.addStandby()
	callAgent(laptop.testStudio, laptop.api.RemoveStandby, &apiv1.StandbySelector{Name: "desk"})
	for _, token := range []string{replaced, removed} {
		_, err := laptop.joinStandby(token)
		require.ErrorContains(t, err, "replaced or removed")
	}
	token := laptop.addStandby()
	_, err := standby.Join(laptop.ctx, standby.JoinRequest{Token: token, Home: laptop.config.Home, DataDirectory: t.TempDir()})
	require.ErrorContains(t, err, "is not empty")
	desk, err := laptop.joinStandby(token)
	require.NoError(t, err)
	_, err = laptop.joinStandby(token)
	require.ErrorContains(t, err, "was used")
	require.ErrorContains(t, repeatJoinWithPublicKey(desk, token), "was used")
	_, err = laptop.api.AddStandby(laptop.ctx, connect.NewRequest(&apiv1.StandbySelector{Name: "second"}))
	require.ErrorContains(t, err, "can have only one")
}

func TestPreviousReleaseCannotJoinAsAStandbyAfterARemoval(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	require.NoError(t, joinWithoutKeysVersion(laptop, laptop.addStandby()))
	callAgent(laptop.testStudio, laptop.api.RemoveStandby, &apiv1.StandbySelector{Name: "desk"})
	token := laptop.addStandby()
	require.ErrorContains(t, joinWithoutKeysVersion(laptop, token), "upgrade sketchmix")
	_, err := laptop.joinStandby(token)
	require.NoError(t, err)
}

// joinWithoutKeysVersion sends the request of release 2f407166.
func joinWithoutKeysVersion(agent *testHome, token string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(agent.t, err)
	encoded, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(agent.t, err)
	return sendJoinRequest(agent, token, encoded)
}

// repeatJoinWithPublicKey sends what anyone who finds the used token could send.
func repeatJoinWithPublicKey(joined *testHome, token string) error {
	credentials, err := pki.OpenCredentials(joined.config.Home)
	require.NoError(joined.t, err)
	return sendJoinRequest(joined, token, credentials.GetIdentity().PublicKey)
}

func sendJoinRequest(home *testHome, text string, publicKey []byte) error {
	token, err := pki.ParseStandbyToken(text)
	require.NoError(home.t, err)
	config, err := token.GetClientTLS()
	require.NoError(home.t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	_, err = apiv1connect.NewStandbyServiceClient(httpClient, "https://"+token.GetAddresses()[0]).JoinStandby(home.ctx,
		connect.NewRequest(&apiv1.JoinStandbyRequest{PublicKey: publicKey}))
	return err
}

func TestPromotedStandbyRemovesTheLostHome(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	startAgents(studios[1])
	laptop, desk := startHomes(studios[0])
	token := callAgent(laptop.testStudio, laptop.api.AddAccount, &apiv1.Account{Name: "anna"}).GetToken()
	desk.stopAgent()
	laptop.waitForAgent("the standby is out of sync", func(status *apiv1.AgentStatus) bool { return !status.GetStandby().GetIsSynchronized() })
	laptop.stopAgent()

	home, summary := desk.waitForExpiredLease()
	require.False(t, summary.IsComplete)
	require.NoError(t, home.Promote(desk.ctx, summary.Lease))
	desk.startRoles()
	desk.waitUntilReady()
	callAgent(desk.testStudio, desk.api.RemoveStandby, &apiv1.StandbySelector{Name: summary.Lease.GetHolder().GetName()})
	desk.createMix("alone", "b")
	desk.requireFinalState("alone", stateComplete)

	laptop.startRoles()
	laptop.waitForAgent("its key is refused", func(status *apiv1.AgentStatus) bool { return status.GetStandby().GetIsCutOff() })
	_, err := laptop.newDirectClient(token).ListMixes(laptop.ctx, connect.NewRequest(&apiv1.ListLocalMixesRequest{}))
	requireNotActing(t, err)
}

// newDirectClient returns a client that, unlike agentclient's, does not wait for a takeover.
func (h *testHome) newDirectClient(token string) apiv1connect.AgentServiceClient {
	return newDirectClient(h.agent.GetURL(), token)
}

func newDirectClient(url, token string) apiv1connect.AgentServiceClient {
	addToken := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer "+token)
			return next(ctx, request)
		}
	})
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	return apiv1connect.NewAgentServiceClient(httpClient, url, connect.WithInterceptors(addToken))
}

// blockedCoordinator delays the comparison of decisions.
type blockedCoordinator struct {
	decisions.Coordinator
	*barrier
}

func (c blockedCoordinator) GetCommitPoint(ctx context.Context, known *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	if err := c.waitUntilOpen(ctx); err != nil {
		return nil, err
	}
	return c.Coordinator.GetCommitPoint(ctx, known)
}

func TestPromotedStandbyAcceptsNoRevokedToken(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	token := callAgent(laptop.testStudio, laptop.api.AddAccount, &apiv1.Account{Name: "anna"}).GetToken()
	desk.stopAgent()
	callAgent(laptop.testStudio, laptop.api.RemoveAccount, &apiv1.Account{Name: "anna"})
	laptop.waitForAgent("the removal is confirmed", func(status *apiv1.AgentStatus) bool { return !status.GetHasUnconfirmedRestriction() })
	laptop.stopAgent()
	home, summary := desk.waitForExpiredLease()
	require.NoError(t, home.Promote(desk.ctx, summary.Lease))

	comparison := newBarrier()
	desk.config.newCoordinator = func(cluster *client.Client) decisions.Coordinator {
		return blockedCoordinator{decisions.NewCoordinator(cluster), comparison}
	}
	desk.startRoles()
	desk.waitForAgent("it has a session", (*apiv1.AgentStatus).GetIsConnected)
	listMixes := func() error {
		_, err := desk.newDirectClient(token).ListMixes(desk.ctx, connect.NewRequest(&apiv1.ListLocalMixesRequest{}))
		return err
	}
	requireNotActing(t, listMixes())
	close(comparison.opened)
	desk.waitUntilReady()
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(listMixes()))
}

// A digest of a revocation that the agent lacks would make it end all tokens.
func TestStoppedHomeLeavesRevocationsToTheAgent(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	token := callAgent(laptop.testStudio, laptop.api.AddAccount, &apiv1.Account{Name: "anna"}).GetToken()
	laptop.stopAgent()
	tables, err := records.Open(laptop.config.Home, laptop.config.Logger)
	require.NoError(t, err)
	require.NoError(t, tables.Update(func(batch *records.Batch) error { // A cut-off agent has stored it.
		decisions.PutRecord(batch, &policypb.Record{Id: 7, Kind: policypb.Kind_KIND_RESTRICTION, Revocations: []*policypb.Revocation{{}}})
		return nil
	}))
	require.NoError(t, tables.Close())
	result, err := restrictHome(laptop.ctx, laptop.config.Home, &apiv1.Sharing{})
	require.NoError(t, err)
	require.True(t, result.IsConfirmed)

	desk.waitUntilReady()
	require.NoError(t, desk.agent.decisions.Synchronize(desk.ctx))
	require.False(t, desk.getStatus().GetSharing().GetIsSharedWithAll())
	callAgent(desk.testStudio, desk.newDirectClient(token).ListMixes, &apiv1.ListLocalMixesRequest{})
}

func requireNotActing(t *testing.T, err error) {
	t.Helper()
	require.Equal(t, apiv1.AgentErrorCode_AGENT_ERROR_CODE_NOT_ACTING, rpc.FindDetail[*apiv1.AgentError](err).GetCode(), err)
}

func TestCutOffAgentStoresOnlyRestrictions(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	token := callAgent(laptop.testStudio, laptop.api.AddAccount, &apiv1.Account{Name: "anna"}).GetToken()
	callAgent(laptop.testStudio, laptop.api.AddAccount, &apiv1.Account{Name: "bert"})
	cluster.StopNode("node-1")
	desk.stopAgent()

	_, ownerToken, err := agentclient.ReadAddress(laptop.config.Home)
	require.NoError(t, err)
	owner := laptop.newDirectClient(ownerToken)
	var calls sync.WaitGroup
	var readErr, writeErr, restrictionErr error
	calls.Go(func() {
		_, readErr = laptop.newDirectClient(token).ListMixes(laptop.ctx, connect.NewRequest(&apiv1.ListLocalMixesRequest{}))
	})
	calls.Go(func() {
		_, writeErr = owner.AddAccount(laptop.ctx, connect.NewRequest(&apiv1.Account{Name: "dora"}))
	})
	calls.Go(func() {
		_, restrictionErr = owner.RemoveAccount(laptop.ctx, connect.NewRequest(&apiv1.Account{Name: "bert"}))
	})
	calls.Wait()
	requireNotActing(t, readErr)
	requireNotActing(t, writeErr)
	require.Equal(t, apiv1.AgentErrorCode_AGENT_ERROR_CODE_OUTCOME_UNKNOWN, rpc.FindDetail[*apiv1.AgentError](restrictionErr).GetCode())
	var names []string
	for _, account := range callAgent(laptop.testStudio, laptop.api.ListAccounts, &apiv1.ListAccountsRequest{}).GetAccounts() {
		names = append(names, account.GetName())
	}
	require.Equal(t, []string{"owner", "anna"}, names)
}

func TestStandbyWithALostStateDoesNotTakeOver(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	desk.stopAgent()
	laptop.stopAgent()
	_, before := desk.waitForExpiredLease()
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(desk.config.Home)))
	_, after := desk.waitForExpiredLease()
	require.False(t, before.IsCopy)
	require.False(t, after.IsComplete)
	require.True(t, after.IsCopy || !before.IsComplete)
}

func TestCoordinatorRepairsAStandbysFiles(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	desk, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(t, err)
	credentials, err := pki.OpenCredentials(desk.config.Home)
	require.NoError(t, err)
	addresses := credentials.GetAddresses()
	require.NoError(t, credentials.SetAddresses(append(addresses, addresses...)))
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(desk.config.Home), "lease.json"), []byte("{"), 0o600))
	home, _ := desk.inspectLease()
	require.Equal(t, standby.RoleStandby, home.GetRole())
	require.Equal(t, addresses, credentials.GetAddresses())
}

func TestCopyOfTheAgentsHomeIsNoAgent(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	desk.stopAgent()
	laptop.stopAgent()
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(laptop.config.Home)))
	original, _ := laptop.inspectLease()
	require.Equal(t, standby.RoleAgent, original.GetRole())
	laptop.config.Home = copied
	home, summary := laptop.inspectLease()
	require.Equal(t, standby.RoleStandby, home.GetRole())
	require.True(t, summary.IsCopy)
}
