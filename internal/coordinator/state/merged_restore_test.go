package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// restoreStudio applies a restore at Unix time 1000 ms whose merged roster holds studio, and returns the new roster.
func (f *fixture) restoreStudio(studio *apiv1.Studio, removalUnixMs int64) *apiv1.Roster {
	encoded, err := proto.Marshal(&apiv1.Roster{
		FormatVersion: 2, RestoreCount: 2, RestoreUnixMs: 1000, LastMixNumber: 110_000, Studios: []*apiv1.Studio{studio},
		Histories: map[string]*apiv1.StudioHistory{studio.Id: {RemovalUnixMs: removalUnixMs}},
	})
	require.NoError(f.t, err)
	epoch := &statepb.StartEpoch{UnixMs: 1000, RestoreCount: 2, Roster: encoded}
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: epoch}})
	roster, err := new(state.AuditIndex).GetRoster(f.machine, f.store)
	require.NoError(f.t, err)
	return roster
}

func TestRestoreKeepsTheReadmissionOfARevokedStudio(t *testing.T) {
	f := newFixture(t, 0, 1)
	f.requireApplied(newRemove("a"))
	require.False(t, f.restoreStudio(&apiv1.Studio{Id: "a", SharingRevision: 2}, 0).Studios[0].IsRemoved)
}

func TestRestoreKeepsTheTimeOfASecondRemoval(t *testing.T) {
	f := newFixture(t, 0, 1)
	f.requireApplied(newRemove("a"))
	roster := f.restoreStudio(&apiv1.Studio{Id: "a", KeyFingerprint: []byte("new"), SharingRevision: 3}, 500)
	require.EqualValues(t, 500, roster.Histories["a"].GetRemovalUnixMs())
	require.Len(t, roster.Histories["a"].GetKeyFingerprints(), 2, "a removal keeps the earlier keys")
}

func TestRepeatedRemovalSparesOnlyTheHeadsOfALaterCluster(t *testing.T) {
	for _, isBackupLater := range []bool{false, true} {
		f := newFixture(t, 0, 1)
		f.requireApplied(newRaiseLevel(2))
		completeMix := func() uint64 {
			mix := f.createMix("a", "b")
			f.uploadDeltas(mix, "a", "b")
			f.requireApplied(f.newComplete(mix))
			return mix
		}
		earlierMix := completeMix()
		if isBackupLater {
			epoch := &statepb.StartEpoch{UnixMs: 600, RestoreCount: 1}
			f.requireApplied(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: epoch}})
		}
		f.tick = &statepb.Tick{Term: 2, UnixMs: 700}
		f.requireApplied(&statepb.Command{Operation: &statepb.Command_Tick{Tick: f.tick}})
		laterMix := completeMix()
		f.restoreStudio(&apiv1.Studio{Id: "b", KeyFingerprint: []byte("new"), SharingRevision: 2}, 500)
		f.applyTick(state.TickInterval)
		require.Zero(t, f.readWeights("a", earlierMix).GetRow(1)[0])
		require.Equal(t, isBackupLater, f.readWeights("a", laterMix).GetRow(1)[0] != 0)
	}
}

func TestRepeatedRemovalAnswersOnlyTheKeyThatTheOriginalOneEnded(t *testing.T) {
	for _, operation := range []string{"restore", "recovery"} {
		t.Run(operation, func(t *testing.T) {
			lost, f := newFixture(t, 0, 1), newFixture(t, 0, 1)
			lost.requireApplied(newInvite("a", "second invitation"))
			lost.requireApplied(newEnroll("a", "second invitation", "new"))
			lost.requireApplied(newRemove("a"))
			roster := lost.readRoster()
			if history := roster.Histories["a"]; operation == "recovery" {
				f.applyRollback(f.readRoster(), roster.AuditEventCount, &apiv1.EndedAccess{
					Studio: "a", RosterAuditEventCount: roster.AuditEventCount,
					RemovalUnixMs: history.RemovalUnixMs, RemovedKeyFingerprint: history.RemovedKeyFingerprint,
				})
			} else {
				roster.RestoreCount, roster.RestoreUnixMs = 1, 1000
				encoded, err := proto.Marshal(roster)
				require.NoError(t, err)
				epoch := &statepb.StartEpoch{UnixMs: 1000, RestoreCount: 1, Roster: encoded}
				f.requireApplied(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: epoch}})
				f.reloadMachine()
			}
			require.NotNil(t, f.machine.FindRemoval("a", []byte("new")))
			require.Nil(t, f.machine.FindRemoval("a", []byte("key")))
		})
	}
}

func TestRecoveryRepeatsTheRemovalOfAStudioWhoseFirstJoinIsLost(t *testing.T) {
	f := newFixture(t, 0, 1)
	f.applyRollback(f.readRoster(), 100,
		&apiv1.EndedAccess{Studio: "removed", RosterAuditEventCount: 100, RemovalUnixMs: 500, RemovedKeyFingerprint: []byte("new")},
		&apiv1.EndedAccess{Studio: "readmitted", RosterAuditEventCount: 100, RemovalUnixMs: 500})
	require.NotNil(t, f.machine.FindRemoval("removed", []byte("new")))
	for _, member := range f.readRoster().Studios {
		require.Equal(t, member.Id == "removed", member.IsRemoved)
		require.Error(t, member.CheckUnused())
	}
}

func TestEachRestoreWithoutARecordedTimeIsReportedToTheStudios(t *testing.T) {
	f := newFixture(t, 0, 1)
	previous, err := state.ReadRestoreUnixMs(f.store)
	require.NoError(t, err)
	require.Zero(t, previous)
	for _, restoreCount := range []uint32{1, 2} {
		epoch := &statepb.StartEpoch{UnixMs: 1000 * int64(restoreCount), RestoreCount: restoreCount}
		f.requireApplied(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: epoch}})
		f.reloadMachine()
		reported, err := state.ReadRestoreUnixMs(f.store)
		require.NoError(t, err)
		require.Greater(t, reported, previous)
		previous = reported
	}
}
