package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestTickOfARecoveryRaisesTheLevelAndRollsBack(t *testing.T) {
	for _, level := range []uint32{1, 2} {
		t.Run(fmt.Sprint("from level ", level), func(t *testing.T) {
			f := newFixture(t, 2, 1)
			f.requireApplied(newRaiseLevel(level))
			for range 1100 { // The raise from level 1 takes two steps.
				f.requireApplied(newCancel("a", f.createMix("a", "b")))
			}
			unfinished := f.createMix("a", "b")
			f.uploadDeltas(unfinished, "a", "b", "a")
			f.applyRollback(f.readRoster(), 70, &apiv1.EndedAccess{Studio: "c", RosterAuditEventCount: 70, KeyFingerprints: [][]byte{[]byte("key")}})
			require.EqualValues(t, 3, f.machine.GetFeatureLevel())
			globals := new(statepb.Globals)
			require.NoError(t, globals.UnmarshalVT(f.store["g"]))
			require.EqualValues(t, 3, globals.FormatVersion, "a node of an earlier release must refuse this state")
			require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(unfinished).State)
			require.Empty(t, f.machine.GetStudio("c").KeyFingerprint)
			require.Greater(t, f.readRoster().AuditEventCount, uint64(70))
			require.Greater(t, f.createMix("a", "b"), uint64(5_000_000))
		})
	}
}

func TestRecoveryFromAStateWithoutATickRollsBack(t *testing.T) {
	f := &fixture{t: t, store: kv.Memory{}}
	f.reloadMachine()
	f.applyRollback(f.readRoster(), 0)
	require.Greater(t, f.readRoster().LastMixNumber, uint64(5_000_000))
}

func TestRecoveryRepeatsTheRestrictionsOfANewerVersion1Roster(t *testing.T) {
	for _, isRosterNewer := range []bool{true, false} {
		f := newFixture(t, 2, 1)
		f.requireApplied(newRaiseLevel(2))
		committed := f.readRoster()
		f.requireApplied(newInvite("uncommitted", "invitation"))
		f.requireApplied(newEnroll("uncommitted", "invitation", "key"))
		roster := &apiv1.Roster{AuditEventCount: committed.AuditEventCount - 1, Studios: []*apiv1.Studio{
			{Id: "a", KeyFingerprint: []byte("key")}, {Id: "b"}, {Id: "c", KeyFingerprint: []byte("replacement")},
			{Id: "d", IsRemoved: true}, {Id: "uncommitted"}, {Id: "unknown", IsRemoved: true},
		}}
		if isRosterNewer {
			roster.AuditEventCount += 10
		}
		request := &apiv1.StartRecoveryRequest{Version1Rosters: []*apiv1.Roster{roster}}
		f.requireApplied(newRollbackTick(state.BuildLostHistory(request, committed)))
		require.NotEmpty(t, f.machine.GetStudio("a").KeyFingerprint)
		for _, studio := range []string{"b", "c", "d", "uncommitted"} {
			require.Equal(t, isRosterNewer, len(f.machine.GetStudio(studio).KeyFingerprint) == 0, "studio %s", studio)
			require.Equal(t, isRosterNewer && studio == "d", f.machine.GetStudio(studio).IsRemoved, "studio %s", studio)
		}
	}
}
