package styles

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestKnownBugUsesMissAPairWhoseFilesAreBothEditedAndMovedBetweenTwoImports(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		revision := f.editAndMovePairs("photos", "sketches")
		var violation error
		if !slices.Contains(f.listRevisions("renamed")[""], revision) {
			violation = fmt.Errorf("revision %d is not listed for the present path", revision)
		}
		knownbug.ExpectFailure(t, "edited-and-moved", violation)
	})
}
