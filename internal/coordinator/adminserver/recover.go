package adminserver

import (
	"context"
	"encoding/json"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// AcceptRecovery implements AdminService.
func (s *Server) AcceptRecovery(
	ctx context.Context, request *connect.Request[apiv1.AcceptRecoveryRequest],
) (*connect.Response[apiv1.RecoveryResponse], error) {
	var plan replica.RecoveryPlan
	err := json.Unmarshal(request.Msg.GetPlan(), &plan)
	if err == nil {
		err = s.config.Node.AcceptRecovery(ctx, plan)
	}
	return buildResponse(&apiv1.RecoveryResponse{}, refuseInvalid(err))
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
