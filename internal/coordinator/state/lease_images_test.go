package state_test

import (
	"bytes"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestStandbyWithALowerWriteSequenceIsOutOfSync(t *testing.T) {
	const addressAction = apiv1.LeaseAction_LEASE_ACTION_UNSPECIFIED
	f := newLeaseFixture(t)
	f.desk.WriteSequence = 2
	require.Zero(t, f.requireApplied(f.newUpdate(f.desk, 0, addressAction)).Lease.GetStandby().WriteSequence, "feature level 4")
	f.requireApplied(newRaiseLevel(5))
	require.True(t, f.requireApplied(f.newUpdate(f.desk, 0, addressAction)).Lease.IsSynchronized)

	copied := &apiv1.StudioHome{KeyFingerprint: f.desk.KeyFingerprint, DirectoryId: 21}
	require.True(t, f.requireApplied(f.newUpdate(copied, 0, addressAction)).Lease.IsSynchronized)
	f.expireLease()
	f.reloadMachine()
	f.desk.WriteSequence = 1
	f.requireRefused(f.newUpdate(f.desk, 0, takeOverAction), leaseForbidden)
	require.False(t, f.requireApplied(f.newUpdate(f.desk, 0, addressAction)).Lease.IsSynchronized)
	require.EqualValues(t, 2, f.getLease().GetStandby().WriteSequence)
}

func TestRosterKeepsTheKeyOfARemovedHomeRemoved(t *testing.T) {
	for _, isRecovery := range []bool{false, true} {
		f := newLeaseFixture(t)
		earlier := maps.Clone(f.store)
		f.requireApplied(f.newUpdate(f.laptop, 1, removeAction))
		f.desk.KeyFingerprint = bytes.Repeat([]byte{1}, 32)
		f.requireApplied(f.newUpdate(f.laptop, 1, apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY))
		f.requireApplied(f.newUpdate(f.laptop, 1, removeAction))
		f.requireApplied(newRaiseLevel(5))
		if roster := f.readRoster(); isRecovery {
			request := &apiv1.StartRecoveryRequest{StandbyRosters: []*apiv1.Roster{roster}, StyleHolders: roster.Histories}
			f.store = earlier
			f.reloadMachine()
			f.requireApplied(newRollbackTick(state.BuildLostHistory(request, f.readRoster())))
		} else {
			f.restoreBackup(earlier)
		}
		require.True(t, f.getLease().HasRemovedKey(f.desk.KeyFingerprint))
		require.Len(t, f.readRoster().Histories["a"].GetRemovedHomeKeys(), 2)
		f.requireRefused(f.newUpdate(f.laptop, 0, repeatAction), leaseInvalid)
	}
}

func TestTakeoverLeavesThePreviousHolderSynchronizedOnceFromLevel5(t *testing.T) {
	f := newLeaseFixture(t)
	f.expireLease()
	require.False(t, f.requireApplied(f.newUpdate(f.desk, 0, takeOverAction)).Lease.IsSynchronized)

	f = newLeaseFixture(t)
	f.requireApplied(newRaiseLevel(5))
	f.expireLease()
	require.True(t, f.requireApplied(f.newUpdate(f.desk, 0, takeOverAction)).Lease.IsSynchronized)
	require.False(t, f.requireApplied(f.newUpdate(f.laptop, 0, takeOverAction)).Lease.IsSynchronized)
}

func TestReportsOfOtherDirectoriesNameNoHolderFromLevel5(t *testing.T) {
	for _, level := range []uint32{4, 5} {
		f := newLeaseFixture(t)
		f.requireApplied(newRaiseLevel(level))
		f.restoreBackup(f.store)
		sendReport := func(home *apiv1.StudioHome, directoryID uint64) {
			report := &apiv1.LeaseReport{Counter: 9, IsHolder: home == f.laptop, HolderDirectoryId: f.laptop.DirectoryId}
			update := f.newUpdate(&apiv1.StudioHome{KeyFingerprint: home.KeyFingerprint, DirectoryId: directoryID, Report: report}, 0, reportAction)
			update.GetUpdateLease().RequiresHolderReport = true
			f.requireApplied(update)
		}
		sendReport(f.laptop, 11)
		sendReport(f.desk, f.desk.DirectoryId)
		if require.Equal(t, level == 5, f.getLease().AwaitsReports); level == 5 {
			sendReport(f.laptop, f.laptop.DirectoryId)
		}
		require.False(t, f.getLease().AwaitsReports)
		require.Equal(t, f.laptop.DirectoryId, f.getLease().GetHolder().DirectoryId)
	}
}

func TestOnlyACommandOfLevel5RestoresTheKeysOfRemovedHomes(t *testing.T) {
	f := newLeaseFixture(t)
	require.NotNil(t, state.NewRestoreCommand(new(statepb.StartEpoch), f.readRoster()).GetStartEpoch())
	earlier := maps.Clone(f.store)
	f.requireApplied(newRaiseLevel(5))
	f.requireApplied(f.newUpdate(f.laptop, 1, removeAction))
	roster := f.readRoster()
	roster.RestoreCount, roster.RestoreUnixMs = 1, 1000
	encoded, err := proto.Marshal(roster)
	require.NoError(t, err)
	epoch := &statepb.StartEpoch{UnixMs: roster.RestoreUnixMs, RestoreCount: roster.RestoreCount, Roster: encoded}
	require.Nil(t, state.NewRestoreCommand(epoch, roster).GetStartEpoch())

	f.store = earlier
	f.reloadMachine()
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: epoch}})
	require.False(t, f.machine.HasLevel5(), "a node of release 2f407166 applies this command too")
	require.Empty(t, f.getLease().RemovedHomeKeys)
}

func TestWriteSequenceCausesNoReadOfTheRoster(t *testing.T) {
	f := newLeaseFixture(t)
	f.requireApplied(newRaiseLevel(5))
	require.False(t, f.machine.IsMixTraffic(f.newUpdate(f.laptop, 1, removeAction)))
	roster := proto.CloneOf(f.readRoster())
	for _, f.desk.WriteSequence = range []uint64{2, 1} {
		update := f.newUpdate(f.desk, 0, apiv1.LeaseAction_LEASE_ACTION_UNSPECIFIED)
		require.True(t, f.machine.IsMixTraffic(update))
		results, changes, err := f.machine.Apply(f.store, []*statepb.Command{update})
		require.NoError(t, err)
		require.Nil(t, results[0].Refusal)
		require.False(t, changes.MayChangeRoster)
		require.True(t, proto.Equal(roster, f.readRoster()))
	}
}
