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

func (s *service) AddDepositKeys(
	ctx context.Context, request *connect.Request[apiv1.AddDepositKeysRequest],
) (*connect.Response[apiv1.AddDepositKeysResponse], error) {
	operation := &statepb.Command_AddDepositKeys{AddDepositKeys: request.Msg}
	return serveCommand[apiv1.AddDepositKeysResponse](ctx, s, &statepb.Command{Operation: operation})
}

func (s *service) ListDeposits(
	ctx context.Context, _ *connect.Request[apiv1.ListDepositsRequest],
) (*connect.Response[apiv1.ListDepositsResponse], error) {
	return serveRead(ctx, s, func(machine *state.Machine, store kv.Reader, caller string, response *apiv1.ListDepositsResponse) error {
		return machine.ListDeposits(store, caller, response)
	})
}

func (s *service) GetDeposit(
	ctx context.Context, request *connect.Request[apiv1.GetDepositRequest],
) (*connect.Response[apiv1.GetDepositResponse], error) {
	if err := s.recordDelivery(ctx, request.Msg); err != nil {
		return nil, s.encodeError(ctx, err)
	}
	response, release, err := s.readDeposit(ctx, request.Msg)
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	getCall(ctx).onFinish = release
	return connect.NewResponse(response), nil
}

func (s *service) recordDelivery(ctx context.Context, request *apiv1.GetDepositRequest) error {
	if s.directory.featureLevel.Load() < 5 {
		request.CanDiscardGenerator = false
	}
	_, err := s.proposeAdmitted(ctx, &statepb.Command{Operation: &statepb.Command_RecordDelivery{RecordDelivery: request}})
	return err
}

// readDeposit follows recordDelivery. It needs no linearizable read, because this node has applied that command.
func (s *service) readDeposit(ctx context.Context, request *apiv1.GetDepositRequest) (_ *apiv1.GetDepositResponse, release func(), err error) {
	response := new(apiv1.GetDepositResponse)
	release, err = s.readDownload(ctx, response, func(machine *state.Machine, store kv.Reader) error {
		stored, err := machine.GetDeposit(store, getCall(ctx).studio.id, request)
		proto.Merge(response, stored)
		return err
	})
	return response, release, err
}
