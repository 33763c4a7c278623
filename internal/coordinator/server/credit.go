package server

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func (s *service) ReportUse(
	ctx context.Context, request *connect.Request[apiv1.ReportUseRequest],
) (*connect.Response[apiv1.ReportUseResponse], error) {
	return serveCommand[apiv1.ReportUseResponse](ctx, s, &statepb.Command{Operation: &statepb.Command_ReportUse{ReportUse: request.Msg}})
}

func (s *service) GetReportedUse(
	ctx context.Context, request *connect.Request[apiv1.ReportUseRequest],
) (*connect.Response[apiv1.GetReportedUseResponse], error) {
	return serveRead(ctx, s, func(_ *state.Machine, store kv.Reader, caller string, response *apiv1.GetReportedUseResponse) (err error) {
		response.Uses, err = state.ReadReportedUses(store, caller, request.Msg)
		return err
	})
}

func (s *service) ListCredits(
	ctx context.Context, request *connect.Request[apiv1.ListCreditsRequest],
) (*connect.Response[apiv1.ListCreditsResponse], error) {
	return serveRead(ctx, s, func(_ *state.Machine, store kv.Reader, caller string, response *apiv1.ListCreditsResponse) (err error) {
		response.Credits, err = state.SumCredits(store, caller, request.Msg)
		return err
	})
}

func (s *service) ListRevokedHolders(
	ctx context.Context, request *connect.Request[apiv1.ListRevokedHoldersRequest],
) (*connect.Response[apiv1.ListRevokedHoldersResponse], error) {
	return serveRead(ctx, s, func(machine *state.Machine, store kv.Reader, caller string, response *apiv1.ListRevokedHoldersResponse) error {
		return machine.ListRevokedHolders(store, caller, request.Msg.GetAfterKeyCount(), response)
	})
}
