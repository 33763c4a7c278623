package server

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// receiveWindowBytes is one second of a 1 Mbps uplink. It bounds both the queue that a small upload waits in behind a
// large one, and the unread data of a connection.
const receiveWindowBytes = 128 << 10

// connection is one client's TCP connection, below TLS.
type connection struct {
	net.Conn
	// ctx ends when the socket is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// lastChunkTime is when any body on this connection last progressed.
	lastChunkTime atomic.Pointer[time.Time]

	mutex sync.Mutex // guards echoTimers
	// echoTimers are started by the next byte that arrives.
	echoTimers []*time.Timer
}

type connectionKey struct{}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, timer := range c.echoTimers {
		timer.Reset(echoDelay)
	}
	c.echoTimers = c.echoTimers[:0]
	return count, err
}

// startOnInput stops timer, and lets it fire echoDelay after the next byte has arrived.
func (c *connection) startOnInput(timer *time.Timer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	timer.Stop()
	if !slices.Contains(c.echoTimers, timer) {
		c.echoTimers = append(c.echoTimers, timer)
	}
}

// Close also ends ctx.
func (c *connection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// closeSocket bypasses TLS, whose closing alert can block on a client that does not read.
func (c *connection) closeSocket() { _ = c.Close() }

type connectionListener struct{ net.Listener }

func (l connectionListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &connection{Conn: socket}
	accepted.ctx, accepted.cancel = context.WithCancel(context.Background())
	return accepted, nil
}

// ServeTLS is http.Server.ServeTLS with the limits, the timeouts and the connections that Register's handlers require.
func ServeTLS(server *http.Server, listener net.Listener) error {
	server.ReadHeaderTimeout = 10 * time.Second
	server.IdleTimeout = 10 * time.Second
	server.MaxHeaderBytes = 16 << 10
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: 128, MaxReadFrameSize: 16 << 10,
		MaxReceiveBufferPerConnection: receiveWindowBytes, MaxReceiveBufferPerStream: receiveWindowBytes,
		// Each idle connection is pinged, so the interval is long. It only frees the resources of a dead client.
		SendPingTimeout: 30 * time.Second, PingTimeout: 10 * time.Second, WriteByteTimeout: 30 * time.Second,
	}
	server.ConnContext = func(ctx context.Context, secured net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, secured.(interface{ NetConn() net.Conn }).NetConn())
	}
	return server.ServeTLS(connectionListener{listener}, "", "")
}
