package styles

import (
	"errors"
	"testing"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// Each Btrfs subvolume has a device number of its own, and its deletion needs no unmount.
func TestKnownBugDeletedSubvolumeKeepsItsDeposit(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.mountDirectory(".")
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		f.removeFiles(".")
		var violation error
		if !f.isDepositEnded(sources) {
			violation = errors.New("the deposit of a deleted subvolume still serves")
		}
		knownbug.ExpectFailure(t, "deleted-subvolume", violation)
	})
}
