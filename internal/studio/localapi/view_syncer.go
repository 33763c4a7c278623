package localapi

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// syncBeforeShowing makes the versions in message durable if it is a view of mixes.
func (s *Server) syncBeforeShowing(message any) error {
	switch message.(type) {
	case *apiv1.LocalMix, *apiv1.ListLocalMixesResponse:
		return s.mixes.SyncProgress()
	}
	return nil
}

// viewSyncer applies syncBeforeShowing to every response of the local API.
type viewSyncer struct{ server *Server }

func (v viewSyncer) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			err = v.server.syncBeforeShowing(response.Any())
		}
		return response, err
	}
}

func (v viewSyncer) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, syncingStream{stream, v.server})
	}
}

func (viewSyncer) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type syncingStream struct {
	connect.StreamingHandlerConn
	server *Server
}

func (s syncingStream) Send(message any) error {
	if err := s.server.syncBeforeShowing(message); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}
