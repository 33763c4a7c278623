package worker

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

func TestRunningWorkerRefusesARemovedHome(t *testing.T) {
	home, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(home), 0o700))
	tables, err := records.Open(home, logger)
	require.NoError(t, err)
	defer tables.Close()
	registry, err := workerport.OpenRegistry(tables, nil)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var servers sync.WaitGroup
	defer servers.Wait()
	defer cancel()
	// Both homes have the LAN key, and the key of an earlier removal.
	var listeners [2]*workerport.Listener
	var seedCounts [2]atomic.Int32
	seeds := [][]byte{make([]byte, 32), append(make([]byte, 31), 1)}
	for index := range listeners {
		listeners[index], err = workerport.Listen(home, "127.0.0.1:0")
		require.NoError(t, err)
		listeners[index].ListRotatedKeySeeds = func() [][]byte { return seeds[:seedCounts[index].Load()] }
		servers.Go(func() { _ = listeners[index].Serve(ctx, registry, http.NotFoundHandler(), logger) })
	}
	token, err := listeners[0].NewToken("studio", nil)
	require.NoError(t, err)
	require.NoError(t, registry.AddWorker("render", token))
	dialer, err := newAgentDialer(Config{Token: token})
	require.NoError(t, err)
	callHome := func(index int) error {
		dialer.config.Addresses = listeners[index].ListAddresses()
		transport := dialer.newTransport()
		defer transport.CloseIdleConnections()
		request, _ := http.NewRequestWithContext(ctx, http.MethodHead, "https://agent/", nil)
		response, err := transport.RoundTrip(request)
		for errors.Is(err, context.DeadlineExceeded) { // dialTimeout has expired on a stalled host, which neither accepts nor refuses a key.
			response, err = transport.RoundTrip(request)
		}
		if err != nil {
			return err
		}
		return response.Body.Close()
	}

	require.NoError(t, callHome(1))
	seedCounts[0].Store(1)
	seedCounts[1].Store(1)
	require.NoError(t, callHome(0))
	require.NoError(t, callHome(1), "a standby that has joined after a removal has its key")
	seedCounts[0].Store(2)
	require.NoError(t, callHome(0))
	require.ErrorContains(t, callHome(1), "removed home")
	require.NoError(t, callHome(0))
}
