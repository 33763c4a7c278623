package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestWitnessesFollowTheStudiosInTwoSteps(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(4))
	getKey := func(studio string) string {
		return state.FormatWitnessKey(f.machine.GetStudio(studio).GetKeyFingerprint())
	}
	recordPin := func(studio string, epoch uint64) {
		pinned := &statepb.PinnedGeneration{Epoch: epoch, Key: getKey(studio)}
		f.requireApplied(&statepb.Command{Studio: studio, Operation: &statepb.Command_RecordPin{RecordPin: pinned}})
	}
	takeStep := func(step uint64) *apiv1.PinReport {
		f.requireApplied(&statepb.Command{Operation: &statepb.Command_AdvanceWitnesses{AdvanceWitnesses: step}})
		f.reloadMachine()
		return f.machine.ReportPins(&statepb.PinnedGeneration{Epoch: 7})
	}
	require.Zero(t, f.machine.FindWitnessStep())
	recordPin("a", 0)
	recordPin("b", 7)
	require.Zero(t, takeStep(1).WitnessCount, "another member may have no witness")
	require.Zero(t, takeStep(1).WitnessCount, "a repeated step")
	report := takeStep(f.machine.FindWitnessStep())
	require.Equal(t, []string{"a"}, report.UnpinnedStudios)
	require.False(t, report.IsPinned)
	require.Zero(t, f.machine.FindWitnessStep())

	f.requireApplied(&statepb.Command{Studio: "a", Operation: &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}}})
	require.False(t, takeStep(3).IsPinned, "the older set has the revoked studio")
	require.True(t, takeStep(4).IsPinned)
	require.Equal(t, map[string]string{"b": getKey("b")}, f.machine.GetWitnesses().Sets[0])
}
