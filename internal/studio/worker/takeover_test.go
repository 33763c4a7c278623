package worker

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

// fakeHome answers polls without a task while it acts.
type fakeHome struct {
	apiv1connect.UnimplementedExecutorServiceHandler
	server, peer *httptest.Server
	isActing     atomic.Bool
	polls        chan struct{}
}

func (h *fakeHome) AcquireTask(context.Context, *connect.Request[apiv1.AcquireTaskRequest]) (*connect.Response[apiv1.AcquireTaskResponse], error) {
	if !h.isActing.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("cut off"))
	}
	select {
	case h.polls <- struct{}{}:
	default:
	}
	return connect.NewResponse(&apiv1.AcquireTaskResponse{StandbyAddresses: []string{h.peer.Listener.Addr().String()}}), nil
}

func TestWorkerFollowsTakeoversWithItsFirstToken(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(directory), 0o700))
	identity, err := pki.OpenLANIdentity(directory)
	require.NoError(t, err)
	var homes [2]fakeHome
	for index := range homes {
		_, handler := apiv1connect.NewExecutorServiceHandler(&homes[index])
		server := httptest.NewUnstartedServer(handler)
		server.TLS, server.EnableHTTP2 = identity.GetWorkerTLS(), true
		server.StartTLS()
		defer server.Close()
		homes[index].server, homes[1-index].peer, homes[index].polls = server, server, make(chan struct{})
	}
	silent, err := net.Listen("tcp", "127.0.0.1:0") // It completes no handshake, like a paused agent.
	require.NoError(t, err)
	defer func() { _ = silent.Close() }()
	token := identity.NewWorkerToken("studio", []string{silent.Addr().String(), homes[0].server.Listener.Addr().String()})
	ctx, stopWorker := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stopWorker()
	running.Go(func() {
		_ = Run(ctx, Config{Token: token, Addresses: token.GetAddresses(), SlotCount: 1, Logger: slog.New(slog.DiscardHandler)})
	})
	takeOver := func(index int) {
		homes[index].isActing.Store(true)
		homes[1-index].isActing.Store(false)
		<-homes[index].polls
		<-homes[index].polls // The worker has read the first answer.
	}
	takeOver(0)
	takeOver(1)
	takeOver(0)
	homes[0].server.CloseClientConnections()
	homes[0].server.Close()
	takeOver(1)
}

func TestIdleRelayFollowsATakeoverWithItsFirstToken(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(directory), 0o700))
	identity, err := pki.OpenLANIdentity(directory)
	require.NoError(t, err)
	startHome := func(standbyAddress string) (server *httptest.Server, requests chan struct{}) {
		requests = make(chan struct{}, 100)
		server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(workerport.StandbyHeader, standbyAddress)
			requests <- struct{}{}
		}))
		server.TLS, server.EnableHTTP2 = identity.GetWorkerTLS(), true
		server.StartTLS()
		t.Cleanup(server.Close)
		return server, requests
	}
	standby, standbyRequests := startHome("")
	agent, agentRequests := startHome(standby.Listener.Addr().String())
	token := identity.NewWorkerToken("studio", []string{agent.Listener.Addr().String()})
	ctx, stopRelay := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stopRelay()
	running.Go(func() {
		_ = RunRelay(ctx, Config{Token: token, Addresses: token.GetAddresses(), Logger: slog.New(slog.DiscardHandler)}, directory)
	})
	<-agentRequests
	<-agentRequests // The relay has read the first answer.
	agent.CloseClientConnections()
	agent.Close()
	<-standbyRequests
}
