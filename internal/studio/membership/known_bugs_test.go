package membership

import (
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestKnownBugNewHomeHasAnotherDigestOfAStyleAboveItsSample(t *testing.T) {
	earlier := newStudio("sampled", "displaced")
	earlier.runScan()
	computeNewDigest := func(decodedPaths ...string) [32]byte {
		home := newStudio()
		home.files, home.isPaused = maps.Clone(earlier.files), true
		for _, path := range decodedPaths {
			home.isDecoded[home.files[path]] = true
		}
		home.runScan()
		return home.state.ComputeDigest("")
	}
	require.Equal(t, earlier.state.ComputeDigest(""), computeNewDigest("sampled", "displaced"))
	var violation error
	if computeNewDigest("sampled") != earlier.state.ComputeDigest("") {
		violation = errors.New("two homes with the same files have different digests")
	}
	knownbug.ExpectFailure(t, "R35", violation)
}
