package adminserver

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// OverrideRecovery implements AdminService.
func (s *Server) OverrideRecovery(
	ctx context.Context, request *connect.Request[apiv1.OverrideRecoveryRequest],
) (*connect.Response[apiv1.OverrideRecoveryResponse], error) {
	err := s.config.Node.OverrideRecovery(ctx, replica.Override{
		Incarnation: request.Msg.GetIncarnation(), MissingNames: request.Msg.GetMissingNodes(),
		RetiredIDs: request.Msg.GetRetiredRaftIds(),
	})
	return buildResponse(&apiv1.OverrideRecoveryResponse{}, refuseInvalid(err))
}

func encodeReplicaStatus(status replica.Status) *apiv1.ReplicaStatus {
	encoded := &apiv1.ReplicaStatus{
		Incarnation: status.Incarnation, LastTerm: status.LastTerm, LastIndex: status.LastIndex, CommitIndex: status.CommitIndex,
		MembershipIndex: status.MembershipIndex, Leader: status.LeaderName,
	}
	for _, member := range status.Members {
		encoded.Members = append(encoded.Members, &apiv1.ReplicaMember{
			Name: member.Name, RaftId: member.ID, IsVoter: member.Role != protocol.RoleLearner, Degradation: member.Degradation,
			IsSuspended: member.Stage == protocol.StageSuspending || member.Stage == protocol.StageSuspended,
		})
	}
	return encoded
}
