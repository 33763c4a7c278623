package transport

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// pipeListener has the backlog of a TCP port, and works in simulated time.
type pipeListener struct {
	net.Listener
	backlog chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.backlog; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.backlog)
	return nil
}

func (l pipeListener) dialPipe(context.Context, string) (net.Conn, error) {
	client, server := net.Pipe()
	l.backlog <- server
	return client, nil
}

func TestIdleConnectionsNeitherDelayNorDisplaceAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		listener, messages := pipeListener{backlog: make(chan net.Conn, 2*maxInboundCount)}, make(chan protocol.Message, 1)
		receiver := NewTransport(Config{
			Name: "node-2", Listener: listener, ServerTLS: issueNode(t, authority, "node-2").GetServerTLS(), GetPeerName: pki.GetNodeName,
			Logger: slog.New(slog.DiscardHandler), OnMessage: func(message protocol.Message) { messages <- message },
		})
		receiver.Start(t.Context())
		t.Cleanup(receiver.WaitUntilStopped)
		sender := NewTransport(Config{
			Dial: listener.dialPipe, GetClientTLS: issueNode(t, authority, "node-1").GetNodeClientTLS, GetPeerName: pki.GetNodeName,
		})
		openIdleConnections := func() {
			for range 2 * maxInboundCount {
				_, _ = listener.dialPipe(t.Context(), "")
			}
			synctest.Wait()
		}
		startTime := time.Now()
		openIdleConnections()
		connection, err := sender.connectToPeer(t.Context(), protocol.Peer{Name: "node-2"})
		require.NoError(t, err)
		synctest.Wait()
		openIdleConnections()
		_, err = connection.Write(encodeFrame(t, buildAppend(10)))
		require.NoError(t, err)
		require.Equal(t, "node-1", (<-messages).From)
		require.Zero(t, time.Since(startTime))
	})
}
