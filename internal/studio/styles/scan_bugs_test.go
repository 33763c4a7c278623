package styles

import (
	"context"
	"errors"
	"fmt"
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

func TestKnownBugStyleWithHeldPhotosWaitsForALongHashing(t *testing.T) {
	t.Parallel()
	runWithLongHashing(t, func(t *testing.T, f *fixture, startHashing func()) {
		f.writeDirectory(".", "client", "draft")
		f.writeDefinition("private.txt", "client/marked-0.png", "client/marked-1.png", "client/marked-2.png")
		f.restartLibrary()
		startHashing()
		startTime := time.Now()
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "client", []string{"client"}))
		var violation error
		if duration := time.Since(startTime); duration > 2*maxHashDuration {
			violation = fmt.Errorf("DefineStyle took %v of simulated time, and one reading takes %v", duration, maxHashDuration)
		}
		knownbug.ExpectFailure(t, "add-during-hashing", violation)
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

// A mix is marked outdated if its style has another revision or unimported pairs.
func TestKnownBugChangeIsUnreportedUntilItsImport(t *testing.T) {
	t.Parallel()
	for name, changePairs := range map[string]func(*fixture){
		"edit": func(f *fixture) {
			require.NoError(f.t, f.overwriteSketch(filepath.Join(f.directory, "sketches/000003.png")))
		},
		"addition before a restart": func(f *fixture) {
			f.stopLibrary()
			f.writeDirectory(".", "new", "added")
			f.restartLibrary()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.restartLibrary()
				revision := f.GetLastKnownRevision("")
				f.setPaused(true)
				changePairs(f)
				f.advanceToNextScan()
				var violation error
				if current := f.GetLastKnownRevision(""); (current == revision || current == 0) && !f.HasUnimportedPairs("") {
					violation = errors.New("the style reports neither another revision nor unimported pairs")
				}
				f.setPaused(false)
				f.advanceToNextScan()
				require.NotContains(t, []uint64{0, revision}, f.GetLastKnownRevision(""))
				knownbug.ExpectFailure(t, "late-outdated-mark", violation)
			})
		})
	}
}
