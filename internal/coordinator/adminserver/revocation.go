package adminserver

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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
