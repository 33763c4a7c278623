package styles

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

func TestOnlyAChangeOfTheRevisionIsReportedBeforeItsImport(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		changePairs func(*fixture)
		isChanged   bool
	}{
		"edit": {func(f *fixture) {
			require.NoError(f.t, f.overwriteSketch(filepath.Join(f.directory, "sketches/000003.png")))
		}, true},
		"addition": {func(f *fixture) {
			f.writeDirectory(".", "new", "added")
			f.advanceToNextScan()
		}, true},
		"release": {func(f *fixture) {
			f.setPaused(false)
			require.NoError(f.t, f.SetHoldsAdditions(f.t.Context(), "owner", true))
			f.writeDirectory(".", "new", "added")
			f.advanceToNextScan()
			f.advanceToNextScan()
			f.setPaused(true)
			require.False(f.t, f.HasUnimportedPairs(""))
			require.NoError(f.t, f.ReleasePairs(f.t.Context(), "owner", []string{"photos/new"}))
		}, true},
		"addition before a restart": {func(f *fixture) {
			f.stopLibrary()
			f.writeDirectory(".", "new", "added")
			f.restartLibrary()
		}, true},
		"rename and lost caches before a restart": {func(f *fixture) {
			f.stopLibrary()
			f.renameFile("photos/000003.png", "photos/renamed.png")
			f.renameFile("sketches/000003.png", "sketches/renamed.png")
			require.NoError(f.t, os.Remove(getFingerprintPath(f.home)))
			f.restartLibrary()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, os.Truncate(filepath.Join(f.directory, "sketches/000005.png"), 20), "every import skips this pair")
				f.restartLibrary()
				revision := f.GetLastKnownRevision("")
				f.setPaused(true)
				test.changePairs(f)
				f.advanceToNextScan()
				require.Equal(t, test.isChanged, f.HasUnimportedPairs(""))
				f.setPaused(false)
				f.advanceToNextScan()
				require.False(t, f.HasUnimportedPairs(""))
				require.Equal(t, test.isChanged, f.GetLastKnownRevision("") != revision)
			})
		})
	}
}

func TestDeletedSparePairOutdatesNoMix(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.samplePairCount = dataset.MinPairCount
		f.restartLibrary()
		f.setPaused(true)
		isRead := map[string]bool{}
		for _, entry := range f.state.getView().findRevision("").index.Entries {
			isRead[entry.Path] = true
		}
		for index := range pairCount {
			if photoPath := fmt.Sprintf("photos/%06d.png", index); !isRead[photoPath] {
				f.removeFiles(photoPath)
			}
		}
		f.advanceToNextScan()
		require.False(t, f.HasUnimportedPairs(""))
		f.setPaused(false)
		f.advanceToNextScan()
		require.Len(t, f.listTasks(), 1)
	})
}

func TestDeletionBeforeAQueuedImportIsNoProblem(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		f.setPaused(true)
		for _, photoPath := range []string{"photos/000001.png", "photos/000002.png"} {
			f.removeFiles(photoPath)
			f.advanceToNextScan()
		}
		f.setPaused(false)
		f.advanceToNextScan()
		require.NotNil(t, f.FindBase(smallModel, ""))
		require.NotContains(t, f.logOutput.String(), "background work failed")
	})
}
