package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestOnlyWitnessesFromBeforeARecoveryCountAsItsPins(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(4))
	recordPin := func(studio string, pinned *statepb.PinnedGeneration) {
		f.requireApplied(&statepb.Command{Studio: studio, Operation: &statepb.Command_RecordPin{RecordPin: pinned}})
	}
	recovered := &statepb.PinnedGeneration{Epoch: 7}
	recordPin("a", &statepb.PinnedGeneration{})
	recordPin("b", recovered)
	f.reloadMachine()
	require.Equal(t, []string{"a", "b"}, f.machine.ListWitnesses())
	require.EqualValues(t, 1, f.machine.ReportPins(recovered).WitnessCount)
	require.Equal(t, []string{"a"}, f.machine.ReportPins(recovered).UnpinnedStudios)
	recordPin("a", recovered)
	require.Empty(t, f.machine.ReportPins(recovered).UnpinnedStudios)
	f.requireApplied(&statepb.Command{Studio: "a", Operation: &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}}})
	require.Equal(t, []string{"b"}, f.machine.ListWitnesses())
}
