package state_test

import (
	"bytes"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// removeFirstHome lets desk take the expired lease as process 3, and remove laptop.
func (f leaseFixture) removeFirstHome() {
	f.requireApplied(f.newUpdate(f.desk, 0, promoteAction))
	f.requireApplied(f.newUpdate(f.desk, 3, acquireAction))
	f.requireApplied(f.newUpdate(f.desk, 3, removeAction))
}

func (f *fixture) loadState(store kv.Memory) {
	f.store = maps.Clone(store)
	f.reloadMachine()
}

// recoverWithLostSuccession recovers from survivor with heads, of which one shows that the laptop's key has ended.
func (f leaseFixture) recoverWithLostSuccession(survivor kv.Memory, heads ...*apiv1.Roster) {
	f.loadState(survivor)
	request := &apiv1.StartRecoveryRequest{StandbyRosters: heads, EndedAccesses: []*apiv1.EndedAccess{
		{Studio: "a", KeyFingerprints: [][]byte{f.laptop.KeyFingerprint}, RosterAuditEventCount: heads[0].AuditEventCount},
	}}
	f.requireApplied(newRollbackTick(state.BuildLostHistory(request, f.readRoster())))
	f.reloadMachine()
}

func TestRecoveryRepeatsTheRemovalOfTheFirstHome(t *testing.T) {
	f := newLeaseFixture(t)
	level4Survivor := maps.Clone(f.store)
	f.requireApplied(newRaiseLevel(5))
	survivor := maps.Clone(f.store)
	f.expireLease()
	f.removeFirstHome()
	afterRemoval := f.readRoster()
	addition, addedKey := f.newUpdate(f.desk, 3, apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY), bytes.Repeat([]byte{1}, 32)
	addition.GetUpdateLease().Standby = &apiv1.StudioHome{KeyFingerprint: addedKey}
	f.requireApplied(addition)
	afterAddition := f.readRoster()

	f.recoverWithLostSuccession(survivor, afterRemoval)
	require.Equal(t, [][]byte{f.desk.KeyFingerprint}, f.machine.ListKeys("a"))
	require.False(t, f.requireApplied(newInstanceClaim(5, 0)).IsFenced)

	f.recoverWithLostSuccession(survivor, afterAddition)
	require.Equal(t, [][]byte{f.desk.KeyFingerprint, addedKey}, f.machine.ListKeys("a"))
	require.True(t, f.getLease().AwaitsReports)

	f.recoverWithLostSuccession(level4Survivor, afterRemoval)
	require.Empty(t, f.machine.ListKeys("a"), "feature level 4 must apply the tick as release 2f407166 does")

	for _, endSecondKey := range []func(){
		func() { f.requireApplied(newRevocation("a")) },
		func() { f.requireApplied(f.newUpdate(f.laptop, 1, removeAction)) },
	} {
		f.loadState(survivor)
		endSecondKey()
		f.recoverWithLostSuccession(survivor, afterRemoval, f.readRoster())
		require.Empty(t, f.machine.ListKeys("a"), "another history has ended the successor's key")
	}
}

func TestSuccessionIsNoRedemptionOfAnInvitation(t *testing.T) {
	f := newLeaseFixture(t)
	joinUnixMs := f.readRoster().Histories["a"].JoinUnixMs
	f.expireLease()
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_Tick{Tick: &statepb.Tick{
		Term: f.tick.Term, MonotonicMs: f.tick.MonotonicMs + 1, UnixMs: joinUnixMs + 1,
	}}})
	f.removeFirstHome()
	history := f.readRoster().Histories["a"]
	require.Greater(t, history.JoinUnixMs, joinUnixMs)
	require.Equal(t, joinUnixMs, history.GetRedemptionUnixMs())

	f.requireApplied(newInvite("a", "second invitation"))
	f.requireApplied(newEnroll("a", "second invitation", "new key"))
	require.GreaterOrEqual(t, f.readRoster().Histories["a"].GetRedemptionUnixMs(), history.JoinUnixMs)
}

func TestReportNamesTheSynchronizedCopyFromLevel5(t *testing.T) {
	f := newLeaseFixture(t)
	f.restoreBackup(f.store)
	f.laptop.Report, f.desk.DirectoryId = &apiv1.LeaseReport{Counter: 2, IsHolder: true}, 21
	require.EqualValues(t, 20, f.requireApplied(f.newUpdate(f.laptop, 0, reportAction)).Lease.Homes[1].DirectoryId)
	f.requireApplied(newRaiseLevel(5))
	require.EqualValues(t, 21, f.requireApplied(f.newUpdate(f.laptop, 0, reportAction)).Lease.Homes[1].DirectoryId)
}

func TestRecoveryListsAHolderWhoseJoinIsLost(t *testing.T) {
	f := newDepositFixture(t)
	f.requireApplied(newInvite("invited", "invitation"))
	committed, history := f.readRoster(), new(apiv1.StudioHistory)
	for _, holder := range []string{"a", "invited", "unknown"} {
		history.HeldStyles = append(history.HeldStyles, &apiv1.HeldStyle{Holder: holder, Mix: committed.LastMixNumber + 1})
	}
	request := &apiv1.StartRecoveryRequest{StyleHolders: map[string]*apiv1.StudioHistory{"b": history}}
	f.requireApplied(newRollbackTick(state.BuildLostHistory(request, committed)))
	f.reloadMachine()
	listed := new(apiv1.ListRevokedHoldersResponse)
	require.NoError(t, f.machine.ListRevokedHolders(f.store, "b", 0, listed))
	require.Equal(t, []string{"invited", "unknown"}, listed.Holders)
	f.requireApplied(newInvite("unknown", "second invitation"))
}

func TestRemovalOfEitherHomeEndsAKeyFromLevel5(t *testing.T) {
	for _, removesFirstHome := range []bool{false, true} {
		for level, expectedCount := range map[uint32]uint64{4: 0, 5: 1} {
			f := newLeaseFixture(t)
			if level == 5 {
				f.requireApplied(newRaiseLevel(5))
			}
			remaining, instance := f.laptop, uint64(1)
			if removesFirstHome {
				remaining, instance = f.desk, 2
				f.requireApplied(f.newUpdate(f.laptop, 1, apiv1.LeaseAction_LEASE_ACTION_RELEASE))
				f.requireApplied(f.newUpdate(f.desk, 0, apiv1.LeaseAction_LEASE_ACTION_TAKE_OVER))
				f.requireApplied(f.newUpdate(f.desk, instance, apiv1.LeaseAction_LEASE_ACTION_ACQUIRE))
			}
			f.requireApplied(f.newUpdate(remaining, instance, removeAction))
			f.reloadMachine()
			listed := new(apiv1.ListRevokedHoldersResponse)
			require.NoError(t, f.machine.ListRevokedHolders(f.store, "b", 0, listed))
			require.Equal(t, expectedCount, listed.EndedKeyCount)
		}
	}
}
