// Package studiotest runs a real agent inside a test's process.
package studiotest

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// Agent is a running agent, and a client that acts as its owner.
type Agent struct {
	apiv1connect.AgentServiceClient
	// URL is the address of the local API and the page.
	URL string
	// Stop stops the agent and waits for it. The end of the test calls it too.
	Stop func()

	t *testing.T
}

// StartAgent returns once the agent is ready. It logs warnings to the test's output.
func StartAgent(t *testing.T, config studio.Config) *Agent {
	t.Helper()
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	running, err := studio.New(config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- running.Run(ctx) }()
	agent := &Agent{t: t, URL: running.GetURL(), Stop: sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, <-result)
	})}
	t.Cleanup(agent.Stop)
	agent.AgentServiceClient, err = agentclient.Open(config.Home)
	require.NoError(t, err)
	agent.WaitUntilReady()
	return agent
}

// WaitUntilReady polls rarely, because the import and the training run at a lower priority than the test, whose calls would starve them.
func (a *Agent) WaitUntilReady() {
	a.t.Helper()
	const pollInterval = 250 * time.Millisecond
	a.WaitForStatus("the agent is ready", func(status *apiv1.AgentStatus) bool {
		if !status.GetIsReady() {
			time.Sleep(pollInterval)
		}
		return status.GetIsReady()
	})
}

// CallMethod calls a unary method that must succeed.
func CallMethod[Request, Response any](
	t *testing.T,
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	request *Request,
) *Response {
	t.Helper()
	response, err := method(coordinatortest.NewContext(t), connect.NewRequest(request))
	require.NoError(t, err)
	return response.Msg
}

// RequestMix requests a mix of the default model with equal weights.
func (a *Agent) RequestMix(id, name string, partners ...string) {
	request := &apiv1.CreateLocalMixRequest{Id: id, Name: name}
	for _, partner := range partners {
		request.Weights = append(request.Weights, &apiv1.StudioWeight{Studio: partner})
	}
	CallMethod(a.t, a.CreateMix, request)
}

// RequireFinalState waits until the mix has ended.
func (a *Agent) RequireFinalState(id string, expected apiv1.MixState) {
	a.t.Helper()
	var mix *apiv1.LocalMix
	coordinatortest.WaitUntil(a.t, "mix "+id+" has ended", func() bool {
		mix = CallMethod(a.t, a.GetMix, &apiv1.MixSelector{Mix: id})
		return mix.GetMix().GetStatus().GetState().IsFinal()
	})
	require.Equal(a.t, expected, mix.GetMix().GetStatus().GetState(), mix.GetExplanation())
}
