package styles

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestKnownBugUsesMissAPairThatIsEditedAndMovedBetweenTwoImports(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "client", "secret")
		f.restartLibrary()
		revision := f.GetRevision("")
		f.writePairs("edit", smallPairCount)
		for index := range smallPairCount {
			f.renameFile(fmt.Sprintf("edit/sketches/%06d.png", index), fmt.Sprintf("sketches/client/secret-%d.png", index))
		}
		f.removeFiles("edit")
		f.renamePair("client", "renamed")
		f.advanceToNextScan()
		require.Contains(t, f.listRevisions("client")[""], revision)
		var violation error
		if !slices.Contains(f.listRevisions("renamed")[""], revision) {
			violation = fmt.Errorf("revision %d is not listed for the present path", revision)
		}
		knownbug.ExpectFailure(t, "edited-and-moved", violation)
	})
}
