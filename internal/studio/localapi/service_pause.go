package localapi

// A pause is a limit of the compute engine, and a record of the decision log, with which it outlasts a rollback of the home.

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func (s *agentService) UpdateLimits(
	ctx context.Context, request *connect.Request[apiv1.ComputeLimits],
) (*connect.Response[apiv1.ComputeLimits], error) {
	change, isResume := proto.CloneOf(request.Msg), request.Msg.IsPaused != nil && !request.Msg.GetIsPaused()
	if isResume {
		change.IsPaused = nil // The log must change first.
	}
	limits, err := s.compute.SetLimits(change)
	if current := s.decisions.GetPolicy(); err == nil && change.GetIsPaused() {
		err = s.recordRestriction(ctx, current.BuildPause())
	} else if err == nil && isResume {
		if current.IsPaused() || limits.GetIsPaused() {
			err = s.recordRestriction(ctx, current.BuildResume())
		}
		if err == nil {
			limits, err = s.compute.FollowPause(true)
		}
	}
	if err == nil && isResume { // The other limits concern only this machine.
		_, err = s.waitForOutcome(ctx)
	}
	return buildResponse(limits, err)
}
