package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestChangeIDIsStoredFromLevel3UntilTheNextEnrollment(t *testing.T) {
	f, command := newFixture(t, 1, 1), newSetSharing("a", &apiv1.Sharing{})
	command.GetSetSharing().ChangeId = 7
	f.requireApplied(newRaiseLevel(2))
	f.requireApplied(command)
	require.Zero(t, f.machine.GetSharingChangeID("a"))
	f.requireApplied(newRaiseLevel(3))
	f.requireApplied(command)
	f.reloadMachine()
	require.EqualValues(t, 7, f.machine.GetSharingChangeID("a"))
	f.requireApplied(newInvite("a", "second invitation"))
	f.requireApplied(newEnroll("a", "second invitation", "second key"))
	require.Zero(t, f.machine.GetSharingChangeID("a"))
}
