package state_test

import (
	"bytes"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	acquireAction  = apiv1.LeaseAction_LEASE_ACTION_ACQUIRE
	takeOverAction = apiv1.LeaseAction_LEASE_ACTION_TAKE_OVER
	promoteAction  = apiv1.LeaseAction_LEASE_ACTION_PROMOTE
	reportAction   = apiv1.LeaseAction_LEASE_ACTION_REPORT
	releaseAction  = apiv1.LeaseAction_LEASE_ACTION_RELEASE
	removeAction   = apiv1.LeaseAction_LEASE_ACTION_REMOVE_STANDBY
	repeatAction   = apiv1.LeaseAction_LEASE_ACTION_REPEAT_HOMES
	leaseInvalid   = apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST
	leaseForbidden = apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED
	instanceFenced = apiv1.RefusalCode_REFUSAL_CODE_INSTANCE_FENCED
)

// leaseFixture has studio "a" with process 1 as its agent on laptop, and a synchronized standby on desk.
type leaseFixture struct {
	*fixture
	laptop, desk *apiv1.StudioHome
}

func newLeaseFixture(t *testing.T) leaseFixture {
	f := leaseFixture{fixture: newLevel4Fixture(t, 2, 1), desk: &apiv1.StudioHome{KeyFingerprint: []byte("desk key"), DirectoryId: 20}}
	f.laptop = &apiv1.StudioHome{KeyFingerprint: f.machine.GetStudio("a").KeyFingerprint, DirectoryId: 10}
	f.requireApplied(newInstanceClaim(1, 0))
	f.requireApplied(f.newUpdate(f.laptop, 1, apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY))
	f.requireApplied(f.newUpdate(f.laptop, 1, apiv1.LeaseAction_LEASE_ACTION_SET_SYNCHRONIZED))
	return f
}

func (f leaseFixture) getLease() *apiv1.AgentLease {
	lease, err := f.machine.GetLease("a")
	require.NoError(f.t, err)
	return lease
}

func (f leaseFixture) newUpdate(caller *apiv1.StudioHome, instance uint64, action apiv1.LeaseAction, predecessors ...uint64) *statepb.Command {
	return &statepb.Command{
		Studio: "a", KeyPrefix: state.GetKeyPrefix(caller.KeyFingerprint),
		Operation: &statepb.Command_UpdateLease{UpdateLease: &apiv1.UpdateLeaseRequest{
			Generation: f.getLease().Generation, Counter: f.getLease().Counter, Caller: caller, Instance: instance, Action: action,
			Predecessors: predecessors, Standby: f.desk,
		}},
	}
}

func (f leaseFixture) expireLease() {
	f.disconnectStudios("a")
	f.advanceTime(state.LeaseDuration)
}

func newCreateBy(instance uint64) *statepb.Command {
	command := newCreate("mix", "a", "b")
	command.Instance = instance
	return command
}

func TestStandbyTakesOverOnlyAnExpiredLease(t *testing.T) {
	f := newLeaseFixture(t)
	counter := f.getLease().Counter
	f.advanceTime(time.Minute)
	require.Equal(t, counter, f.getLease().Counter, "heartbeats are no updates")
	f.requireRefused(f.newUpdate(f.desk, 0, takeOverAction), leaseForbidden)
	f.requireRefused(f.newUpdate(f.desk, 0, promoteAction), leaseForbidden)

	f.expireLease()
	require.True(t, f.requireApplied(newInstanceClaim(5, 1, 1)).IsFenced, "a claim does not replace an update of the lease")
	f.requireRefused(f.newUpdate(&apiv1.StudioHome{KeyFingerprint: f.desk.KeyFingerprint, DirectoryId: 21}, 0, takeOverAction), leaseForbidden)
	f.requireRefused(f.newUpdate(&apiv1.StudioHome{KeyFingerprint: f.laptop.KeyFingerprint, DirectoryId: 11}, 5, acquireAction), leaseForbidden)
	delayed := f.newUpdate(f.laptop, 5, acquireAction, 1)
	f.requireApplied(f.newUpdate(f.desk, 0, takeOverAction))
	f.reloadMachine()
	f.requireRefused(delayed, apiv1.RefusalCode_REFUSAL_CODE_CONFLICT)
	f.requireRefused(f.newUpdate(f.laptop, 5, acquireAction, 1), leaseForbidden)
	f.requireRefused(f.newUpdate(f.laptop, 0, takeOverAction), leaseForbidden)
	f.requireRefused(newCreateBy(1), instanceFenced)

	f.requireApplied(f.newUpdate(f.desk, 3, acquireAction))
	f.requireRefused(newCreateBy(1), instanceFenced)
	f.requireApplied(newCreateBy(3))
}

