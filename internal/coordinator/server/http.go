package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/rpc"
)

// receiveWindowBytes is one second of a 1 Mbps uplink. It bounds both the queue that a small upload waits in behind a
// large one, and the unread data of a connection.
const receiveWindowBytes = 128 << 10

// connection is one client's TCP connection.
type connection struct {
	socket net.Conn
	// ctx ends when the socket is closed.
	ctx context.Context
	// lastChunkTime is when any body on this connection last progressed.
	lastChunkTime atomic.Pointer[time.Time]
}

type connectionKey struct{}

// closeSocket bypasses TLS, whose closing alert can block on a client that does not read.
func (c *connection) closeSocket() {
	socket := c.socket
	if secured, isSecured := socket.(interface{ NetConn() net.Conn }); isSecured {
		socket = secured.NetConn()
	}
	_ = socket.Close()
}

// ConfigureHTTPServer sets the limits, the timeouts and the connection hooks that Register's handlers require.
func ConfigureHTTPServer(server *http.Server) {
	server.ReadHeaderTimeout = 10 * time.Second
	server.IdleTimeout = 10 * time.Second
	server.MaxHeaderBytes = 16 << 10
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: 128, MaxReadFrameSize: 16 << 10,
		MaxReceiveBufferPerConnection: receiveWindowBytes, MaxReceiveBufferPerStream: receiveWindowBytes,
		// A client sends a heartbeat every second, so only a dead connection is pinged.
		SendPingTimeout: 5 * time.Second, PingTimeout: 10 * time.Second, WriteByteTimeout: 30 * time.Second,
	}
	var cancelBySocket sync.Map
	server.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		lifetime, cancel := context.WithCancel(context.Background())
		cancelBySocket.Store(socket, cancel)
		return context.WithValue(ctx, connectionKey{}, &connection{socket: socket, ctx: lifetime})
	}
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			if cancel, isPresent := cancelBySocket.LoadAndDelete(socket); isPresent {
				cancel.(context.CancelFunc)()
			}
		}
	}
}

// schemaCodec is the binary Protobuf codec without unknown fields, so that the log holds only what the schema defines.
type schemaCodec struct{}

func (schemaCodec) Name() string { return "proto" }

func (schemaCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (schemaCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (schemaCodec) Unmarshal(encoded []byte, message any) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message.(proto.Message))
}

// Register adds CoordinatorService to mux, whose server must have been passed to ConfigureHTTPServer.
func (s *Server) Register(mux *http.ServeMux) {
	path, handler := apiv1connect.NewCoordinatorServiceHandler(&service{s}, connect.WithCodec(schemaCodec{}),
		connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(apiv1.MaxRequestBytes))
	errorWriter := connect.NewErrorWriter()
	mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancelCause(request.Context())
		defer cancel(nil)
		admitted, err := s.admitCall(ctx, request, cancel)
		if err != nil {
			_ = errorWriter.Write(writer, request, s.encodeError(ctx, err))
			return
		}
		defer admitted.studio.removeCall(admitted)
		request = request.WithContext(context.WithValue(ctx, callKey{}, admitted))
		s.limitBody(writer, request)
		handler.ServeHTTP(writer, request)
		if admitted.onFinish != nil {
			admitted.onFinish()
		}
	})
}

// limitBody bounds the size of each message, and the time for a request that is a single message.
func (s *Server) limitBody(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case apiv1connect.CoordinatorServiceOpenSessionProcedure, apiv1connect.CoordinatorServiceUploadDeltaProcedure:
		request.Body = rpc.NewEnvelopeReader(request.Body, apiv1.MaxRequestBytes)
	default:
		request.Body = http.MaxBytesReader(writer, request.Body, apiv1.MaxRequestBytes)
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(s.bodyTimeout))
	}
}

// admitCall authenticates the caller and registers the call, which cancel ends.
func (s *Server) admitCall(ctx context.Context, request *http.Request, cancel context.CancelCauseFunc) (*call, error) {
	connection, isConfigured := ctx.Value(connectionKey{}).(*connection)
	if !isConfigured {
		return nil, errors.New("the HTTP server was not passed to ConfigureHTTPServer")
	}
	identity, err := pki.GetIdentity(request.TLS)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	if identity.Role != pki.RoleStudio {
		return nil, connect.NewError(connect.CodeUnauthenticated,
			fmt.Errorf("certificate %q has role %q, expected %q", identity.Name, identity.Role, pki.RoleStudio))
	}
	studio, err := s.findCaller(ctx, identity)
	if err != nil {
		return nil, err
	}
	admitted := &call{studio: studio, connection: connection, cancel: cancel}
	if err := studio.addCall(admitted, identity.KeyFingerprint); err != nil {
		return nil, err
	}
	// This check follows addCall, so that setCanServe cannot miss the call.
	if !s.CanServe() {
		studio.removeCall(admitted)
		return nil, s.explainUnavailability()
	}
	return admitted, nil
}

// findCaller rejects a key only after a linearizable read, because the studio may have just enrolled on another node.
func (s *Server) findCaller(ctx context.Context, identity pki.Identity) (*studio, error) {
	if studio := s.directory.getStudio(identity.Name); studio.hasKey(identity.KeyFingerprint) {
		return studio, nil
	}
	if !s.CanServe() {
		return nil, s.explainUnavailability()
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	loadCount := s.directory.loadCount.Load()
	if err := s.node.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	if studio := s.directory.getStudio(identity.Name); studio.hasKey(identity.KeyFingerprint) {
		return studio, nil
	}
	return nil, s.stateMachine.View(func(machine *state.Machine, _ kv.Reader) error {
		if s.directory.loadCount.Load() != loadCount {
			return newReloadError()
		}
		return newKeyError(machine, identity.Name, identity.KeyFingerprint)
	})
}
