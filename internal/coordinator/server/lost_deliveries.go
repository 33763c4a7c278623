package server

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func (s *service) ReportLostMixes(
	ctx context.Context, request *connect.Request[apiv1.ReportLostMixesRequest],
) (*connect.Response[apiv1.ReportLostMixesResponse], error) {
	if err := s.node.WaitLinearizable(ctx); err != nil {
		return nil, s.encodeError(ctx, err)
	} else if s.directory.featureLevel.Load() < 5 { // The command would stop a node of release 2f407166.
		return nil, s.encodeError(ctx, apiv1.NewLevelRefusal())
	}
	return serveCommand[apiv1.ReportLostMixesResponse](ctx, s,
		&statepb.Command{Operation: &statepb.Command_ReportLostMixes{ReportLostMixes: request.Msg}})
}

func (s *service) ListLostMixes(
	ctx context.Context, request *connect.Request[apiv1.ListLostMixesRequest],
) (*connect.Response[apiv1.ListLostMixesResponse], error) {
	return serveRead(ctx, s, func(machine *state.Machine, store kv.Reader, caller string, response *apiv1.ListLostMixesResponse) error {
		return machine.ListLostMixes(store, caller, request.Msg, response)
	})
}