func TestSuccessorAndReleaseNeedNoExpiry(t *testing.T) {
	f := newLeaseFixture(t)
	f.requireRefused(f.newUpdate(f.laptop, 3, acquireAction), leaseForbidden)
	f.requireApplied(f.newUpdate(f.laptop, 3, acquireAction, 1))
	f.requireRefused(f.newUpdate(f.laptop, 1, releaseAction), leaseForbidden)
	f.requireApplied(f.newUpdate(f.laptop, 3, releaseAction))
	f.requireApplied(f.newUpdate(f.desk, 0, takeOverAction))
}

func TestOnlyARestrictionNeedsNoLease(t *testing.T) {
	f := newLeaseFixture(t)
	f.commitDecisions("a", &commitRequest{Ids: []uint64{1}})
	f.requireRefused(f.newCommit("a", &commitRequest{Ids: []uint64{2}, IsWidening: true}), instanceFenced)
	f.requireRefused(newCreateBy(0), instanceFenced)
}

func TestStandbyOutOfSyncNeedsAPromotion(t *testing.T) {
	f := newLeaseFixture(t)
	update := f.newUpdate(f.laptop, 1, apiv1.LeaseAction_LEASE_ACTION_SET_SYNCHRONIZED)
	update.GetUpdateLease().Standby = nil
	f.requireApplied(update)
	f.expireLease()
	f.requireRefused(f.newUpdate(f.desk, 0, takeOverAction), leaseForbidden)
	f.requireApplied(f.newUpdate(f.desk, 0, promoteAction))
	f.requireApplied(f.newUpdate(f.desk, 3, acquireAction))

	f.requireApplied(f.newUpdate(f.desk, 3, removeAction))
	require.Equal(t, [][]byte{f.desk.KeyFingerprint}, f.machine.ListKeys("a"), "the lost laptop's key has ended")
	f.requireApplied(newCreateBy(3))
}

func TestNewGenerationWaitsForBothHomes(t *testing.T) {
	for name, interrupt := range map[string]func(f leaseFixture){
		"restore":                      func(f leaseFixture) { f.restoreBackup(f.store) },
		"restore from before the join": func(f leaseFixture) { f.restoreBackup(newLevel4Fixture(t, 2, 1).store) },
		"lossy recovery":               func(f leaseFixture) { f.requireApplied(newRollbackTick(&statepb.LostHistory{})) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLeaseFixture(t)
			interrupt(f)
			f.requireRefused(newCreateBy(1), instanceFenced)
			// The lost history has a takeover, of which the laptop knows nothing.
			f.laptop.Report, f.desk.Report = &apiv1.LeaseReport{Counter: 2, IsHolder: true}, &apiv1.LeaseReport{Counter: 9, IsHolder: true}
			f.requireApplied(f.newUpdate(f.laptop, 0, reportAction))
			f.requireRefused(f.newUpdate(f.laptop, 5, acquireAction, 1), leaseForbidden)
			f.requireRefused(f.newUpdate(f.desk, 0, takeOverAction), leaseForbidden)
			f.requireApplied(f.newUpdate(f.desk, 0, reportAction))
			f.requireRefused(f.newUpdate(f.laptop, 5, acquireAction, 1), leaseForbidden)
			require.Greater(t, f.requireApplied(f.newUpdate(f.desk, 3, acquireAction)).Lease.Counter, uint64(9))
		})
	}
}

func TestLatestReportNamesTheHoldersDirectory(t *testing.T) {
	f := newLeaseFixture(t)
	f.restoreBackup(f.store)
	f.laptop.Report, f.desk.Report = &apiv1.LeaseReport{Counter: 2, IsHolder: true}, &apiv1.LeaseReport{Counter: 9, HolderDirectoryId: 11}
	f.requireApplied(f.newUpdate(f.laptop, 0, reportAction))
	f.requireApplied(f.newUpdate(f.desk, 0, reportAction))
	f.requireRefused(f.newUpdate(f.laptop, 5, acquireAction), leaseForbidden)
	f.requireApplied(f.newUpdate(&apiv1.StudioHome{KeyFingerprint: f.laptop.KeyFingerprint, DirectoryId: 11}, 5, acquireAction))
}

func TestStandbyKeyEndsWithTheStudiosKey(t *testing.T) {
	for name, commands := range map[string][]*statepb.Command{
		"revocation": {{Studio: "a", Operation: &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}}}},
		"removal":    {newRemove("a")},
		"new join":   {newInvite("a", "second invitation"), newEnroll("a", "second invitation", "new key")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLeaseFixture(t)
			backup := maps.Clone(f.store)
			for _, command := range commands {
				f.requireApplied(command)
			}
			require.NotContains(t, f.machine.ListKeys("a"), f.desk.KeyFingerprint)
			f.restoreBackup(backup)
			require.NotContains(t, f.machine.ListKeys("a"), f.desk.KeyFingerprint)
		})
	}
}

