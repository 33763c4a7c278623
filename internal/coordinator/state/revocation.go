package state

import (
	"bytes"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// ReadRevocationList returns nil if no certificate was ever revoked.
func ReadRevocationList(store kv.Reader) (*statepb.RevocationList, error) {
	return readRecord[statepb.RevocationList](store, newKey(revocationListPrefix))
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
	t.writeRecord(newKey(revocationListPrefix), list)
	t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_REVOKE_CERTIFICATE, Subject: list.Subject})
	return nil
}

// checkRevocationSequence keeps a command that was delayed, as on a paused node, from outliving its administrator's certificate.
func (t *transaction) checkRevocationSequence(command *statepb.Command) error {
	if command.RevocationSequence == nil || !t.HasLevel3() {
		return nil
	}
	current, err := ReadRevocationList(t.batch)
	if err == nil && current.GetSequence() != *command.RevocationSequence {
		return newRetryRefusal("a certificate was revoked after the node had checked the administrator")
	}
	return err
}
