package state_test

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// A change of the settings resets the timer of a mix without a stored trace, and a node restarts before the next tick.
func TestRestartAfterATimerResetKeepsTheState(t *testing.T) {
	findFork := func(level uint32) error {
		original, mix := recallLateMember(t, level)
		original.requireApplied(newSettings(&apiv1.Settings{}))
		restarted := &fixture{t: t, store: maps.Clone(original.store), tick: original.tick}
		restarted.reloadMachine()
		original.applyTick(state.TickInterval)
		restarted.applyTick(state.TickInterval)
		if !proto.Equal(original.getStatus(mix), restarted.getStatus(mix)) {
			return errors.New("the restarted node has other roles than the running one")
		}
		return nil
	}
	require.NoError(t, findFork(3))
	knownbug.ExpectFailure(t, "rounds/02", findFork(2))
}

func TestMixWithDisjointHoursFailsOnlyAtTheAbsenceTimeout(t *testing.T) {
	const shiftDuration, shiftCount = 10 * time.Second, 3
	f := newFixture(t, 3, 1)
	f.requireApplied(newRaiseLevel(3))
	f.requireApplied(newSettings(&apiv1.Settings{AbsenceTimeoutMs: uint64((shiftCount * shiftDuration).Milliseconds())}))
	mix := f.createMix("a", "b")
	for index := range 2*shiftCount - 1 {
		pausedIndex := 1 - index%2
		f.requireApplied(newPause(studioIDs[pausedIndex], mix, "outside its active hours"))
		f.requireApplied(newPause(studioIDs[1-pausedIndex], mix, ""))
		status := f.getStatus(mix)
		require.Equal(t, waiting, status.State)
		require.True(t, status.Members[pausedIndex].IsAwaited)
		require.Equal(t, "outside its active hours", status.Members[pausedIndex].PauseReason)
		f.advanceTime(shiftDuration)
	}
	require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(mix).State)
	require.Equal(t, "b: delivered nothing for 30s", f.getStatus(mix).Reason)
}

// A dropped member still receives the averaged updates, so it stays subject to every other member's consent.
func TestWithdrawalFromADroppedMemberLeavesTheMix(t *testing.T) {
	f := newFixture(t, 3, 1)
	f.requireApplied(newRaiseLevel(3))
	mix := f.createMix("a", "b", "c", "d")
	f.requireApplied(newDrop("c", mix, "c"))
	f.requireApplied(newSetSharing("b", &apiv1.Sharing{Studios: []string{"a", "d"}}))
	require.False(t, f.getStatus(mix).Members[1].IsActive())
	require.Equal(t, running, f.getStatus(mix).State)
}

func TestDownloadNamesTheMembersWhoseRowsARemovalHasDeleted(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(3))
	completeMix := func() uint64 {
		mix := f.createMix("a", "b", "c")
		f.uploadDeltas(mix, "a", "b", "c", "a", "b", "c")
		f.requireApplied(f.newComplete(mix))
		return mix
	}
	requireRows := func(viewer string, mix uint64, rowCount int, erasedMembers ...uint32) {
		version, err := f.machine.GetVersion(f.store, viewer, mix, 2)
		require.NoError(t, err)
		require.Len(t, version.Rows, rowCount)
		require.Equal(t, erasedMembers, version.ErasedMembers)
	}
	earlier := completeMix()
	requireRows("a", earlier, 3)
	f.requireApplied(newRemove("b"))
	requireRows("a", earlier, 2, 1)
	f.requireApplied(newInvite("b", "second invitation"))
	f.requireApplied(newEnroll("b", "second invitation", "second key"))
	f.advanceTime(time.Second)
	later := completeMix()
	f.reloadMachine()
	requireRows("a", earlier, 2, 1)
	requireRows("b", earlier, 0, 1)
	requireRows("c", earlier, 1)
	requireRows("a", later, 3)
}
