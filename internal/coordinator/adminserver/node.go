package adminserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const backupChunkBytes = 1 << 20

// GetNodeStatus implements AdminService.
func (s *Server) GetNodeStatus(
	ctx context.Context, request *connect.Request[apiv1.GetNodeStatusRequest],
) (*connect.Response[apiv1.NodeStatus], error) {
	if err := s.fenceIfOutdated(ctx, request.Msg.GetPin()); err != nil {
		return nil, encodeError(err)
	}
	// The level is read first, so that the log in status contains the entry that raised it.
	featureLevel := s.config.StateMachine.GetFeatureLevel()
	status := s.config.Node.GetStatus()
	status.Log.IsBelowLevel3 = featureLevel < 3
	response := &apiv1.NodeStatus{
		Name:            status.Name,
		Release:         s.config.Release,
		CanServe:        s.checkServing() == nil,
		AwaitedNodes:    status.WaitingFor,
		WaitDescription: status.Wait.Description,
		WaitRemedy:      status.Wait.Remedy,
		Replica:         encodeReplicaStatus(status),
		Term:            status.Term,
		AppliedIndex:    status.AppliedIndex,
		Members:         s.listMembers(),
		Certificate:     s.config.Credentials.GetCertificate(),
		UnixMs:          time.Now().UnixMilli(),
	}
	for _, member := range status.Members {
		if member.Name == status.Name {
			response.Role = member.Role
		}
	}
	s.config.AddTaskStatus(response)
	return connect.NewResponse(response), nil
}

// AddNode implements AdminService.
func (s *Server) AddNode(
	ctx context.Context, request *connect.Request[apiv1.AddNodeRequest],
) (*connect.Response[apiv1.MembershipResponse], error) {
	if name := getCaller(ctx).Name; name != pki.AuthorityHolderName {
		return nil, encodeError(apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED,
			"administrator %q cannot add nodes; use the home with the authority's key", name))
	}
	peer := replica.Peer{
		Name: request.Msg.GetName(), PeerAddress: request.Msg.GetPeerAddress(), ClientAddress: request.Msg.GetClientAddress(),
	}
	return s.changeMembership(ctx, request, peer.Name, func() error {
		return s.config.Node.AddMember(ctx, peer, request.Msg.GetBaseMembershipIndex())
	})
}

// RemoveNode implements AdminService.
func (s *Server) RemoveNode(
	ctx context.Context, request *connect.Request[apiv1.RemoveNodeRequest],
) (*connect.Response[apiv1.MembershipResponse], error) {
	name := request.Msg.GetName()
	if status := s.config.Node.GetStatus(); name == status.Name && len(status.Members) > 1 {
		return nil, encodeError(fmt.Errorf("node %q would exit before it could confirm its own removal", name))
	}
	return s.changeMembership(ctx, request, name, func() error {
		return s.config.Node.RemoveMember(ctx, name, request.Msg.GetBaseMembershipIndex())
	})
}

func (s *Server) changeMembership(
	ctx context.Context, request connect.AnyRequest, name string, change func() error,
) (*connect.Response[apiv1.MembershipResponse], error) {
	err := s.waitLinearizable(ctx)
	if err == nil {
		err = change()
		isTransient := errors.Is(err, replica.ErrOutcomeUnknown) || errors.Is(err, replica.ErrStopped) || ctx.Err() != nil
		if errors.Is(err, replica.ErrMembershipChanged) {
			err = apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%v", err)
		} else if !isTransient {
			err = refuseInvalid(err)
		}
	}
	if err != nil {
		return nil, encodeError(err)
	}
	s.logChange(ctx, request, "member", name)
	return connect.NewResponse(&apiv1.MembershipResponse{Members: s.listMembers()}), nil
}

// InstallCertificate implements AdminService.
func (s *Server) InstallCertificate(
	ctx context.Context, request *connect.Request[apiv1.InstallCertificateRequest],
) (*connect.Response[apiv1.InstallCertificateResponse], error) {
	err := s.config.Credentials.InstallCertificate(request.Msg.GetChain())
	if err == nil {
		s.logChange(ctx, request, "expiry", s.config.Credentials.GetExpiry())
	}
	return buildResponse(&apiv1.InstallCertificateResponse{}, refuseInvalid(err))
}

// GetBackup implements AdminService.
func (s *Server) GetBackup(
	ctx context.Context, _ *connect.Request[apiv1.GetBackupRequest], stream *connect.ServerStream[apiv1.GetBackupResponse],
) error {
	writer := bufio.NewWriterSize(backupWriter{stream}, backupChunkBytes)
	err := s.waitLinearizable(ctx)
	if err == nil {
		_ = s.ReplicateRevocations(ctx) // A cluster that cannot commit must still provide a backup.
		err = s.config.Node.WriteBackup(ctx, writer)
	}
	if err == nil {
		err = writer.Flush()
	}
	if err != nil {
		return encodeError(err)
	}
	return nil
}

type backupWriter struct {
	stream *connect.ServerStream[apiv1.GetBackupResponse]
}

func (w backupWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, backupChunkBytes) {
		if err := w.stream.Send(&apiv1.GetBackupResponse{Data: chunk}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *Server) listMembers() []*apiv1.NodeAddress {
	var members []*apiv1.NodeAddress
	for _, member := range s.config.Node.GetStatus().Members {
		members = append(members, &apiv1.NodeAddress{
			Name: member.Name, ClientAddress: member.ClientAddress, PeerAddress: member.PeerAddress,
		})
	}
	return members
}

func (s *Server) listClientAddresses() []string {
	var addresses []string
	for _, member := range s.listMembers() {
		addresses = append(addresses, member.GetClientAddress())
	}
	return addresses
}
