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

func (s *service) GetCommitPoint(
	ctx context.Context, _ *connect.Request[apiv1.GetCommitPointRequest],
) (*connect.Response[apiv1.CommitPoint], error) {
	return serveRead(ctx, s, func(machine *state.Machine, store kv.Reader, caller string, response *apiv1.CommitPoint) error {
		point, err := machine.GetCommitPoint(store, caller)
		proto.Merge(response, point)
		return err
	})
}

func (s *service) CommitDecisions(
	ctx context.Context, request *connect.Request[apiv1.CommitDecisionsRequest],
) (*connect.Response[apiv1.CommitPoint], error) {
	result, err := s.proposeAdmitted(ctx, &statepb.Command{Operation: &statepb.Command_CommitDecisions{CommitDecisions: request.Msg}})
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	return connect.NewResponse(result.CommitPoint), nil
}
