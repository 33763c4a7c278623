package worker

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

func TestWorkerWithAPendingPollFindsALaterStandby(t *testing.T) {
	home, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(home), 0o700))
	tables, err := records.Open(home, logger)
	require.NoError(t, err)
	defer tables.Close()
	registry, err := workerport.OpenRegistry(tables, nil)
	require.NoError(t, err)
	agent, err := workerport.Listen(home, "127.0.0.1:0")
	require.NoError(t, err)
	standby, err := workerport.Listen(home, "127.0.0.1:0")
	require.NoError(t, err)
	token, err := agent.NewToken("studio", nil)
	require.NoError(t, err)
	require.NoError(t, registry.AddWorker("render", token))

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	agentCtx, stopAgent := context.WithCancel(ctx)
	defer stopAgent()
	standbyAddress := standby.ListAddresses()[0]
	running.Go(func() {
		_ = agent.Serve(agentCtx, registry, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodHead { // The poll for a task outlasts the agent.
				<-request.Context().Done()
			} else if writer.Header().Set(workerport.StandbyHeader, standbyAddress); request.Header.Get(workerport.KnownStandbyHeader) == standbyAddress {
				stopAgent()
			}
		}), logger)
		_ = standby.Serve(ctx, registry, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { cancel() }), logger)
	})
	require.NoError(t, Run(ctx, Config{Token: token, Addresses: token.GetAddresses(), SlotCount: 1, Logger: logger}))
}
