package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/sketchmix/sketchmix/internal/common/descriptors"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/sharing"
)

func (t *Transport) acceptConnections(ctx context.Context) {
	slots := &inboundSlots{occupied: make(chan struct{}, min(maxInboundCount, descriptors.GetBudget().PeerCount))}
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for {
		plain, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || ctx.Err() != nil && err != nil {
			return
		} else if err != nil {
			warnings.Do(func() { t.config.Logger.Warn("cannot accept a peer connection", "error", err) })
			time.Sleep(minRedialDelay)
			continue
		}
		endHandshake := slots.acquireSlot(plain)
		t.goroutines.Go(func() {
			defer slots.releaseSlot()
			connection := newPeerConnection(ctx, plain, tls.Server, t.config.ServerTLS)
			defer connection.closeConnection()
			reader := bufio.NewReaderSize(connection, bufferBytes)
			name, err := t.admitConnection(ctx, connection, reader)
			endHandshake()
			if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
				return // a TCP health check
			} else if err != nil {
				warnings.Do(func() { t.config.Logger.Warn("rejected a peer connection", "from", plain.RemoteAddr(), "error", err) })
				return
			}
			err = t.receiveMessages(ctx, name, connection, reader)
			t.config.Logger.Debug("an inbound peer connection ended", "peer", name, "error", err)
		})
	}
}

func (t *Transport) admitConnection(ctx context.Context, connection *peerConnection, reader io.ByteReader) (string, error) {
	handshakeCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	name, err := t.authenticatePeer(handshakeCtx, connection)
	if err != nil {
		return "", err
	}
	version, err := reader.ReadByte()
	if err == nil && version != wireVersion {
		err = fmt.Errorf("peer %q speaks wire version %d, and this release speaks %d", name, version, wireVersion)
	}
	return name, err
}

func (t *Transport) receiveMessages(ctx context.Context, name string, connection *peerConnection, reader *bufio.Reader) error {
	done, replies := make(chan struct{}), make(chan protocol.Message, 1)
	var keepalives sync.WaitGroup
	keepalives.Go(func() { sendKeepalives(connection, replies, done) })
	defer func() {
		close(done)
		connection.closeConnection()
		keepalives.Wait()
	}()
	decoder := sharing.Decoder{Cache: t.shared}
	defer decoder.EndConnection()
	for {
		message, err := readFrame(reader)
		if err != nil {
			return err
		}
		if message.Note != nil {
			t.config.OnNote(message.Note)
			continue
		}
		if isForProtocol, err := decoder.DecodeMessage(message); err != nil {
			t.config.Logger.Info("asking the leader for whole entries", "leader", name, "reason", err)
			return err
		} else if !isForProtocol {
			continue
		}
		message.From, message.To = name, t.config.Name
		if message.Raft.GetType() == raftpb.MsgSnap {
			return t.receiveSnapshot(ctx, message, connection, reader)
		}
		if message.Ping != nil {
			t.setReplyRoute(name, replyRoute{ping: *message.Ping, replies: replies})
		}
		t.config.OnMessage(message)
	}
}

func sendKeepalives(connection *peerConnection, replies <-chan protocol.Message, done <-chan struct{}) {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for {
		select {
		case <-done:
			return
		case reply := <-replies:
			writer := bufio.NewWriter(connection)
			if writeFrame(writer, reply) != nil || writer.Flush() != nil {
				return
			}
		case <-ticker.C:
			if _, err := connection.Write([]byte{frameKeepalive}); err != nil {
				return
			}
		}
	}
}
