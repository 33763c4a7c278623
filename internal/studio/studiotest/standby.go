package studiotest

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
)

// StartHome runs a home in the role that its lease gives it, with a worker port and a LAN port. It returns once the home listens.
func StartHome(t *testing.T, config studio.Config) *Agent {
	t.Helper()
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	config.WorkerListenAddress, config.LANListenAddress = "127.0.0.1:0", "127.0.0.1:0"
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- studio.Run(ctx, config, func(ctx context.Context, agent *studio.Agent) error { return agent.Run(ctx) })
	}()
	home := &Agent{t: t, Stop: sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, <-result)
	})}
	t.Cleanup(home.Stop)
	coordinatortest.WaitUntil(t, "the home listens", func() bool {
		url, token, err := agentclient.ReadAddress(config.Home)
		home.URL, home.AgentServiceClient = url, agentclient.New(url, token)
		return err == nil
	})
	return home
}

// JoinStandby returns a new home of the standby "desk".
func (a *Agent) JoinStandby(dataDirectory string) string {
	a.t.Helper()
	a.WaitUntilReady()
	token := CallMethod(a.t, a.AddStandby, &apiv1.StandbySelector{Name: "desk"}).GetToken()
	request := standby.JoinRequest{Token: token, Home: a.t.TempDir(), DataDirectory: dataDirectory}
	_, err := standby.Join(coordinatortest.NewContext(a.t), request)
	require.NoError(a.t, err)
	return request.Home
}

// WaitForStatus returns the first status for which condition is true.
func (a *Agent) WaitForStatus(description string, condition func(*apiv1.AgentStatus) bool) (status *apiv1.AgentStatus) {
	a.t.Helper()
	coordinatortest.WaitUntil(a.t, description, func() bool {
		status = CallMethod(a.t, a.GetStatus, &apiv1.GetAgentStatusRequest{})
		return condition(status)
	})
	return status
}

// WaitForStandby returns once the standby would take over.
func (a *Agent) WaitForStandby() *apiv1.AgentStatus {
	a.t.Helper()
	return a.WaitForStatus("the standby is in sync", func(status *apiv1.AgentStatus) bool { return status.GetStandby().GetIsSynchronized() })
}
