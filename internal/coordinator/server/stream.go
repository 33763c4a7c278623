package server

import (
	"context"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

// bidiStream is the server's end of a bidirectional call. It reads and writes binary Connect messages itself, with
// pooled buffers and without reflection. The Connect library handles gRPC, JSON and the end of the stream.
type bidiStream[Request, Response any] struct {
	library *connect.BidiStream[Request, Response]
	// reader is nil unless the call has rpc.StreamContentType.
	reader *rpc.MessageReader
	writer http.ResponseWriter
	memory *callMemory
}

func newBidiStream[Request, Response any](
	ctx context.Context, library *connect.BidiStream[Request, Response],
) *bidiStream[Request, Response] {
	current := getCall(ctx)
	return &bidiStream[Request, Response]{library: library, reader: current.reader, writer: current.writer, memory: current.memory}
}

// receiveMessage returns the result of visit. The byte fields of the message are valid only during that call, and the
// message may have unknown fields.
func (s *bidiStream[Request, Response]) receiveMessage(visit func(*Request) error) error {
	defer s.memory.releaseMessage()
	if s.reader == nil {
		message, err := s.library.Receive()
		if err != nil {
			return err
		}
		return visit(message)
	}
	if err := s.memory.reserveBytes(s.reader.PeekMessageSize()); err != nil {
		return err
	}
	return s.reader.ReadMessage(func(encoded []byte) error {
		message := new(Request)
		decodedBytes := rpc.EstimateDecodedBytes(encoded, any(message).(proto.Message).ProtoReflect().Descriptor(), 0)
		if err := s.memory.reserveDecoding(len(encoded), decodedBytes); err != nil {
			return err
		}
		if err := any(message).(interface{ UnmarshalVTUnsafe([]byte) error }).UnmarshalVTUnsafe(encoded); err != nil {
			return newInvalidRefusal("a message of %d bytes does not decode: %v", len(encoded), err)
		}
		return visit(message)
	})
}

func (s *bidiStream[Request, Response]) sendMessage(message *Response) error {
	if s.reader == nil {
		return s.library.Send(message)
	}
	err := rpc.WriteMessage(s.writer, any(message).(rpc.Message))
	if err == nil {
		err = http.NewResponseController(s.writer).Flush()
	}
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

// copyHeader drops unknown fields, so that the log holds only what the schema defines.
func copyHeader(header *apiv1.DeltaHeader) *apiv1.DeltaHeader {
	if header == nil {
		return nil
	}
	copied := &apiv1.DeltaHeader{
		Mix: header.GetMix(), Round: header.GetRound(), BaseVersion: header.GetBaseVersion(), Phase: header.GetPhase(),
		StyleRevision: header.GetStyleRevision(), ComputeMs: header.GetComputeMs(), AncestryDigest: header.GetAncestryDigest(),
		CommitPoint: header.GetCommitPoint(),
	}
	if deposit := header.GetDeposit(); header.IsDeposit() {
		copied.Deposit = &apiv1.DepositHeader{
			Model: strings.Clone(deposit.GetModel()), Style: strings.Clone(deposit.GetStyle()),
			DeltaBytes: deposit.GetDeltaBytes(), Mix: deposit.GetMix(), GroupKeyId: deposit.GetGroupKeyId(),
		}
		for _, style := range deposit.GetParentStyles() {
			copied.Deposit.ParentStyles = append(copied.Deposit.ParentStyles, strings.Clone(style))
		}
	}
	return copied
}
