package server

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func (s *service) GetLease(ctx context.Context, _ *connect.Request[apiv1.GetLeaseRequest]) (*connect.Response[apiv1.AgentLease], error) {
	return serveRead(ctx, s, func(machine *state.Machine, _ kv.Reader, caller string, response *apiv1.AgentLease) error {
		lease, err := machine.GetLease(caller)
		proto.Merge(response, lease)
		response.NodeAddresses = *s.addresses.Load()
		return err
	})
}

func (s *service) UpdateLease(
	ctx context.Context, request *connect.Request[apiv1.UpdateLeaseRequest],
) (*connect.Response[apiv1.AgentLease], error) {
	if request.Msg.Action == apiv1.LeaseAction_LEASE_ACTION_REPEAT_HOMES && s.directory.featureLevel.Load() < 5 {
		return nil, s.encodeError(ctx, apiv1.NewLevelRefusal()) // The home repeats the call.
	}
	if request.Msg.Caller != nil {
		request.Msg.Caller.KeyFingerprint = getCall(ctx).keyFingerprint
	}
	result, err := s.proposeAdmitted(ctx, &statepb.Command{Operation: &statepb.Command_UpdateLease{UpdateLease: request.Msg}})
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	return connect.NewResponse(result.Lease), nil
}
