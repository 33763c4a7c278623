package state_test

import (
	"testing"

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
