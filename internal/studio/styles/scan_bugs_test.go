package styles

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestKnownBugTouchedUnwatchedFileAbortsAnUpload(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sources, _ := f.startWithUnwatchedFile()
		violation := f.RunWhileValid(t.Context(), "", sources, func(ctx context.Context) error {
			require.NoError(t, os.Chtimes(filepath.Join(f.directory, "sketches/000003.png"), time.Time{}, time.Unix(1, 0)))
			f.advanceToNextScan()
			return ctx.Err()
		})
		require.NoError(t, f.CheckSourcesOnDisk(t.Context(), "", sources), "the content is unchanged")
		knownbug.ExpectFailure(t, "touched-file", violation)
	})
}
