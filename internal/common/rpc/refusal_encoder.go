package rpc

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// RefusalEncoder gives a handler's refusal its status code and its error detail.
type RefusalEncoder struct{}

func encodeHandlerError(err error) error {
	if refusal := apiv1.FindRefusal(err); refusal != nil {
		return EncodeRefusal(refusal)
	}
	return err
}

// WrapUnary implements connect.Interceptor.
func (RefusalEncoder) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, encodeHandlerError(err)
	}
}

// WrapStreamingHandler implements connect.Interceptor.
func (RefusalEncoder) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return encodeHandlerError(next(ctx, stream))
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (RefusalEncoder) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
