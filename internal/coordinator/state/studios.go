package state

import (
	"bytes"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// isEnrolled reports whether s, which may be nil, has a valid key.
func (s *studio) isEnrolled() bool { return s != nil && len(s.Studio.KeyFingerprint) > 0 }

func newUnknownStudio(studioID string) error {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN,
		"studio %.80q has not joined the consortium, or was revoked or removed", studioID)
}

func (m *Machine) findEnrolledStudio(studioID string) (*studio, error) {
	if found := m.studios[studioID]; found.isEnrolled() {
		return found, nil
	}
	return nil, newUnknownStudio(studioID)
}

func (t *transaction) inviteStudio(studioID string, invitation *statepb.Invite) error {
	if err := apiv1.CheckStudioID(studioID); err != nil {
		return err
	}
	if len(invitation.InvitationFingerprint) == 0 {
		return apiv1.NewInvalidRequest("invitation_fingerprint is empty")
	}
	invited := t.studios[studioID]
	if invited == nil {
		invited = t.addStudio(&statepb.StudioRecord{Studio: &apiv1.Studio{Id: studioID}})
	}
	if !bytes.Equal(invited.RedeemedFingerprint, invitation.InvitationFingerprint) {
		if t.hasLevel2() && invitation.ReplacesKey != nil && !*invitation.ReplacesKey {
			if err := invited.Studio.CheckUnused(); err != nil {
				return err
			}
		}
		if !bytes.Equal(invited.Invitation.GetInvitationFingerprint(), invitation.InvitationFingerprint) {
			t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_INVITE, Subject: studioID})
			if t.HasLevel5() {
				invited.Inviter = new(t.administrator)
			}
			t.deleteAllDeposits(invited) // Its owner may have lost the machine with which she would withdraw them.
			if invited.isEnrolled() {
				t.rekeyedStudios = append(t.rekeyedStudios, studioID)
			}
		}
		invited.Invitation = invitation
		t.markStudioDirty(invited)
	}
	return nil
}

func (s *studio) hasOpenInvitation(unixMs int64) bool {
	return s.Invitation != nil && unixMs < s.Invitation.ExpiresUnixMs
}

// announceExpiredInvitations tells the agents that may deposit again since the tick at previousUnixMs.
func (t *transaction) announceExpiredInvitations(previousUnixMs int64) {
	var expired []string
	for studioID, invited := range t.studios {
		if invited.hasOpenInvitation(previousUnixMs) && !invited.hasOpenInvitation(t.GetUnixMs()) && invited.isEnrolled() && t.HasLevel5() {
			expired = append(expired, studioID)
		}
	}
	slices.Sort(expired)
	t.rekeyedStudios = append(t.rekeyedStudios, expired...)
}

// hasRedeemed reports whether s, which may be nil, is enrolled by this very enrollment.
func (s *studio) hasRedeemed(enrollment *statepb.Enroll) bool {
	return s.isEnrolled() && bytes.Equal(s.RedeemedFingerprint, enrollment.InvitationFingerprint) &&
		bytes.Equal(s.Studio.KeyFingerprint, enrollment.KeyFingerprint)
}

// CheckInvitation returns the refusal that the invitation of enrollment would get, so that a node need not propose it.
func (m *Machine) CheckInvitation(studioID string, enrollment *statepb.Enroll) error {
	invited := m.studios[studioID]
	if invited.hasRedeemed(enrollment) {
		return nil
	}
	if invited == nil || invited.Invitation == nil ||
		!bytes.Equal(invited.Invitation.InvitationFingerprint, enrollment.InvitationFingerprint) {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID,
			"the invitation for studio %.80q was used, replaced or revoked; ask the administrator for a new one", studioID)
	}
	if enrollment.UnixMs >= invited.Invitation.ExpiresUnixMs {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID,
			"the invitation for studio %q has expired; ask the administrator for a new one", studioID)
	}
	return nil
}

// CheckRepeatedEnrollment refuses the repetition of an enrollment that its home has finished. The caller may be a copy of a lost
// home, whose owner expects a new key. It is no rule of Apply, where a repetition has no effect.
func (m *Machine) CheckRepeatedEnrollment(studioID string, enrollment *statepb.Enroll) error {
	if invited := m.studios[studioID]; invited.hasRedeemed(enrollment) && (invited.IsJoinConfirmed || invited.Instance != 0) {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID,
			"studio %q has already joined with this token; to replace its key, as after the loss of a "+
				"machine, ask the administrator for a new invitation", studioID)
	}
	return nil
}

func (t *transaction) enrollStudio(studioID string, enrollment *statepb.Enroll) error {
	invited := t.studios[studioID]
	if err := t.CheckInvitation(studioID, enrollment); err != nil {
		return err
	} else if invited.hasRedeemed(enrollment) {
		invited.IsJoinConfirmed = invited.IsJoinConfirmed || enrollment.IsConfirmation
		t.markStudioDirty(invited)
		return nil
	}
	if len(enrollment.KeyFingerprint) == 0 {
		return apiv1.NewInvalidRequest("key_fingerprint is empty")
	}
	if err := t.setSharing(invited, t.mergeEnrolledSharing(invited, enrollment.Sharing)); err != nil {
		return err
	}
	if invited.Studio.IsRemoved && t.HasLevel3() {
		invited.Studio.SharingRevision++ // The removal was a change of the consent too, which ends a home's unconfirmed choices.
	}
	invited.Invitation, invited.RedeemedFingerprint = nil, enrollment.InvitationFingerprint
	t.registerKey(invited, enrollment.KeyFingerprint)
	return nil
}

func (t *transaction) registerKey(invited *studio, fingerprint []byte) {
	studioID := invited.Studio.Id
	t.recordEndedKey(invited)
	t.endDepositAccess(invited)
	t.setSecondKey(invited, nil)
	invited.Studio.KeyFingerprint, invited.Studio.IsRemoved = fingerprint, false
	invited.RemovedKeyFingerprint, invited.StyleHolders = nil, nil
	invited.Instance, invited.Studio.ProtocolVersion, invited.IsReported, invited.IsJoinConfirmed = 0, 0, false, false
	t.recordAuditEvent(&apiv1.AuditEvent{
		Action: apiv1.AuditAction_AUDIT_ACTION_JOIN, Subject: studioID, KeyFingerprint: fingerprint,
	})
	t.rekeyedStudios = append(t.rekeyedStudios, studioID)
}

func (t *transaction) revokeStudio(studioID string) error {
	revoked := t.studios[studioID]
	if revoked == nil {
		return newUnknownStudio(studioID)
	}
	if revoked.isEnrolled() || revoked.Invitation != nil {
		t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_REVOKE, Subject: studioID})
	}
	t.invalidateKeys(revoked)
	return nil
}

func (t *transaction) invalidateKeys(revoked *studio) {
	t.recordEndedKey(revoked)
	t.endDepositAccess(revoked)
	t.setSecondKey(revoked, nil)
	revoked.Invitation, revoked.Studio.KeyFingerprint = nil, nil
	t.setPresenceFlag(revoked, &revoked.Studio.IsOnline, false)
	t.markStudioDirty(revoked)
	t.rekeyedStudios = append(t.rekeyedStudios, revoked.Studio.Id)
}
