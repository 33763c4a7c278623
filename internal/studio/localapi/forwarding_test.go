package localapi

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestEachForwardedRequestFollowsItsOwnHandshake(t *testing.T) {
	var connectionCount atomic.Int64
	agent := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	agent.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	agent.StartTLS()
	defer agent.Close()
	gateway := NewGateway(GatewayConfig{Home: t.TempDir(), GetPeer: func() *apiv1.StudioHome { return nil }, Logger: slog.New(slog.DiscardHandler)})
	defer gateway.Close()
	forwarder, err := gateway.BeginForwarding("", records.NewInMemory())
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var forwarding sync.WaitGroup
	defer forwarding.Wait()
	defer cancel()
	forwarding.Go(func() {
		forwarder.ForwardRequests(ctx, agent.Client().Transport.(*http.Transport).TLSClientConfig, agent.URL)
	})
	for range 3 {
		recorder := httptest.NewRecorder()
		gateway.passToBackend(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "/write", nil))
		require.Equal(t, http.StatusOK, recorder.Code)
	}
	require.EqualValues(t, 3, connectionCount.Load())
}

func TestClosedConnectionToAnAgentIsReset(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := agentclient.NewDiscardingDialer(0)(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, connection.Close())
	_, err = io.ReadAll(accepted)
	require.Error(t, err, "an orderly close would first deliver all unsent bytes")
}
