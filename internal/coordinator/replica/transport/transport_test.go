package transport

import (
	"bufio"
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func buildAppend(sizeBytes int) protocol.Message {
	return protocol.Message{ClusterID: "test", To: "node-2", Raft: &raftpb.Message{
		Type:    raftpb.MsgApp.Enum(),
		Term:    new(uint64(3)),
		Entries: []*raftpb.Entry{{Index: new(uint64(7)), Data: make([]byte, sizeBytes)}},
	}}
}

func encodeFrame(t testing.TB, message protocol.Message) []byte {
	var buffer bytes.Buffer
	writer := bufio.NewWriter(&buffer)
	require.NoError(t, writeFrame(writer, message))
	require.NoError(t, writer.Flush())
	return buffer.Bytes()
}

func FuzzFrameRoundTrip(f *testing.F) {
	f.Add(encodeFrame(f, buildAppend(10)))
	f.Add(encodeFrame(f, protocol.Message{ClusterID: "test", Ping: &protocol.Ping{CanServe: true}}))
	f.Add([]byte{frameControl, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := readFrame(bufio.NewReader(bytes.NewReader(data)))
		if err != nil {
			return
		}
		encoded := encodeFrame(t, first)
		second, err := readFrame(bufio.NewReader(bytes.NewReader(encoded)))
		require.NoError(t, err)
		require.Equal(t, encoded, encodeFrame(t, second))
	})
}

// startTransport runs a transport on loopback until the test ends.
func startTransport(t *testing.T, credentials *pki.Credentials, onMessage func(protocol.Message)) (*Transport, protocol.Peer) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	name := credentials.GetIdentity().Name
	started := NewTransport(Config{
		Name: name, Listener: listener, Logger: slog.New(slog.DiscardHandler), OnMessage: onMessage, OnPeerDown: func(string) {},
		OnAppendsLost: func(string) {},
		ServerTLS:     credentials.GetServerTLS(), GetClientTLS: credentials.GetNodeClientTLS, GetPeerName: pki.GetNodeName,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	started.Start(t.Context())
	t.Cleanup(started.WaitUntilStopped)
	return started, protocol.Peer{Name: name, PeerAddress: listener.Addr().String()}
}

func issueNode(t *testing.T, authority *pki.Authority, name string) *pki.Credentials {
	credentials, err := authority.IssueNode(name, "localhost")
	require.NoError(t, err)
	return credentials
}

func TestHeartbeatOvertakesBlockedEntries(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	entries, heartbeats := make(chan protocol.Message), make(chan protocol.Message, 1)
	_, receiver := startTransport(t, issueNode(t, authority, "node-2"), func(message protocol.Message) {
		if message.Raft.GetType() == raftpb.MsgApp {
			entries <- message
		} else {
			heartbeats <- message
		}
	})
	sender, _ := startTransport(t, issueNode(t, authority, "node-1"), nil)
	sender.SetPeers(t.Context(), []protocol.Peer{receiver})
	sent := buildAppend(1 << 20)
	sender.SendMessage(sent)
	sender.SendMessage(protocol.Message{From: "forged", To: "node-2", Raft: &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()}})
	require.Equal(t, "node-1", (<-heartbeats).From)
	require.True(t, proto.Equal(sent.Raft, (<-entries).Raft))
}

func TestOnlyNodesOfTheSameAuthorityConnect(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	otherAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	administrator, err := authority.IssueClient(pki.RoleAdmin, "admin")
	require.NoError(t, err)
	_, receiver := startTransport(
		t,
		issueNode(t, authority, "node-2"),
		func(protocol.Message) { t.Error("a message was delivered") },
	)
	for _, credentials := range []*pki.Credentials{administrator, issueNode(t, otherAuthority, "node-1")} {
		sender, _ := startTransport(t, credentials, nil)
		connection, err := sender.connectToPeer(t.Context(), receiver)
		if err == nil {
			_, _ = connection.Write(encodeFrame(t, buildAppend(1)))
			_, err = connection.Read(make([]byte, 1))
			connection.closeConnection()
		}
		require.Error(t, err)
	}
	sender, _ := startTransport(t, issueNode(t, authority, "node-1"), nil)
	_, err = sender.connectToPeer(t.Context(), protocol.Peer{Name: "node-3", PeerAddress: receiver.PeerAddress})
	require.Error(t, err)
}

func TestEndedConnectionDropsItsQueuedAppendsAndReportsThem(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	_, receiver := startTransport(t, issueNode(t, authority, "node-2"), func(protocol.Message) {})
	sender, _ := startTransport(t, issueNode(t, authority, "node-1"), nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// Without a wakeup the messages stay queued, as they do behind a write that blocks.
	queue, proposal := newOutbox(), protocol.Message{Raft: &raftpb.Message{Type: raftpb.MsgProp.Enum()}}
	dial := sender.config.Dial
	sender.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		queue.messages, queue.queuedBytes = []protocol.Message{buildAppend(10), proposal}, countPayloadBytes(buildAppend(10))
		connection, err := dial(ctx, address)
		return &endingConnection{Conn: connection}, err
	}
	sender.config.OnAppendsLost = func(string) { cancel() }
	sender.runOutbox(ctx, receiver, queue, false)
	require.Equal(t, []protocol.Message{proposal}, queue.messages)
	require.Zero(t, queue.queuedBytes)
}

// endingConnection fails after the handshake and a few keepalives.
type endingConnection struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *endingConnection) Write(data []byte) (int, error) {
	if c.writeCount.Add(1) > 4 {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}
