package blend

import (
	"testing"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestKnownBugHalfOfANarrowCrossHatchKeepsItsLines(t *testing.T) {
	knownbug.ExpectFailure(t, "blended-cross-hatch", checkCrossHatchLines(8, 20))
}
