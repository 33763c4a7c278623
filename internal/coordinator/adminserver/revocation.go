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

// GetRoster implements AdminService.
func (s *Server) GetRoster(
	ctx context.Context, _ *connect.Request[apiv1.GetRosterRequest],
) (*connect.Response[apiv1.Roster], error) {
	var roster *apiv1.Roster
	err := s.readState(ctx, func(machine *state.Machine, store kv.Reader) (err error) {
		roster, err = machine.GetRoster(store)
		return err
	})
	return buildResponse(roster, err)
}

// SetRevocationList implements AdminService.
func (s *Server) SetRevocationList(
	ctx context.Context, request *connect.Request[apiv1.SetRevocationListRequest],
) (*connect.Response[apiv1.SetRevocationListResponse], error) {
	list, err := s.config.Credentials.VerifyRevocationList(request.Msg.GetSignedList())
	if err != nil {
		return nil, encodeError(refuseInvalid(err))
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
