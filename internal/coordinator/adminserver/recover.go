package adminserver

import (
	"context"
	"encoding/json"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// AcceptRecovery implements AdminService.
func (s *Server) AcceptRecovery(
	ctx context.Context, request *connect.Request[apiv1.AcceptRecoveryRequest],
) (*connect.Response[apiv1.RecoveryResponse], error) {
	var plan replica.RecoveryPlan
	err := json.Unmarshal(request.Msg.GetPlan(), &plan)
	if err == nil && plan.Replacement != nil {
		plan.MixNumberBound = protocol.MixNumberBound{
			LastMixNumber: request.Msg.GetLastMixNumber(), RollbackCount: request.Msg.GetRollbackCount(),
		}
		plan.Replacement.Command, err = s.encodeRollbackTick(plan, request.Msg)
	}
	if err == nil {
		err = s.config.Node.AcceptRecovery(ctx, plan)
	}
	return buildResponse(&apiv1.RecoveryResponse{}, refuseInvalid(err))
}

// encodeRollbackTick returns the command that ends the history which plan may lose, or nil if it loses nothing.
func (s *Server) encodeRollbackTick(plan replica.RecoveryPlan, request *apiv1.AcceptRecoveryRequest) ([]byte, error) {
	if len(plan.Risks) == 0 {
		return nil, nil
	}
	tick := &statepb.Tick{Term: plan.Term, UnixMs: s.config.Proposer.GetClusterTime().UnixMilli()}
	err := s.config.StateMachine.View(func(machine *state.Machine, store kv.Reader) error {
		committed, err := s.auditIndex.GetRoster(machine, store)
		if err == nil {
			tick.LostHistory = state.BuildLostHistory(request, committed)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&statepb.Command{Operation: &statepb.Command_Tick{Tick: tick}})
}

// StartRecovery implements AdminService.
func (s *Server) StartRecovery(
	ctx context.Context, request *connect.Request[apiv1.StartRecoveryRequest],
) (*connect.Response[apiv1.RecoveryResponse], error) {
	return buildResponse(&apiv1.RecoveryResponse{}, refuseInvalid(s.config.Node.StartRecovery(ctx, request.Msg.GetTerm())))
}

func encodeReplicaStatus(status replica.Status) *apiv1.ReplicaStatus {
	summary, _ := json.Marshal(status.Log) // Its type cannot fail to encode.
	encoded := &apiv1.ReplicaStatus{
		Incarnation: status.Incarnation, LastTerm: status.LastTerm, LastIndex: status.LastIndex, CommitIndex: status.CommitIndex,
		MembershipIndex: status.MembershipIndex, Leader: status.LeaderName, LogSummary: summary,
	}
	for _, member := range status.Members {
		encoded.Members = append(encoded.Members, &apiv1.ReplicaMember{
			Name: member.Name, RaftId: member.ID, IsVoter: member.Role != protocol.RoleLearner, Degradation: member.Degradation,
			IsSuspended: member.Stage == protocol.StageSuspending || member.Stage == protocol.StageSuspended,
		})
	}
	return encoded
}
