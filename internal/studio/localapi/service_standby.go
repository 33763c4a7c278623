package localapi

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
)

func (s *agentService) AddStandby(
	ctx context.Context, request *connect.Request[apiv1.StandbySelector],
) (*connect.Response[apiv1.AddStandbyResponse], error) {
	token, err := callCoordinator(ctx, s.config.CoordinatorTimeout, codeCoordinatorUnavailable, func(ctx context.Context) (string, error) {
		return s.config.Standby.AddStandby(ctx, request.Msg.GetName(), getCaller(ctx).GetTokenKeyID())
	})
	return buildResponse(&apiv1.AddStandbyResponse{Token: token}, err)
}

func (s *agentService) RemoveStandby(ctx context.Context, request *connect.Request[apiv1.StandbySelector]) (*emptyResponse, error) {
	return buildResponse(callCoordinator(ctx, s.config.CoordinatorTimeout, codeOutcomeUnknown, func(ctx context.Context) (*apiv1.EmptyResponse, error) {
		return &apiv1.EmptyResponse{}, s.config.Standby.RemoveStandby(ctx, request.Msg.GetName())
	}))
}

func (s *Server) listStandbyProblems() []compute.Problem {
	if message := s.config.Standby.DescribeProblem(); message != "" {
		return []compute.Problem{{Source: "standby", Message: message}}
	}
	return nil
}