func TestRestoreKeepsAStandbyRemoved(t *testing.T) {
	f := newLeaseFixture(t)
	backup := maps.Clone(f.store)
	f.requireApplied(f.newUpdate(f.laptop, 1, removeAction))
	f.restoreBackup(backup)
	require.Equal(t, [][]byte{f.laptop.KeyFingerprint}, f.machine.ListKeys("a"))
	require.False(t, f.requireApplied(newInstanceClaim(5, 0)).IsFenced)
}

func TestRecoveryRepeatsALostChangeOfStandby(t *testing.T) {
	recoverState := func(f leaseFixture, survivor kv.Memory) [][]byte {
		request := &apiv1.StartRecoveryRequest{StandbyRosters: []*apiv1.Roster{f.readRoster()}}
		f.store = survivor
		f.reloadMachine()
		f.requireApplied(newRollbackTick(state.BuildLostHistory(request, f.readRoster())))
		return f.machine.ListKeys("a")
	}
	f := newLeaseFixture(t)
	require.Len(t, recoverState(f, newLevel4Fixture(t, 2, 1).store), 2)
	require.True(t, f.getLease().AwaitsReports)

	f = newLeaseFixture(t)
	survivor := maps.Clone(f.store)
	f.requireApplied(f.newUpdate(f.laptop, 1, removeAction))
	require.Len(t, recoverState(f, survivor), 1)
}

func TestHomeRepeatsALostChangeOnlyWithoutAHolder(t *testing.T) {
	f := newLeaseFixture(t)
	repeatHomes := func(caller, other *apiv1.StudioHome) *statepb.Command {
		command := f.newUpdate(caller, 0, repeatAction)
		command.GetUpdateLease().Standby = other
		return command
	}
	f.restoreBackup(f.store)
	f.requireRefused(repeatHomes(f.desk, nil), leaseInvalid)
	f.requireApplied(newRaiseLevel(5))
	f.requireApplied(repeatHomes(f.desk, nil))
	require.Equal(t, [][]byte{f.desk.KeyFingerprint}, f.machine.ListKeys("a"))
	require.False(t, f.requireApplied(newInstanceClaim(5, 0)).IsFenced)

	added := &apiv1.StudioHome{KeyFingerprint: bytes.Repeat([]byte{1}, 32)}
	require.True(t, f.requireApplied(repeatHomes(f.desk, added)).Lease.AwaitsReports)
	require.Equal(t, [][]byte{f.desk.KeyFingerprint, added.KeyFingerprint}, f.machine.ListKeys("a"))
	f.requireRefused(newCreateBy(5), instanceFenced)
	require.True(t, f.requireApplied(f.newUpdate(added, 0, promoteAction)).Lease.LacksReports)
	f.requireApplied(f.newUpdate(added, 7, acquireAction))
	f.requireApplied(f.newUpdate(added, 7, apiv1.LeaseAction_LEASE_ACTION_SET_SYNCHRONIZED))
	f.requireRefused(repeatHomes(f.desk, nil), leaseForbidden)
}

func TestLeaseRefusesAMalformedKeyAndAWrappingCounter(t *testing.T) {
	f := newLeaseFixture(t)
	f.requireApplied(newRaiseLevel(5))
	f.laptop.Report = &apiv1.LeaseReport{Counter: math.MaxUint64}
	f.expireLease()
	f.requireRefused(f.newUpdate(f.laptop, 0, promoteAction), leaseInvalid)

	f.laptop.Report = nil
	f.requireApplied(f.newUpdate(f.laptop, 1, removeAction))
	enrolledKey := bytes.Repeat([]byte{1}, 32)
	f.requireApplied(newInvite("b", "second invitation"))
	f.requireApplied(newEnroll("b", "second invitation", string(enrolledKey)))
	for _, f.desk.KeyFingerprint = range [][]byte{{1}, make([]byte, 3000), enrolledKey} {
		f.requireRefused(f.newUpdate(f.laptop, 1, apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY), leaseInvalid)
	}
}

func TestVetoNeedsNoLeaseFromLevel5(t *testing.T) {
	f := newLeaseFixture(t)
	f.requireApplied(newCreate("mix", "b", "a"))
	f.requireRefused(newDrop("a", 1, "a"), instanceFenced)
	f.requireApplied(newRaiseLevel(5))
	f.requireRefused(newDrop("a", 1, "b"), instanceFenced)
	f.requireRefused(newDrop("a", 1, "a", "b"), instanceFenced)
	require.False(t, f.requireApplied(newDrop("a", 1, "a")).Mix.Status.Members[1].IsActive())
}
