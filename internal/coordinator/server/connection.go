package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

// receiveWindowBytes is one second of a 1 Mbps uplink. It bounds both the queue that a small upload waits in behind a
// large one, and the unread data of a connection.
const receiveWindowBytes = 128 << 10

const handshakeTimeout = 10 * time.Second

// connection is one client's TCP connection, below TLS.
type connection struct {
	// callCount includes the session.
	callCount     atomic.Int32
	receivedBytes atomic.Int64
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
	c.receivedBytes.Add(int64(count))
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

// securedConnection lies above TLS. The HTTP server takes it for a plain connection, because it writes to a *tls.Conn directly.
type securedConnection struct {
	*rpc.Socket
	connection *connection
	// getState performs the handshake on its first call.
	getState func() (*tls.ConnectionState, error)
}

func (c *securedConnection) Read(buffer []byte) (int, error) {
	if _, err := c.getState(); err != nil {
		return 0, io.EOF
	}
	return c.Socket.Read(buffer)
}

type securedListener struct {
	net.Listener
	config   *tls.Config
	errorLog *log.Logger
}

func (l securedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &connection{Conn: socket}
	accepted.ctx, accepted.cancel = context.WithCancel(context.Background())
	secured := rpc.NewSocket(accepted, tls.Server, l.config)
	getState := sync.OnceValues(func() (*tls.ConnectionState, error) {
		ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
		defer cancel()
		if err := secured.GetTLS().HandshakeContext(ctx); err != nil {
			if accepted.receivedBytes.Load() > 0 && !errors.Is(err, errHandshakeRate) { // A TCP health check sends nothing.
				l.errorLog.Printf("the TLS handshake with %s has failed: %v", socket.RemoteAddr(), err)
			}
			if header, isNotTLS := errors.AsType[tls.RecordHeaderError](err); isNotTLS && header.Conn != nil {
				_, _ = io.WriteString(header.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port expects HTTPS with a client certificate.\n")
			}
			return nil, err
		}
		return new(secured.GetTLS().ConnectionState()), nil
	})
	return &securedConnection{Socket: secured, connection: accepted, getState: getState}, nil
}

// ServeTLS is http.Server.ServeTLS with the limits, the timeouts and the connections that Register's handlers require.
// server must have a Handler, a TLSConfig and an ErrorLog.
func ServeTLS(server *http.Server, listener net.Listener) error {
	server.ReadHeaderTimeout = handshakeTimeout
	server.IdleTimeout = 10 * time.Second
	server.MaxHeaderBytes = 16 << 10
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: 128, MaxReadFrameSize: 16 << 10,
		MaxReceiveBufferPerConnection: receiveWindowBytes, MaxReceiveBufferPerStream: receiveWindowBytes,
		// Each idle connection is pinged, so the interval is long. It only frees the resources of a dead client.
		SendPingTimeout: 30 * time.Second, PingTimeout: 10 * time.Second, WriteByteTimeout: 30 * time.Second,
	}
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.ConnContext = func(ctx context.Context, secured net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, secured)
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.TLS, _ = request.Context().Value(connectionKey{}).(*securedConnection).getState()
		next.ServeHTTP(writer, request)
	})
	config := server.TLSConfig.Clone()
	config.GetConfigForClient = newHandshakeRates().admitHello
	config.NextProtos, server.TLSConfig = []string{"h2", "http/1.1"}, nil
	return server.Serve(securedListener{Listener: listener, config: config, errorLog: server.ErrorLog})
}
