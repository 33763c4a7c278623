package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestDelayedCommandOfAnAdministratorIsRefusedAfterARevocation(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(2))
	list := &statepb.RevocationList{Sequence: 1, SignedList: []byte("list")}
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_SetRevocationList{SetRevocationList: list}})
	delayed := newInvite("a", "delayed")
	delayed.RevocationSequence = new(uint64(0))
	f.requireApplied(delayed) // A node without level 3 ignores the field.
	f.requireApplied(newRaiseLevel(3))
	f.requireRefused(delayed, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED)
	delayed.RevocationSequence = new(uint64(1))
	f.requireApplied(delayed)
}

func TestRevocationForksAreAuditedOnceAndOutliveTheNextList(t *testing.T) {
	f := newFixture(t, 1, 1)
	forks := &statepb.RevocationForks{SignedLists: [][]byte{[]byte("fork")}, Subjects: []string{"admin carl", "admin maria"}}
	addition := &statepb.Command{Operation: &statepb.Command_AddRevocationForks{AddRevocationForks: forks}}
	f.requireApplied(newRaiseLevel(2))
	f.requireRefused(addition, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
	f.requireApplied(newRaiseLevel(3))
	eventCount := f.readRoster().AuditEventCount
	f.requireApplied(addition)
	f.requireApplied(addition)
	require.Equal(t, eventCount+2, f.readRoster().AuditEventCount)

	// Each change of the list refuses the commands that were checked against an earlier one.
	delayed := newInvite("a", "delayed")
	delayed.RevocationSequence = new(uint64(0))
	f.requireRefused(delayed, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED)
	list := &statepb.RevocationList{Sequence: 1, SignedList: []byte("list")}
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_SetRevocationList{SetRevocationList: list}})
	delayed.RevocationSequence = new(uint64(1))
	f.requireRefused(delayed, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED)
	require.Equal(t, [][]byte{[]byte("list"), []byte("fork")}, f.readRoster().ListSignedForms())
}
