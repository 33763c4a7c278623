package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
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

// An earlier release applies an ordinary tick of that term too.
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

func (f *fixture) readRoster() *apiv1.Roster {
	roster, err := new(state.AuditIndex).GetRoster(f.machine, f.store)
	require.NoError(f.t, err)
	return roster
}

// applyRollback recovers from a survivor that knows committed to be committed. The home's roster shows ended.
func (f *fixture) applyRollback(committed *apiv1.Roster, auditEventCount uint64, ended ...*apiv1.EndedAccess) {
	request := &apiv1.StartRecoveryRequest{AuditEventCount: auditEventCount, EndedAccesses: ended}
	f.requireApplied(newRollbackTick(state.BuildLostHistory(request, committed)))
	f.reloadMachine()
}

func TestRecoveryRevokesOnlyTheKeysThatTheLostHistoryHasEnded(t *testing.T) {
	const joinUnixMs = 500
	for name, testCase := range map[string]struct {
		// extraEventCount is by how many audit events the home's roster exceeds the state before the second join, which adds two.
		extraEventCount uint64
		rosterUnixMs    int64
		isCommitted     bool
		isRevoked       bool
	}{
		"the roster follows the join":                  {3, joinUnixMs, true, true},
		"the roster has as many events":                {2, joinUnixMs, true, true},
		"a later roster of another history has fewer":  {0, joinUnixMs + 1, true, true},
		"a committed join follows the roster":          {0, joinUnixMs, true, false},
		"only an uncommitted join follows that roster": {1, joinUnixMs, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 1)
			f.requireApplied(newRaiseLevel(3))
			f.requireApplied(&statepb.Command{Operation: &statepb.Command_Tick{Tick: &statepb.Tick{Term: 2, UnixMs: joinUnixMs}}})
			committed := f.readRoster()
			eventCount := committed.AuditEventCount + testCase.extraEventCount
			f.requireApplied(newInvite("a", "second"))
			f.requireApplied(newEnroll("a", "second", "key"))
			if testCase.isCommitted {
				committed = f.readRoster()
			}
			var accesses []*apiv1.EndedAccess
			for studio, key := range map[string]string{"a": "key", "b": "earlier", "unknown": ""} {
				accesses = append(accesses, &apiv1.EndedAccess{
					Studio: studio, KeyFingerprints: [][]byte{[]byte(key)}, RosterAuditEventCount: eventCount, RosterUnixMs: testCase.rosterUnixMs,
				})
			}
			f.applyRollback(committed, eventCount, accesses...)
			require.Equal(t, testCase.isRevoked, len(f.machine.GetStudio("a").KeyFingerprint) == 0)
			require.NotEmpty(t, f.machine.GetStudio("b").KeyFingerprint)
		})
	}
}

func TestRecoveryRepeatsOnlyTheRemovalsThatTheSurvivorLacks(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(3))
	committed := f.readRoster()
	f.requireApplied(newRemove("b"))
	f.requireApplied(newInvite("b", "second"))
	f.requireApplied(newEnroll("b", "second", "new key"))
	removalUnixMs := f.readRoster().Histories["b"].RemovalUnixMs
	var accesses []*apiv1.EndedAccess
	for _, studio := range []string{"a", "b", "unknown"} {
		accesses = append(accesses, &apiv1.EndedAccess{Studio: studio, RemovalUnixMs: removalUnixMs, RosterAuditEventCount: 70})
	}
	f.applyRollback(committed, 70, accesses...)
	require.True(t, f.machine.GetStudio("a").IsRemoved)
	require.Equal(t, removalUnixMs, f.readRoster().Histories["a"].RemovalUnixMs)
	require.NotEmpty(t, f.machine.GetStudio("b").KeyFingerprint)
}

func TestRecoveryEndsEveryUnusedInvitation(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(3))
	for _, studio := range []string{"a", "newcomer"} {
		f.requireApplied(newInvite(studio, "second"))
	}
	f.applyRollback(f.readRoster(), 0)
	require.NotEmpty(t, f.machine.GetStudio("a").KeyFingerprint)
	for _, studio := range []string{"a", "newcomer"} {
		f.requireRefused(newEnroll(studio, "second", "new key"), apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID)
		f.requireApplied(newInvite(studio, "third"))
		f.requireApplied(newEnroll(studio, "third", "new key"))
	}
}

func TestUncommittedAuditEventsMoveAboveTheLostNumbers(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(3))
	committed := f.readRoster()
	f.requireApplied(newInvite("a", "second"))
	f.requireApplied(newInvite("b", "second"))
	f.applyRollback(committed, committed.AuditEventCount+1)
	events, err := f.machine.ListAuditEvents(f.store, committed.AuditEventCount, 10)
	require.NoError(t, err)
	require.Len(t, events, 3)
	require.Equal(t, apiv1.AuditAction_AUDIT_ACTION_LOST, events[0].Action)
	for index, subject := range []string{"", "a", "b"} {
		require.Equal(t, subject, events[index].Subject)
		require.Equal(t, committed.AuditEventCount+1+uint64(index), events[index].Number)
	}
	lost := committed.GetPosition()
	lost.ChangeCount++
	require.False(t, f.readRoster().MergedRosters[0].Includes(lost), "a later restore must still apply the roster of the lost history")
}

// A second survivor may have applied more of the log than the source.
func TestAuditIndexCountsAMovedEventOnce(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(3))
	committed, index := f.readRoster(), new(state.AuditIndex)
	f.requireApplied(newRemove("b"))
	before, err := index.GetRoster(f.machine, f.store)
	require.NoError(t, err)
	f.applyRollback(committed, committed.AuditEventCount+1)
	after, err := index.GetRoster(f.machine, f.store)
	require.NoError(t, err)
	require.Equal(t, before.Histories["b"].RemovalUnixMs, after.Histories["b"].RemovalUnixMs)
}

func TestRecoveryForgetsMixesWithUncertainNumbers(t *testing.T) {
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

func TestRecoveryForgetsAnUncertainMixOfDepositsDespiteItsVersion(t *testing.T) {
	f := newDepositFixture(t)
	committed, delivered := f.createDepositMix("a", "b"), f.createDepositMix("a", "b")
	f.requireApplied(newDelivery("a", delivered, 1))
	uncommitted := f.createDepositMix("a", "b")
	require.EqualValues(t, 1, f.getStatus(uncommitted).Version)
	f.requireApplied(newRollbackTick(&statepb.LostHistory{CommittedMixNumber: &committed}))
	f.reloadMachine()
	for _, number := range []uint64{committed, delivered} {
		require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(number).State)
	}
	f.requireRefused(newCancel("a", uncommitted), apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN)
	for prefix, expectedCount := range map[byte]int{'m': 2, 'i': 2, 'b': 4, 'r': 2, 'w': 2, 'v': 2, 'l': 0} {
		require.Equal(t, expectedCount, f.countKeys(prefix), "prefix %c", prefix)
	}
}

func newRollbackTick(lost *statepb.LostHistory) *statepb.Command {
	return &statepb.Command{Operation: &statepb.Command_Tick{Tick: &statepb.Tick{Term: 6<<20 + 1<<19, UnixMs: 1 << 41, LostHistory: lost}}}
}
