package state

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// recordAuditEvent must be called only by a command that changes the state, so that a repeated one records nothing.
func (t *transaction) recordAuditEvent(event *apiv1.AuditEvent) {
	t.globals.AuditEventCount++
	event.Number, event.UnixMs = t.globals.AuditEventCount, t.globals.LastTick.GetUnixMs()
	if t.hasLevel2() {
		event.Administrator = t.administrator
	}
	t.writeRecord(newKey(auditEventPrefix, event.Number), event)
}

// ListAuditEvents returns up to limit events whose numbers exceed afterNumber, oldest first.
func (m *Machine) ListAuditEvents(store kv.Reader, afterNumber uint64, limit int) ([]*apiv1.AuditEvent, error) {
	var events []*apiv1.AuditEvent
	for number := afterNumber; number < m.globals.AuditEventCount && len(events) < limit; number++ {
		event, err := readRecord[apiv1.AuditEvent](store, newKey(auditEventPrefix, number+1))
		if err != nil {
			return nil, err
		}
		if event == nil { // A restore or a recovery has continued above the numbers of a lost history.
			event = &apiv1.AuditEvent{Number: number + 1, Action: apiv1.AuditAction_AUDIT_ACTION_LOST}
		}
		events = append(events, event)
	}
	return events, nil
}
