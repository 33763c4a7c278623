package adminserver

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// Enroll implements IdentityService.
func (s *Server) Enroll(
	ctx context.Context, request *connect.Request[apiv1.EnrollRequest],
) (*connect.Response[apiv1.CertificateResponse], error) {
	return buildResponse(s.enrollStudio(ctx, getCaller(ctx), request.Msg))
}

func (s *Server) enrollStudio(
	ctx context.Context, caller pki.Identity, request *apiv1.EnrollRequest,
) (*apiv1.CertificateResponse, error) {
	if err := pki.ValidatePublicKey(request.GetPublicKey()); err != nil {
		return nil, refuseInvalid(err)
	}
	enroll := &statepb.Enroll{
		InvitationFingerprint: caller.KeyFingerprint,
		KeyFingerprint:        pki.HashPublicKey(request.GetPublicKey()),
		Sharing:               request.GetSharing(),
		UnixMs:                s.config.Proposer.GetClusterTime().UnixMilli(),
		IsConfirmation:        request.GetIsConfirmation(),
	}
	if err := s.ReplicateRevocations(ctx); err != nil { // CheckInviter reads only the audit events.
		return nil, err
	}
	// Anyone can present a self-signed certificate. This read keeps a caller without an invitation out of the log.
	err := s.readState(ctx, func(machine *state.Machine, store kv.Reader) error {
		err := cmp.Or(machine.CheckInvitation(caller.Name, enroll), machine.CheckRepeatedEnrollment(caller.Name, enroll),
			s.auditIndex.CheckInviter(machine, store, caller.Name))
		if err == nil && request.GetRequiresRestoredCluster() {
			roster, err := s.auditIndex.GetRoster(machine, store)
			isKeyKnown := slices.ContainsFunc(roster.GetHistories()[caller.Name].GetKeyFingerprints(), func(fingerprint []byte) bool {
				return bytes.Equal(fingerprint, request.GetPreviousKeyFingerprint())
			})
			return cmp.Or(err, machine.CheckRestored(store),
				state.CheckOrigin(store, request.GetOriginUnixMs(), request.GetRequiresKnownOrigin() && !isKeyKnown))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if _, err := s.proposeCommand(ctx,
		&statepb.Command{Studio: caller.Name, Operation: &statepb.Command_Enroll{Enroll: enroll}}); err != nil {
		return nil, err
	}
	if enroll.IsConfirmation {
		return &apiv1.CertificateResponse{}, nil
	}
	response, err := s.certifyStudio(ctx, caller.Name, request.GetPublicKey())
	if err == nil {
		response.HasCheckedRestore = request.GetRequiresRestoredCluster()
	}
	return response, err
}

// RenewCertificate implements IdentityService.
func (s *Server) RenewCertificate(
	ctx context.Context, _ *connect.Request[apiv1.RenewCertificateRequest],
) (*connect.Response[apiv1.CertificateResponse], error) {
	caller := getCaller(ctx)
	return buildResponse(s.certifyStudio(ctx, caller.Name, caller.PublicKey))
}

// certifyStudio issues a certificate if publicKey is the key of one of the studio's homes.
func (s *Server) certifyStudio(ctx context.Context, studioID string, publicKey []byte) (*apiv1.CertificateResponse, error) {
	var studio *apiv1.Studio
	var unknownStudios []string
	var originUnixMs int64
	var isRegistered bool
	err := s.readState(ctx, func(machine *state.Machine, store kv.Reader) (err error) {
		studio = machine.GetStudio(studioID)
		isRegistered = slices.ContainsFunc(machine.ListKeys(studioID), func(fingerprint []byte) bool {
			return bytes.Equal(fingerprint, pki.HashPublicKey(publicKey))
		})
		for _, partnerID := range studio.GetSharing().GetStudios() {
			if partner := machine.GetStudio(partnerID); partner == nil || partner.GetIsRemoved() {
				unknownStudios = append(unknownStudios, partnerID)
			}
		}
		originUnixMs, err = state.ReadOriginUnixMs(store)
		return err
	})
	if err != nil {
		return nil, err
	}
	if !isRegistered {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED,
			"this key is not the registered key of studio %.63q: it was revoked or replaced; "+
				"ask the administrator for a new invitation", studioID)
	}
	chain, err := s.config.Credentials.IssueStudio(studioID, publicKey, pki.StudioLifetime, originUnixMs)
	if err != nil {
		return nil, err
	}
	s.config.Logger.Info("issued a studio certificate", "studio", studioID)
	return &apiv1.CertificateResponse{
		Chain: chain, NodeAddresses: s.listClientAddresses(), Sharing: studio.GetSharing(), UnknownStudios: unknownStudios,
	}, nil
}
