package web_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/web"
	"github.com/sketchmix/sketchmix/internal/webpage/browsertest"
)

const (
	markup = browsertest.Markup
	// syntheticModel needs no data set and no training, for the tests that draw nothing.
	syntheticModel = "synthetic-2000"
	dataSeed       = 1
)

// testStudio is an enrolled studio whose agent runs in the test's process.
type testStudio struct {
	t      *testing.T
	config studio.Config
	// The remaining fields are set by startAgent.
	url       string
	api       apiv1connect.AgentServiceClient
	stopAgent func()
}

func enrollSyntheticStudio(t *testing.T, cluster *coordinatortest.Cluster, name string) *testStudio {
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	return &testStudio{t: t, config: studio.Config{Home: cluster.EnrollStudio(name).Home, SlotCount: 1, IsSynthetic: true, Logger: logger}}
}

func enrollTrainingStudio(t *testing.T, cluster *coordinatortest.Cluster, name string, styleIndex int, model studio.Model) *testStudio {
	enrolled := enrollSyntheticStudio(t, cluster, name)
	enrolled.config.IsSynthetic, enrolled.config.Models = false, []studio.Model{model}
	enrolled.config.DrawnData = &studio.DrawnData{Seed: dataSeed, StudioIndex: styleIndex, PairCount: 2 * dataset.MinPairCount}
	return enrolled
}

func (s *testStudio) startAgent() *testStudio {
	agent, err := studio.New(s.config)
	require.NoError(s.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- agent.Run(ctx) }()
	s.stopAgent = sync.OnceFunc(func() {
		cancel()
		require.NoError(s.t, <-result)
	})
	s.t.Cleanup(s.stopAgent)
	s.url = agent.GetURL()
	s.api, err = agentclient.Open(s.config.Home)
	require.NoError(s.t, err)
	for deadline := coordinatortest.NewContext(s.t); !s.getStatus().GetIsReady(); time.Sleep(10 * time.Millisecond) {
		require.NoError(s.t, deadline.Err(), "waiting until the agent is ready")
	}
	return s
}

// callAgent calls a unary method that must succeed.
func callAgent[Request, Response any](t *testing.T, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) *Response {
	t.Helper()
	response, err := method(coordinatortest.NewContext(t), connect.NewRequest(request))
	require.NoError(t, err)
	return response.Msg
}

func (s *testStudio) getStatus() *apiv1.AgentStatus {
	return callAgent(s.t, s.api.GetStatus, &apiv1.GetAgentStatusRequest{})
}

// addDesigner returns the token of a new account.
func (s *testStudio) addDesigner(name string) string {
	return callAgent(s.t, s.api.AddAccount, &apiv1.Account{Name: name}).GetToken()
}

func (s *testStudio) getOwnerLink() string {
	token, err := agentclient.ReadOwnerToken(s.config.Home)
	require.NoError(s.t, err)
	return web.FormatSignInLink(s.url, token)
}

func createSyntheticMix(t *testing.T, api apiv1connect.AgentServiceClient, id, partner string) {
	callAgent(t, api.CreateMix, &apiv1.CreateLocalMixRequest{Id: id, Name: id, Model: syntheticModel, Weights: []*apiv1.StudioWeight{{Studio: partner}}})
}
