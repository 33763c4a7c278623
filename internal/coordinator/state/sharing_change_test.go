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

func TestEnrollmentCountsARemovalAsARevisionFromLevel3(t *testing.T) {
	for level, expectedIncrease := range map[uint32]uint64{2: 1, 3: 2} {
		f := newFixture(t, 1, 1)
		for next := uint32(2); next <= level; next++ {
			f.requireApplied(newRaiseLevel(next))
		}
		revision := f.machine.GetStudio("a").GetSharingRevision()
		f.requireApplied(newRemove("a"))
		f.requireApplied(newInvite("a", "second invitation"))
		f.requireApplied(newEnroll("a", "second invitation", "second key"))
		require.Equal(t, revision+expectedIncrease, f.machine.GetStudio("a").GetSharingRevision())
	}
}
