package adminserver

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// SetRevocationList implements AdminService.
func (s *Server) SetRevocationList(
	ctx context.Context, request *connect.Request[apiv1.SetRevocationListRequest],
) (*connect.Response[apiv1.SetRevocationListResponse], error) {
	list, err := s.config.Credentials.VerifyRevocationList(request.Msg.GetSignedList())
	if err != nil {
		return nil, encodeError(refuseInvalid(err))
	}
	// list may include entries that were never committed, and its audit event names only the newest.
	if err := s.ReplicateRevocations(ctx); err != nil {
		return nil, encodeError(err)
	}
	record := &statepb.RevocationList{Sequence: list.Sequence, SignedList: list.Signed}
	for _, entry := range list.Entries {
		if entry.Sequence == list.Sequence {
			record.Subject = pki.FormatSubject(entry.Role, entry.Name)
		}
	}
	_, err = s.proposeAsAdmin(ctx, request, &statepb.Command{
		Operation: &statepb.Command_SetRevocationList{SetRevocationList: record},
	})
	return buildResponse(&apiv1.SetRevocationListResponse{}, err)
}

// ReplicateRevocations commits the revocations that this node has received only in handshakes, so that the other nodes, the
// backups and the audit trail have them. It waits for the leader only if there are any.
func (s *Server) ReplicateRevocations(ctx context.Context) error {
	if command, err := s.buildForksCommand(); command == nil {
		return err
	}
	// Usually, this node has only not applied the list yet.
	if err := s.waitLinearizable(ctx); err != nil {
		return err
	}
	command, err := s.buildForksCommand()
	if command != nil {
		_, err = s.proposeCommand(ctx, command) // A concurrent change of the list causes a refusal that clients retry.
	}
	return err
}

// buildForksCommand returns nil if the applied state has all of this node's revocations.
func (s *Server) buildForksCommand() (*statepb.Command, error) {
	credentials := s.config.Credentials
	own := credentials.GetRevocationList()
	// A revoked node is about to stop, and its list may be that of the cluster that has replaced this one.
	if own.Signed == nil || own.CheckIdentity(credentials.GetIdentity()) != nil {
		return nil, nil
	}
	var replicated *statepb.RevocationList
	err := s.config.StateMachine.View(func(_ *state.Machine, store kv.Reader) (err error) {
		replicated, err = state.ReadRevocationList(store)
		return err
	})
	forks := &statepb.RevocationForks{SignedLists: state.ListUnreplicatedForms(replicated, own.ListSignedForms())}
	if err != nil || len(forks.SignedLists) == 0 {
		return nil, err
	}
	forks.Subjects = credentials.MergeRevocationLists(state.ListSignedForms(replicated)).ListMissingSubjects(own)
	if len(forks.Subjects) == 0 {
		return nil, nil
	}
	return &statepb.Command{
		RevocationSequence: new(state.GetRevocationSequence(replicated)),
		Operation:          &statepb.Command_AddRevocationForks{AddRevocationForks: forks},
	}, nil
}
