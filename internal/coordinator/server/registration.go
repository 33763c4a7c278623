package server

import (
	"context"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

// modelPieceBytes take 0.4 s on a link of 5 Mbit/s, which is as long as any other entry waits behind a model.
const modelPieceBytes = 256 << 10

// proposeModelInPieces registers the model of command with one piece in flight. It continues an interrupted registration
// of any node, and proposes nothing for a model that is invalid or already registered.
func (s *Server) proposeModelInPieces(ctx context.Context, command *statepb.Command) (state.Result, error) {
	layout, err := model.NewLayout(command.GetRegisterModel())
	if err != nil {
		return state.Result{Refusal: apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, "%v", err)}, nil
	}
	encoded, err := command.GetRegisterModel().MarshalVT()
	if err != nil {
		return state.Result{}, err
	}
	digest, pieces := model.Digest(encoded), slices.Collect(slices.Chunk(encoded, modelPieceBytes))
	for {
		var isRegistered bool
		var index uint32
		err := s.viewLinearizable(ctx, func(machine *state.Machine, _ kv.Reader) (err error) {
			index = machine.CountModelPieces(digest)
			isRegistered, err = machine.CheckRegistration(layout)
			return err
		})
		if refusal := apiv1.FindRefusal(err); refusal != nil {
			return state.Result{Refusal: refusal}, nil
		} else if err != nil || isRegistered {
			return state.Result{}, err
		}
		var result state.Result
		for ; int(index) < len(pieces) && err == nil && result.Refusal == nil; index++ {
			piece := &statepb.ModelPiece{Digest: digest, Index: index, Data: pieces[index], IsLast: int(index) == len(pieces)-1}
			result, err = s.Propose(ctx, &statepb.Command{
				Administrator: command.GetAdministrator(), RevocationSequence: command.RevocationSequence,
				Operation: &statepb.Command_ModelPiece{ModelPiece: piece},
			})
		}
		if result.Refusal.GetCode() != apiv1.RefusalCode_REFUSAL_CODE_CONFLICT {
			return result, err
		}
	}
}
