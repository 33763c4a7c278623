package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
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

func TestRecoveryContinuesAboveTheNumbersOfTheLostHistory(t *testing.T) {
	for name, testCase := range map[string]struct {
		lost               *statepb.LostHistory
		minMixNumber       uint64
		minAuditEventCount uint64
	}{
		"a roster holds them":             {&statepb.LostHistory{LastMixNumber: 5_010_005, AuditEventCount: 70}, 10_000_000, 70},
		"two recoveries stored no roster": {&statepb.LostHistory{RollbackCount: 2}, 15_000_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 1)
			f.requireApplied(newRaiseLevel(3))
			unfinished := f.createMix("a", "b")
			f.requireApplied(newRollbackTick(testCase.lost))
			require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(unfinished).State)
			number := f.createMix("a", "b")
			require.Greater(t, number, testCase.minMixNumber)
			f.tick = &statepb.Tick{Term: 6<<20 + 1<<19 + 1}
			f.applyTick(time.Second)
			f.reloadMachine()
			roster, err := f.machine.GetRoster(f.store)
			require.NoError(t, err)
			require.Equal(t, number, roster.LastMixNumber, "the leader's first tick must not repeat the rollback")
			require.GreaterOrEqual(t, roster.AuditEventCount, testCase.minAuditEventCount)
		})
	}
}

func TestRecoveryRevokesOnlyTheKeysThatTheLostHistoryHasEnded(t *testing.T) {
	for _, isHomeAhead := range []bool{true, false} {
		f := newFixture(t, 2, 1)
		f.requireApplied(newRaiseLevel(3))
		roster, err := f.machine.GetRoster(f.store)
		require.NoError(t, err)
		lost := &statepb.LostHistory{AuditEventCount: roster.AuditEventCount, EndedKeys: []*apiv1.Studio{
			{Id: "a", KeyFingerprint: []byte("key")}, {Id: "b", KeyFingerprint: []byte("earlier")}, {Id: "unknown"},
		}}
		if isHomeAhead {
			lost.AuditEventCount++
		}
		f.requireApplied(newRollbackTick(lost))
		f.reloadMachine()
		require.Equal(t, isHomeAhead, len(f.machine.GetStudio("a").KeyFingerprint) == 0)
		require.NotEmpty(t, f.machine.GetStudio("b").KeyFingerprint)
	}
}

func TestRecoveryForgetsTheMixesWhoseNumbersMayNotHaveBeenCommitted(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(3))
	committed, delivered := f.createMix("a", "b"), f.createMix("a", "b")
	f.uploadDeltas(delivered, "a")
	creation := newCreate("uncommitted", "a", "b")
	uncommitted := f.requireApplied(creation).Mix.Spec.Number
	f.requireApplied(newRollbackTick(&statepb.LostHistory{CommittedMixNumber: &committed}))
	f.reloadMachine()
	for _, number := range []uint64{committed, delivered} {
		require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(number).State)
	}
	f.requireRefused(newCancel("a", uncommitted), apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN)
	for prefix, expectedCount := range map[byte]int{'m': 2, 'i': 2, 'b': 4, 'r': 2, 'w': 2, 'l': 0} {
		require.Equal(t, expectedCount, f.countKeys(prefix), "prefix %c", prefix)
	}
	require.Greater(t, f.requireApplied(creation).Mix.Spec.Number, uint64(5_000_000))
}

// A node of an earlier release does not apply this tick.
func TestTickOfARecoveryIsIgnoredBelowLevel3(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(2))
	tick := newRollbackTick(&statepb.LostHistory{AuditEventCount: 70})
	_, changes, err := f.machine.Apply(f.store, []*statepb.Command{tick})
	require.NoError(t, err)
	require.Empty(t, changes.StateHashes)
	roster, err := f.machine.GetRoster(f.store)
	require.NoError(t, err)
	require.NotEqual(t, tick.GetTick().UnixMs, roster.UnixMs)
}

func newRollbackTick(lost *statepb.LostHistory) *statepb.Command {
	return &statepb.Command{Operation: &statepb.Command_Tick{Tick: &statepb.Tick{Term: 6<<20 + 1<<19, UnixMs: 1 << 41, LostHistory: lost}}}
}
