package state

import (
	"bytes"
	"maps"
	"math"
	"regexp"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// maxSharingLength bounds the list in a studio's consent.
const maxSharingLength = 1000

var studioIDPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

func checkStudioID(studioID string) error {
	if !studioIDPattern.MatchString(studioID) {
		return newInvalidRequest("studio ID %.80q must have 1 to 63 lowercase letters, digits or '-', and begin with a letter or digit", studioID)
	}
	return nil
}

// isEnrolled reports whether s, which may be nil, has a valid key.
func (s *studio) isEnrolled() bool { return s != nil && len(s.Studio.KeyFingerprint) > 0 }

func newUnknownStudio(studioID string) error {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN, "studio %.80q has not joined the consortium, or was revoked or removed", studioID)
}

func (m *Machine) findEnrolledStudio(studioID string) (*studio, error) {
	if found := m.studios[studioID]; found.isEnrolled() {
		return found, nil
	}
	return nil, newUnknownStudio(studioID)
}

func (t *transaction) inviteStudio(studioID string, invitation *statepb.Invite) error {
	if err := checkStudioID(studioID); err != nil {
		return err
	}
	if len(invitation.InvitationFingerprint) == 0 {
		return newInvalidRequest("invitation_fingerprint is empty")
	}
	invited := t.studios[studioID]
	if invited == nil {
		invited = t.addStudio(&statepb.StudioRecord{Studio: &apiv1.Studio{Id: studioID}})
	}
	if !bytes.Equal(invited.RedeemedFingerprint, invitation.InvitationFingerprint) {
		if !bytes.Equal(invited.Invitation.GetInvitationFingerprint(), invitation.InvitationFingerprint) {
			t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_INVITE, Subject: studioID})
		}
		invited.Invitation = invitation
		t.markStudioDirty(invited)
	}
	return nil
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
	if invited == nil || invited.Invitation == nil || !bytes.Equal(invited.Invitation.InvitationFingerprint, enrollment.InvitationFingerprint) {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID,
			"the invitation for studio %.80q was used, replaced or revoked; ask the administrator for a new one", studioID)
	}
	if enrollment.UnixMs >= invited.Invitation.ExpiresUnixMs {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID,
			"the invitation for studio %q has expired; ask the administrator for a new one", studioID)
	}
	return nil
}

func (t *transaction) enrollStudio(studioID string, enrollment *statepb.Enroll) error {
	invited := t.studios[studioID]
	if err := t.CheckInvitation(studioID, enrollment); err != nil || invited.hasRedeemed(enrollment) {
		return err
	}
	if len(enrollment.KeyFingerprint) == 0 {
		return newInvalidRequest("key_fingerprint is empty")
	}
	if err := t.setSharing(invited, enrollment.Sharing); err != nil {
		return err
	}
	invited.Invitation, invited.RedeemedFingerprint = nil, enrollment.InvitationFingerprint
	invited.Studio.KeyFingerprint, invited.Studio.IsRemoved = enrollment.KeyFingerprint, false
	invited.RemovedKeyFingerprint, invited.StyleHolders = nil, nil
	t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_JOIN, Subject: studioID, KeyFingerprint: enrollment.KeyFingerprint})
	t.rekeyedStudios = append(t.rekeyedStudios, studioID)
	return nil
}

func (t *transaction) replaceSharing(owner *studio, request *apiv1.SetSharingRequest) error {
	if revision := owner.Studio.SharingRevision; request.BaseRevision != nil && *request.BaseRevision != revision {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"base_revision is %d, and the consent of studio %q has revision %d; read it again", *request.BaseRevision, owner.Studio.Id, revision)
	}
	return t.setSharing(owner, request.Sharing)
}

// setSharing also drops the studio from the live mixes that the new consent forbids. Its own mixes are exempt.
func (t *transaction) setSharing(owner *studio, received *apiv1.Sharing) error {
	if length := len(received.GetStudios()); length > maxSharingLength {
		return newInvalidRequest("the sharing list has %d studios and must have at most %d", length, maxSharingLength)
	}
	for _, studioID := range received.GetStudios() {
		if err := checkStudioID(studioID); err != nil {
			return err
		}
	}
	sharing := &apiv1.Sharing{IsSharedWithAll: received.GetIsSharedWithAll(), Studios: received.GetStudios(), RequiresApproval: received.GetRequiresApproval()}
	owner.Studio.Sharing = sharing
	owner.Studio.SharingRevision++
	t.markStudioDirty(owner)
	for _, x := range sortMixes(owner.liveMixes) {
		if index := x.Spec.FindMember(owner.Studio.Id); index > 0 && sharing.FindForbiddenStudio(owner.Studio.Id, x.Spec.Request.Cohort) != "" {
			t.dropMember(x, index, "stopped sharing its style with this cohort")
			t.advanceMix(x)
		}
	}
	return nil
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
	revoked.Invitation, revoked.Studio.KeyFingerprint = nil, nil
	t.setPresenceFlag(revoked, &revoked.Studio.IsOnline, false)
	t.markStudioDirty(revoked)
	t.rekeyedStudios = append(t.rekeyedStudios, revoked.Studio.Id)
}

func (t *transaction) removeStudio(studioID string, removal *statepb.RemoveStudio, result *Result) error {
	removed := t.studios[studioID]
	switch {
	case removed == nil:
		return newUnknownStudio(studioID)
	case removed.Studio.IsRemoved && removed.Invitation == nil:
	case removal.IsRequestedByStudio:
		removed.AdministrationRevision++
		t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_LEAVE, Subject: studioID})
	default:
		t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_REMOVE, Subject: studioID})
	}
	if removed.isEnrolled() {
		removed.RemovedKeyFingerprint = removed.Studio.KeyFingerprint
	}
	t.invalidateKeys(removed)
	removed.Studio.IsRemoved, removed.Studio.Sharing = true, nil
	prefix := getMembershipPrefix(studioID)
	numbers, err := readLastNumbers(t.batch, prefix, prefix.getUpperBound(), math.MaxInt)
	if err != nil {
		return err
	}
	styleHolders := map[string]bool{}
	for _, number := range numbers {
		x, index, err := t.findMix(t.batch, studioID, number)
		if err != nil {
			return err
		}
		if index > 0 && x.Status.Members[index].RowCount > 0 {
			styleHolders[x.Spec.GetRequester()] = true
		}
		t.dropMember(x, index, "left the consortium")
		if err := t.deleteRows(x, index); err != nil {
			return err
		}
		t.advanceMix(x)
	}
	removed.StyleHolders = slices.Sorted(maps.Keys(styleHolders))
	result.StyleHolders = removed.StyleHolders
	return nil
}

// FindRemoval returns the result of the studio's removal if that revoked this key, and otherwise nil.
func (m *Machine) FindRemoval(studioID string, keyFingerprint []byte) *apiv1.LeaveResponse {
	if found := m.studios[studioID]; found != nil && len(keyFingerprint) > 0 && bytes.Equal(found.RemovedKeyFingerprint, keyFingerprint) {
		return &apiv1.LeaveResponse{StyleHolders: found.StyleHolders}
	}
	return nil
}
