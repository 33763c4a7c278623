package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// ReadRevocationList returns nil if no certificate was ever revoked.
func ReadRevocationList(store kv.Reader) (*statepb.RevocationList, error) {
	return readRecord[statepb.RevocationList](store, newKey(revocationListPrefix))
}

// ListSignedForms returns the signed lists whose union is replicated. The first may be empty.
func ListSignedForms(list *statepb.RevocationList) [][]byte {
	return append([][]byte{list.GetSignedList()}, list.GetSignedForks()...)
}

// GetRevocationSequence returns the value of Command.RevocationSequence for list. Each change of list increases it.
func GetRevocationSequence(list *statepb.RevocationList) uint64 {
	return list.GetSequence() + uint64(len(list.GetSignedForks()))
}

// setRevocationList admits one list per sequence, so that concurrent revocations cannot undo each other.
func (t *transaction) setRevocationList(list *statepb.RevocationList) error {
	current, err := ReadRevocationList(t.batch)
	if err != nil || bytes.Equal(current.GetSignedList(), list.SignedList) {
		return err
	}
	if list.Sequence <= current.GetSequence() {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"the revocation list has sequence %d, expected more than %d; read it again", list.Sequence, current.GetSequence())
	}
	list.SignedForks = current.GetSignedForks()
	t.writeRecord(newKey(revocationListPrefix), list)
	t.recordRevocation(list.Subject)
	return nil
}

func (t *transaction) addRevocationForks(forks *statepb.RevocationForks) error {
	if !t.HasLevel3() {
		return apiv1.NewInvalidRequest("add_revocation_forks needs feature level 3")
	}
	current, err := ReadRevocationList(t.batch)
	added := ListUnreplicatedForms(current, forks.SignedLists)
	if err != nil || len(added) == 0 {
		return err
	}
	list := cmp.Or(current, &statepb.RevocationList{})
	list.SignedForks = append(list.SignedForks, added...)
	t.writeRecord(newKey(revocationListPrefix), list)
	for _, subject := range forks.Subjects {
		t.recordRevocation(subject)
	}
	return nil
}

// recordRevocation also deletes the invitations of enrolled studios that AuditIndex.CheckInviter now refuses, because they forbid standing deposits.
func (t *transaction) recordRevocation(subject string) {
	t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_REVOKE_CERTIFICATE, Subject: subject})
	for _, studioID := range t.studioIDs {
		invited := t.studios[studioID]
		if invited.isEnrolled() && invited.Invitation != nil && invited.Inviter != nil && revokesInviter(subject, *invited.Inviter) {
			invited.Invitation, invited.Inviter = nil, nil
			t.markStudioDirty(invited)
			t.rekeyedStudios = append(t.rekeyedStudios, studioID)
		}
	}
}

// revokesInviter reports whether the revocation of subject ends an invitation of inviter, who may have no name.
func revokesInviter(subject, inviter string) bool {
	name, isAdministrator := strings.CutPrefix(subject, "admin ")
	return isAdministrator && (inviter == name || inviter == "")
}

// ListUnreplicatedForms returns those of signedForms that list does not hold.
func ListUnreplicatedForms(list *statepb.RevocationList, signedForms [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(signedForms), func(signed []byte) bool {
		return slices.ContainsFunc(ListSignedForms(list), func(stored []byte) bool { return bytes.Equal(stored, signed) })
	})
}

// checkRevocationSequence keeps a command that was delayed, as on a paused node, from outliving its administrator's certificate.
func (t *transaction) checkRevocationSequence(command *statepb.Command) error {
	if command.RevocationSequence == nil || !t.HasLevel3() {
		return nil
	}
	current, err := ReadRevocationList(t.batch)
	if err == nil && GetRevocationSequence(current) != *command.RevocationSequence {
		return newRetryRefusal("a certificate was revoked after the node had checked the administrator")
	}
	return err
}
