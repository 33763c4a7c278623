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

// SealRecovery implements AdminService.
func (s *Server) SealRecovery(
	ctx context.Context, request *connect.Request[apiv1.SealRecoveryRequest],
) (*connect.Response[apiv1.SealRecoveryResponse], error) {
	var plan replica.RecoveryPlan
	response, err := &apiv1.SealRecoveryResponse{}, json.Unmarshal(request.Msg.GetPlan(), &plan)
	if err == nil && request.Msg.GetIsDryRun() {
		err = s.config.Node.CheckRecovery(ctx, plan)
	} else if err == nil {
		response.IsLogChanged, err = s.config.Node.SealRecovery(ctx, plan)
	}
	return buildResponse(response, refuseInvalid(err))
}

// StartRecovery implements AdminService.
func (s *Server) StartRecovery(
	ctx context.Context, request *connect.Request[apiv1.StartRecoveryRequest],
) (*connect.Response[apiv1.StartRecoveryResponse], error) {
	var plan replica.RecoveryPlan
	err := json.Unmarshal(request.Msg.GetPlan(), &plan)
	if err == nil {
		plan.Replacement.Command, err = s.encodeRollbackTick(plan, request.Msg)
	}
	if err == nil {
		err = s.config.Node.StartRecovery(ctx, plan)
	}
	return buildResponse(&apiv1.StartRecoveryResponse{}, refuseInvalid(err))
}

// encodeRollbackTick returns the command that ends the history which plan may lose, or nil if it loses nothing.
func (s *Server) encodeRollbackTick(plan replica.RecoveryPlan, request *apiv1.StartRecoveryRequest) ([]byte, error) {
	if len(plan.Risks) == 0 {
		return nil, nil
	}
	tick := &statepb.Tick{Term: plan.Term, UnixMs: s.config.Proposer.GetClusterTime().UnixMilli()}
	err := s.config.StateMachine.View(func(machine *state.Machine, store kv.Reader) error {
		committed, err := s.auditIndex.GetRoster(machine, store)
		if err == nil {
			tick.LostHistory = state.BuildLostHistory(request, committed)
			tick.LostHistory.CommittedVersions = machine.ListCommittedVersions()
			tick.LostHistory.Consents = machine.ListLostConsents(request.GetConsentRosters(), committed)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&statepb.Command{Operation: &statepb.Command_Tick{Tick: tick}})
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
