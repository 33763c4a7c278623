package styles

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestKnownBugRemovedStyleReturnsNoPairBesideAnUnmatchedLine(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "flats", "flats")
		f.writeDirectory(".", "coats", "coats")
		f.writeDefinition("flats.txt", "flats")
		f.writeDefinition("coats.txt", "coats")
		f.restartLibrary()
		f.writeDefinition("coats.txt", "coats", "absent")
		require.NoError(t, f.RemoveStyle(t.Context(), "flats"))
		f.advanceToNextScan()
		var violation error
		if count := f.ListStyles()[0].PairCount; count != pairCount+smallPairCount {
			violation = fmt.Errorf("the default style has %d pairs, expected %d", count, pairCount+smallPairCount)
		}
		knownbug.ExpectFailure(t, "removed-beside-unmatched", violation)
		f.writeDefinition("coats.txt", "coats")
		f.advanceToNextScan()
		require.Equal(t, pairCount+smallPairCount, f.ListStyles()[0].PairCount)
	})
}
