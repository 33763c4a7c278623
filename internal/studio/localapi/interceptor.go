package localapi

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

type (
	selectorRequest  = connect.Request[apiv1.MixSelector]
	localMixResponse = connect.Response[apiv1.LocalMix]
	emptyResponse    = connect.Response[apiv1.EmptyResponse]
)

func buildResponse[T any](message *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(message), nil
}

// interceptor applies confirmAnswer to every response of the local API, and encodeError to every error. A call whose
// token has ended gets no response but that error.
type interceptor struct{ server *Server }

func (i interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	next = i.server.guardWidening(next)
	return i.server.repeatListAfterCutOff(func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		err = runUnaryHandler(ctx, func() (err error) {
			if agentclient.FindProcedure(request.Spec().Procedure).Kind == agentclient.KindRestriction {
				response, err = i.server.serveRestriction(ctx, request, next)
			} else if draw, _ := request.Any().(*apiv1.DrawRequest); draw.GetCorrection() != nil {
				response, err = i.server.serveRepeatableWrite(ctx, request, next)
			} else {
				response, err = next(ctx, request)
			}
			return err
		})
		if _, isUnexecuted := errors.AsType[unexecutedError](err); isUnexecuted {
			encoded, _ := errors.AsType[*connect.Error](encodeError(err))
			encoded.Meta().Set(agentclient.NotActingHeader, agentclient.NotExecuted)
			return nil, encoded
		}
		var message any
		if err == nil {
			message = response.Any()
		}
		return response, encodeError(cmp.Or(findTokenError(ctx), i.server.confirmAnswer(ctx, request.Spec().Procedure, message, err)))
	})
}

// repeatListAfterCutOff repeats a ListMixes during which the agent has noticed that it is cut off, because the handler omits the
// unconfirmable mixes only from then on.
func (s *Server) repeatListAfterCutOff(serve connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		_, isList := request.Any().(*apiv1.ListLocalMixesRequest)
		mayRepeat := isList && !s.config.Standby.IsCutOff()
		response, err := serve(ctx, request)
		if err != nil && mayRepeat && s.config.Standby.IsCutOff() {
			return serve(ctx, request)
		}
		return response, err
	}
}

// serveRepeatableWrite confirms a request that writes, although its procedure is of agentclient.KindRead.
func (s *Server) serveRepeatableWrite(ctx context.Context, request connect.AnyRequest, handle connect.UnaryFunc) (connect.AnyResponse, error) {
	if err := s.config.Standby.Confirm(ctx); err != nil {
		return nil, unexecutedError{newNotActingError(err)}
	}
	response, err := handle(ctx, request)
	return response, cmp.Or(newNotActingError(s.config.Standby.Confirm(ctx)), err)
}

func (i interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		err := next(ctx, syncingStream{stream, i.server, ctx})
		return encodeError(cmp.Or(findTokenError(ctx), err))
	}
}

func (interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type syncingStream struct {
	connect.StreamingHandlerConn
	server *Server
	ctx    context.Context
}

func (s syncingStream) Send(message any) error {
	if err := cmp.Or(s.server.confirmAnswer(s.ctx, s.Spec().Procedure, message, nil), findTokenError(s.ctx)); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}
