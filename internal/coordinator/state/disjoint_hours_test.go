package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoundsCommitWithMembersNeverOnlineTogether(t *testing.T) {
	for level, expectedVersion := range map[uint32]uint32{3: 0, 4: 3} {
		f := newFixture(t, 9, 1)
		f.requireApplied(newRaiseLevel(level))
		f.disconnectStudios("b")
		mix := f.createMix("a", "b")
		for window := range 4 {
			studio := studioIDs[window%2]
			f.connectStudio(studio, 0)
			for f.getStatus(mix).Members[window%2].Role == expected {
				f.uploadDeltas(mix, studio)
			}
			f.disconnectStudios(studio)
			f.advanceTime(2 * roundTimeout)
		}
		require.Equal(t, expectedVersion, f.getStatus(mix).Version)
		for _, receipt := range f.getReceipts(mix) {
			require.Len(t, receipt.Contributions, 2)
		}
	}
}
