package compute

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstTrainingLeavesOnlyForAFasterWorker(t *testing.T) {
	t.Parallel()
	for slotCounts, expected := range map[[2]int][2]bool{
		{1, 2}: {false, false}, {2, 2}: {false, true}, {4, 2}: {true, true}, {16, 4}: {false, true}, {1, 1}: {true, true},
	} {
		actual := [2]bool{prefersWorker(slotCounts[0], slotCounts[1], true), prefersWorker(slotCounts[0], slotCounts[1], false)}
		require.Equal(t, expected, actual, "the slots of the worker and of the agent are %v", slotCounts)
	}
}
