package rpc

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

// socketPair is a Socket whose peer reads everything. It must be used in a synctest bubble.
type socketPair struct {
	net.Conn
	socket     *Socket
	writeCount atomic.Int64

	mutex    sync.Mutex // guards received
	received []byte
}

func (p *socketPair) Write(records []byte) (int, error) {
	p.writeCount.Add(1)
	return p.Conn.Write(records)
}

func (p *socketPair) takeReceived() []byte {
	synctest.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	received := p.received
	p.received = nil
	return received
}

func connectPair(t *testing.T) (*socketPair, *tls.Conn) {
	authority := pkitest.NewAuthority(t)
	near, far := net.Pipe()
	t.Cleanup(func() { _ = far.Close() })
	pair, peer := &socketPair{Conn: near}, tls.Server(far, authority.IssueNode("node").GetServerTLS())
	pair.socket = NewSocket(pair, tls.Client, authority.IssueNode("other").GetNodeClientTLS("node"))
	go func() { _ = peer.HandshakeContext(t.Context()) }()
	require.NoError(t, pair.socket.GetTLS().HandshakeContext(t.Context()))
	pair.writeCount.Store(0)
	return pair, peer
}

func startPair(t *testing.T) *socketPair {
	pair, peer := connectPair(t)
	go func() {
		buffer := make([]byte, 1<<16)
		for count, err := 0, error(nil); err == nil; {
			count, err = peer.Read(buffer)
			pair.mutex.Lock()
			pair.received = append(pair.received, buffer[:count]...)
			pair.mutex.Unlock()
		}
	}()
	return pair
}

func writeFrames(t *testing.T, writer io.Writer, frames []byte) []byte {
	count, err := writer.Write(frames)
	require.NoError(t, err)
	require.Equal(t, len(frames), count)
	return frames
}

func TestRecordsOfOneWriteLeaveTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := startPair(t)
		data := writeFrames(t, pair.socket, bytes.Repeat([]byte("data"), 25_000))
		require.Equal(t, data, pair.takeReceived())
		require.EqualValues(t, 1, pair.writeCount.Load())
	})
}

func TestCloseEndsABlockedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, _ := connectPair(t)
		result := make(chan error)
		go func() {
			_, err := pair.socket.Write([]byte("unread"))
			result <- err
		}()
		synctest.Wait()
		require.NoError(t, pair.socket.Close())
		require.Error(t, <-result)
	})
}
