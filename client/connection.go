package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

const (
	baseURL        = "https://coordinator"
	connectTimeout = 5 * time.Second
	// maxRoundTripTime caps the estimate, which one slow handshake would otherwise inflate.
	maxRoundTripTime = 400 * time.Millisecond
	// streamWindowBytes bounds the data of one download that a reply can queue behind.
	streamWindowBytes = 192 << 10
	// connectionWindowBytes exceeds the windows of all downloads. Window updates wait behind a body on the uplink, and
	// meanwhile the downloads must not block the node's heartbeats.
	connectionWindowBytes = (maxDownloadCount + 2) * streamWindowBytes
	// maxFrameBytes fits an inline version. Each frame costs the node two goroutine switches and a short TLS record.
	maxFrameBytes = 64 << 10
	// maxResponseBytes allows for a checkpoint with six rows of the largest model.
	maxResponseBytes = 256 << 20
)

// connection is one HTTP/2 connection to one node.
type connection struct {
	address string
	// ctx ends when the connection has failed, with the reason as its cause.
	ctx  context.Context
	fail context.CancelCauseFunc
	// closeSocket returns once the socket is closed.
	closeSocket   func()
	service       apiv1connect.CoordinatorServiceClient
	http          *http.ClientConn
	startTime     time.Time
	roundTripTime time.Duration
	// excessRoundTripTime is the part of the handshake above maxRoundTripTime. hasSessionResponse is set by the first message of a session.
	excessRoundTripTime time.Duration
	hasSessionResponse  atomic.Bool
	// lastRead and lastMessage, which is that of the session to the node, are in nanoseconds since startTime.
	lastRead, lastMessage atomic.Int64
	isHeartbeatDue        atomic.Bool
	// hasPartialTransfer is set once a resumable transfer has progressed, and isBroken if the socket itself has failed.
	hasPartialTransfer, isBroken atomic.Bool
	// primary is the session's connection if this is a download connection.
	primary   atomic.Pointer[connection]
	downloads downloadRoute
	bypass    bypassRoute
	// preferredAddresses passes SessionResponse.preferred_address to waitForMove.
	preferredAddresses chan string
	// instanceHeader is nil without Config.Instances.
	instanceHeader []string
	// isInstanceTentative is Config.IsInstanceTentative.
	isInstanceTentative func() bool
}

// openConnection dials address and completes the TLS handshake. ctx bounds only the setup. A pingInterval of 0 sends no pings.
func (c *Client) openConnection(ctx context.Context, address string, pingInterval time.Duration) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := c.config.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := &connection{
		address: address, startTime: time.Now(), instanceHeader: c.instanceHeader, isInstanceTentative: c.config.IsInstanceTentative,
		preferredAddresses: make(chan string, 1), bypass: bypassRoute{dialSlot: semaphore.NewWeighted(1)},
	}
	conn.ctx, conn.fail = context.WithCancelCause(c.ctx)
	socket = &countedSocket{Conn: socket, counts: &c.byteCounts}
	conn.closeSocket = sync.OnceFunc(func() { _ = socket.Close() })
	c.goroutines.Go(func() {
		<-conn.ctx.Done()
		conn.closeSocket()
	})
	if err := conn.performHandshake(ctx, &meteredSocket{Conn: socket, client: c, connection: conn}, c.config.TLS,
		pingInterval); err != nil {
		conn.fail(err)
		return nil, err
	}
	return conn, nil
}

// openSecondConnection opens another connection to the node of conn, which fails with conn.
func (c *Client) openSecondConnection(ctx context.Context, conn *connection, pingInterval time.Duration) (*connection, error) {
	second, err := c.openConnection(ctx, conn.address, pingInterval)
	if err == nil {
		stop := context.AfterFunc(conn.ctx, func() { second.fail(context.Cause(conn.ctx)) })
		context.AfterFunc(second.ctx, func() { stop() })
	}
	return second, err
}

// AbortConnection discards the bytes that wait in the connection's buffers, so that no part of an upload whose context has ended
// is sent after it returns. All other calls continue on a new connection.
func (c *Client) AbortConnection() {
	var conn *connection
	c.mutex.Lock()
	if c.supervisor != nil {
		conn = c.supervisor.connection
	}
	c.mutex.Unlock()
	if conn != nil {
		conn.isBroken.CompareAndSwap(false, conn.ctx.Err() == nil) // The node is not at fault, and may hold partial uploads.
		conn.fail(errors.New("the connection was closed to discard an aborted upload"))
		conn.closeSocket()
	}
}

// IsConnected reports whether the client has completed the handshake of a connection that has not failed.
func (c *Client) IsConnected() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.supervisor != nil && c.supervisor.connection != nil && c.supervisor.connection.ctx.Err() == nil
}

