package agentclient

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// addRestrictionTag is an interceptor that gives each request that can widen the agent's present RestrictionTagHeader.
func (c *Client) addRestrictionTag(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if c.transport.target.GuardsWidenings && CanWiden(request.Spec().Procedure, request.Any()) {
			status, err := c.GetStatus(ctx, connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
			if err != nil {
				return nil, err
			}
			request.Header().Set(RestrictionTagHeader, status.Header().Get(RestrictionTagHeader))
		}
		return next(ctx, request)
	}
}
