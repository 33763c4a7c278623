package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/pki"
)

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

// Register adds CoordinatorService to mux, whose server must be run by ServeTLS.
func (s *Server) Register(mux *http.ServeMux) {
	path, handler := apiv1connect.NewCoordinatorServiceHandler(&service{s}, connect.WithCodec(schemaCodec{}),
		connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(apiv1.MaxRequestBytes))
	errorWriter := connect.NewErrorWriter()
	mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancelCause(request.Context())
		defer cancel(nil)
		admitted, err := s.admitCall(ctx, request, cancel)
		if err != nil {
			if apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED {
				_ = clock.Sleep(ctx, maxRateDelay)
			}
			_ = errorWriter.Write(writer, request, s.encodeError(ctx, err))
			return
		}
		defer admitted.studio.removeCall(admitted)
		admitted.connection.callCount.Add(1)
		defer admitted.connection.callCount.Add(-1)
		request = request.WithContext(context.WithValue(ctx, callKey{}, admitted))
		admitted.writer = writer
		release, err := s.limitBody(admitted, request)
		defer release()
		if err != nil {
			_ = errorWriter.Write(writer, request, s.encodeError(ctx, err))
			return
		}
		if admitted.memory == nil { // A bidirectional call has its own limits.
			writer = timeoutWriter{writer, admitted.connection}
		}
		handler.ServeHTTP(writer, request)
		if admitted.onFinish != nil {
			admitted.onFinish()
		}
	})
}

// limitBody bounds the size and the memory of each message. It reads a request that is a single message, within the body
// timeout. The caller calls release when the call ends, also after an error.
func (s *Server) limitBody(admitted *call, request *http.Request) (release func(), err error) {
	memory, contentType := &callMemory{ctx: request.Context(), studio: admitted.studio, shared: s.sharedMessageBytes}, request.Header.Get("Content-Type")
	counted := &countedBody{ReadCloser: request.Body, memory: memory}
	switch request.URL.Path {
	case apiv1connect.CoordinatorServiceOpenSessionProcedure, apiv1connect.CoordinatorServiceUploadDeltaProcedure:
		if admitted.memory = memory; contentType == rpc.StreamContentType {
			admitted.reader = rpc.NewMessageReader(request.Body, apiv1.MaxRequestBytes)
		} else {
			request.Body = rpc.NewEnvelopeReader(counted, apiv1.MaxRequestBytes, func(sizeBytes int) error {
				return memory.reserveDecoding(sizeBytes, rpc.MaxDecodingFactor*sizeBytes)
			})
		}
		return func() {}, nil // A stream releases each message itself.
	}
	_ = http.NewResponseController(admitted.writer).SetReadDeadline(time.Now().Add(s.bodyTimeout))
	limited := http.MaxBytesReader(admitted.writer, counted, apiv1.MaxRequestBytes)
	body, _ := io.ReadAll(limited) // limited repeats its error to the Connect library, which selects the status code.
	if counted.err != nil {
		return memory.releaseMessage, counted.err
	}
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), limited))
	decodedBytes := rpc.MaxDecodingFactor * len(body)
	if contentType == "application/proto" {
		decodedBytes = rpc.EstimateDecodedBytes(body, findRequestDescriptor(request.URL.Path), 0)
	}
	return memory.releaseMessage, memory.reserveDecoding(len(body), decodedBytes)
}

// admitCall authenticates the caller and registers the call, which cancel ends.
func (s *Server) admitCall(ctx context.Context, request *http.Request, cancel context.CancelCauseFunc) (*call, error) {
	secured, isConfigured := ctx.Value(connectionKey{}).(*securedConnection)
	if !isConfigured {
		return nil, errors.New("the HTTP server is not run by ServeTLS")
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
	hasProtocol3 := request.Header.Get(apiv1.ProtocolHeader) != ""
	if !hasProtocol3 && studio.hasCommitted.Load() {
		return nil, apiv1.NewOutdatedAgentRefusal(studio.id)
	}
	if err := s.checkTentativeClaim(ctx, studio, request.Header.Get(apiv1.TentativeInstanceHeader)); err != nil {
		return nil, err
	}
	instance, err := s.claimInstance(ctx, studio, state.GetKeyPrefix(identity.KeyFingerprint), request.Header.Get(apiv1.InstanceHeader))
	if err != nil {
		return nil, err
	}
	epoch, err := parseEpoch(request.Header.Get(apiv1.EpochHeader))
	if err != nil {
		return nil, err
	}
	admitted := &call{
		studio: studio, instance: instance, keyFingerprint: identity.KeyFingerprint, epoch: epoch, connection: secured.connection,
		cancel: cancel, hasProtocol3: hasProtocol3, isReserved: isReservedProcedure(request.URL.Path), sharedSlots: s.sharedCallSlots,
	}
	if err := studio.addCall(admitted); err != nil {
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