// GetOutageDuration returns how long the client has tried to connect without success. It is 0 while the client is connected.
func (c *Client) GetOutageDuration() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.supervisor == nil || c.supervisor.disconnectTime.IsZero() {
		return 0
	}
	return time.Since(c.supervisor.disconnectTime)
}

func (c *connection) performHandshake(
	ctx context.Context, socket net.Conn, config *tls.Config, pingInterval time.Duration,
) error {
	config = config.Clone()
	config.NextProtos = []string{"h2"}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(c.address)
	}
	secured := rpc.NewSocket(socket, tls.Client, config)
	if err := secured.GetTLS().HandshakeContext(ctx); err != nil {
		return ExplainHandshakeError(err)
	}
	c.roundTripTime = min(c.getAge(), maxRoundTripTime)
	c.excessRoundTripTime = max(0, c.getAge()-maxRoundTripTime)

	// The transport treats the secured socket as a plain one, so that securedSocket sees the TLS alerts.
	transport := &http.Transport{
		Protocols:          new(http.Protocols),
		DisableCompression: true,
		HTTP2: &http.HTTP2Config{
			MaxReceiveBufferPerConnection: connectionWindowBytes, MaxReceiveBufferPerStream: streamWindowBytes,
			MaxReadFrameSize: maxFrameBytes,
			SendPingTimeout:  pingInterval,
		},
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return &securedSocket{Conn: secured, connection: c}, nil
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	var err error
	c.http, err = transport.NewClientConn(ctx, "http", c.address)
	c.service = apiv1connect.NewCoordinatorServiceClient(c, baseURL,
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxResponseBytes))
	return err
}

// Do implements connect.HTTPClient.
func (c *connection) Do(request *http.Request) (*http.Response, error) { return c.RoundTrip(request) }

// RoundTrip implements http.RoundTripper.
func (c *connection) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header["User-Agent"] = nil; c.instanceHeader != nil {
		request.Header[apiv1.InstanceHeader] = c.instanceHeader
	}
	request.Header[apiv1.ProtocolHeader] = []string{strconv.Itoa(apiv1.MaxProtocolVersion)}
	if c.isInstanceTentative != nil && c.isInstanceTentative() {
		request.Header[apiv1.TentativeInstanceHeader] = c.instanceHeader
	}
	return c.http.RoundTrip(request)
}

func (c *connection) openStream(
	ctx context.Context, procedure string, getNext func(context.Context) (rpc.Message, error),
) (*rpc.ClientStream, error) {
	return rpc.OpenStream(ctx, c, baseURL+procedure, maxResponseBytes, getNext)
}

func (c *connection) getAge() time.Duration { return time.Since(c.startTime) }

// meteredSocket lies below TLS. It records liveness and applies the uplink cap.
type meteredSocket struct {
	net.Conn
	client     *Client
	connection *connection
}

func (s *meteredSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.connection.lastRead.Store(int64(s.connection.getAge()))
	// On a slow downlink, the downloads delay the session's heartbeats, but they show as well that the node is alive.
	if primary := s.connection.primary.Load(); primary != nil && count > 0 {
		primary.lastRead.Store(int64(primary.getAge()))
	}
	return count, err
}

func (s *meteredSocket) Write(buffer []byte) (int, error) {
	total := 0
	for total < len(buffer) {
		part := buffer[total:]
		if limiter := s.client.uplinkLimiter.Load(); limiter != nil {
			part = part[:min(len(part), limiter.Burst())]
			if err := limiter.WaitN(s.connection.ctx, len(part)); err != nil {
				return total, err
			}
		}
		count, err := s.Conn.Write(part)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// securedSocket lies above TLS. It fails the connection before any stream sees the error.
type securedSocket struct {
	net.Conn
	connection *connection
}

func (s *securedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if err == nil {
		return count, nil
	}
	cause := err
	s.connection.isBroken.CompareAndSwap(false, s.connection.ctx.Err() == nil)
	// In TLS 1.3, the alert that rejects a client certificate arrives after the client's handshake has returned.
	if alert, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && alert.Op == "remote error" {
		cause = explainAlert(alert)
	}
	s.connection.fail(cause)
	return count, err
}

// Write leaves the report of a failure to Read, which may still find the node's alert in the receive buffer.
func (s *securedSocket) Write(buffer []byte) (int, error) {
	count, err := s.Conn.Write(buffer)
	if err != nil {
		_ = clock.Sleep(s.connection.ctx, silenceRecheckDelay)
		s.connection.fail(err)
	}
	return count, err
}

func (s *securedSocket) Close() error {
	s.connection.fail(net.ErrClosed)
	return nil
}
