package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestOnlyARecoveryThatMayHaveLostWritesEndsTheHistory(t *testing.T) {
	const losslessTerm, rollbackTerm = 5 << 20, 6<<20 + 1<<19
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(3))
	startTerm := func(term uint64) *apiv1.Roster {
		f.tick = &statepb.Tick{Term: term}
		f.applyTick(time.Second)
		f.reloadMachine()
		roster, err := f.machine.GetRoster(f.store)
		require.NoError(t, err)
		return roster
	}
	first := f.createMix("a", "b")
	ancestor := startTerm(losslessTerm + 1)
	require.False(t, f.getStatus(first).State.IsFinal())
	require.Equal(t, first, ancestor.LastMixNumber)
	require.Zero(t, ancestor.RestoreUnixMs)

	recovered := startTerm(rollbackTerm + 1)
	require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(first).State)
	lost := ancestor.GetPosition()
	lost.ChangeCount, lost.LastMixNumber = lost.ChangeCount+100, lost.LastMixNumber+100
	require.Positive(t, recovered.GetPosition().CompareClusters(lost))
	require.True(t, recovered.MergedRosters[0].Includes(ancestor.GetPosition()))
	require.False(t, recovered.MergedRosters[0].Includes(lost))
	second := f.createMix("a", "b")
	require.Greater(t, second, uint64(5_000_000))

	require.Equal(t, recovered.RestoreUnixMs, startTerm(rollbackTerm+2).RestoreUnixMs)
	require.False(t, f.getStatus(second).State.IsFinal())
}

func TestRecoveryChangesNoStateBelowLevel3(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(2))
	mix := f.createMix("a", "b")
	f.tick = &statepb.Tick{Term: 6<<20 + 1<<19}
	f.applyTick(time.Second)
	require.False(t, f.getStatus(mix).State.IsFinal())
}

func TestKnownBugSecondRecoveryFromAnOlderSurvivorReusesMixNumbers(t *testing.T) {
	var numbers []uint64
	for _, epoch := range []uint64{6, 7} {
		f := newFixture(t, 2, 1)
		f.requireApplied(newRaiseLevel(3))
		f.tick = &statepb.Tick{Term: epoch<<20 + 1<<19}
		f.applyTick(time.Second)
		numbers = append(numbers, f.createMix("a", "b"))
	}
	require.Greater(t, numbers[0], uint64(5_000_000))
	var violation error
	if numbers[0] == numbers[1] {
		violation = fmt.Errorf("both recoveries assigned the number %d", numbers[0])
	}
	knownbug.ExpectFailure(t, "review-fifth/01", violation)
}
