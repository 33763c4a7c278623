package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

// stoppingNodes answers its first GetMix as a node that shuts down does.
type stoppingNodes struct {
	upgradedNodes
	callCount atomic.Int64
}

func (n *stoppingNodes) GetMix(
	context.Context, *connect.Request[apiv1.MixReference],
) (*connect.Response[apiv1.MixResponse], error) {
	if n.callCount.Add(1) == 1 {
		return nil, context.Canceled
	}
	mix := &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7}, Status: &apiv1.MixStatus{}}
	return connect.NewResponse(&apiv1.MixResponse{Mix: mix}), nil
}

func TestCallThatAStoppingNodeCancelsIsRepeatedOnANewConnection(t *testing.T) {
	nodes := new(stoppingNodes)
	client, dialCount := connectToHandler(t, nodes)
	mix, err := client.GetMix(t.Context(), 7)
	require.NoError(t, err)
	require.EqualValues(t, 7, mix.GetSpec().GetNumber())
	require.EqualValues(t, 2, nodes.callCount.Load())
	require.Greater(t, dialCount.Load(), int64(1))
}

// connectToHandler returns a client of three nodes that handler serves, and the number of its dials.
func connectToHandler(t *testing.T, handler apiv1connect.CoordinatorServiceHandler) (*Client, *atomic.Int64) {
	authority, mux, dialCount := pkitest.NewAuthority(t), http.NewServeMux(), new(atomic.Int64)
	mux.Handle(apiv1connect.NewCoordinatorServiceHandler(handler))
	listener := httptest.NewUnstartedServer(nil).Listener
	server := &http.Server{Handler: mux, TLSConfig: authority.IssueNode("node").GetServerTLS()}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = server.Close() })
	client, err := New(Config{
		Addresses: testAddresses, TLS: authority.IssueStudio("studio").GetClientTLS(),
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			dialCount.Add(1)
			return dialDirect(ctx, listener.Addr().String())
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client, dialCount
}
