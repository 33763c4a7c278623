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
	held := request.Msg.GetResume()
	if s.directory.featureLevel.Load() < 5 {
		request.Msg.CanDiscardGenerator = false
	}
	if held.GetOffsetBytes() > 0 {
		if chunk, err := s.continueDelivery(ctx, request.Msg, held); chunk != nil || err != nil {
			return connect.NewResponse(&apiv1.GetDepositResponse{Chunk: chunk}), s.encodeError(ctx, err)
		}
	}
	if err := s.recordDelivery(ctx, request.Msg); err != nil {
		return nil, s.encodeError(ctx, err)
	}
	response, release, err := s.readDeposit(ctx, request.Msg)
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	if getCall(ctx).onFinish = release; held == nil {
		return connect.NewResponse(response), nil
	}
	chunk, err := selectNextChunk(response, held)
	return connect.NewResponse(&apiv1.GetDepositResponse{Chunk: chunk}), s.encodeError(ctx, err)
}

// continueDelivery returns the chunk that follows held. It returns nil if the response is refused or has changed, which needs recordDelivery.
func (s *service) continueDelivery(ctx context.Context, request *apiv1.GetDepositRequest, held *apiv1.ChunkPosition) (*apiv1.Chunk, error) {
	if refusal := getCall(ctx).studio.rates.reads.admitCost(ctx, callCostBytes); refusal != nil {
		return nil, refusal
	}
	if err := s.waitLinearizable(ctx); err != nil {
		return nil, err
	}
	response, release, err := s.readDeposit(ctx, request)
	if refusal := apiv1.FindRefusal(err); refusal != nil && refusal.GetCode() != apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer release()
	chunk, err := selectNextChunk(response, held)
	if chunk.GetPosition().GetOffsetBytes() == 0 {
		return nil, err
	}
	return chunk, nil
}

// selectNextChunk returns a copy, which does not keep the whole encoded response in memory.
func selectNextChunk(response *apiv1.GetDepositResponse, held *apiv1.ChunkPosition) (*apiv1.Chunk, error) {
	chunks, err := splitMessage(response, held, versionChunkBytes)
	if err != nil {
		return nil, err
	}
	return chunks[0].CloneVT(), nil
}

func (s *service) recordDelivery(ctx context.Context, request *apiv1.GetDepositRequest) error {
	request.Resume = nil
	_, err := s.proposeAdmitted(ctx, &statepb.Command{Operation: &statepb.Command_RecordDelivery{RecordDelivery: request}})
	return err
}

// readDeposit follows a linearizable wait, or recordDelivery, whose command this node has applied.
func (s *service) readDeposit(ctx context.Context, request *apiv1.GetDepositRequest) (_ *apiv1.GetDepositResponse, release func(), err error) {
	response := new(apiv1.GetDepositResponse)
	release, err = s.readDownload(ctx, response, func(machine *state.Machine, store kv.Reader) error {
		stored, err := machine.GetDeposit(store, getCall(ctx).studio.id, request)
		proto.Merge(response, stored)
		return err
	})
	return response, release, err
}
