package styles

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableDirectoryPausesItsStyleUntilFixedOrRemoved(t *testing.T) {
	t.Parallel()
	for _, side := range []string{"photos", "sketches"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writeDirectory(".", "season", "linked")
			linkPath, target := filepath.Join(f.directory, side, "season"), filepath.Join(f.directory, "server")
			require.NoError(t, errors.Join(os.Rename(linkPath, target), os.Symlink(target, linkPath)))
			f.restartLibrary()
			sources := f.FindBase(smallModel, "").Sources
			for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
				f.renameFile("server", "unmounted")
				observeChange()
				require.Contains(t, f.ListStyles()[0].Problem, side+`/season" had pairs and cannot be read`)
				require.ErrorIs(t, f.checkSources("", sources), context.DeadlineExceeded)
				f.renameFile("unmounted", "server")
				f.advanceToNextScan()
				require.Empty(t, f.ListStyles()[0].Problem)
				require.Equal(t, "base 1", f.getBaseText(smallModel, ""))
			}
			f.removeFiles("server")
			f.advanceToNextScan()
			f.removeFiles(side + "/season")
			f.advanceToNextScan()
			require.Equal(t, "base 2", f.getBaseText(smallModel, ""))
		})
	}
}

func TestUndersizedStyleHasANewRevisionAndNoStoredBase(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		revision, basePath := f.GetLatestRevision(""), f.state.config.getBasePath("", smallModel, baseExtension)
		require.FileExists(t, basePath)
		f.removeFiles("photos")
		f.writePairs(".", smallPairCount)
		f.advanceToNextScan()
		require.NotContains(t, []uint64{0, revision}, f.GetLatestRevision(""))
		require.NoFileExists(t, basePath)
	})
}

func TestAbsentDefaultStyleIsMissingUntilItReturns(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("styles/anna", pairCount)
			f.setPaused(isPaused)
			f.restartLibrary()
			for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
				f.renameFile("photos", "../photos")
				f.renameFile("sketches", "../sketches")
				observeChange()
				require.True(t, f.IsDefaultStyleMissing())
				f.renameFile("../photos", "photos")
				f.renameFile("../sketches", "sketches")
				f.advanceToNextScan()
				require.False(t, f.IsDefaultStyleMissing())
			}
		})
	}
}

func TestDefaultStyleWhosePairsHaveMovedIsNotMissing(t *testing.T) {
	t.Parallel()
	for name, prepareLibrary := range map[string]func(*fixture){
		"before the first scan": func(*fixture) {},
		"during a pause": func(f *fixture) {
			f.restartLibrary()
			f.setPaused(true)
		},
		"after deletions": func(f *fixture) {
			f.writePairs(".", 2*pairCount)
			f.restartLibrary()
			f.removeFiles("photos")
			f.writePairs(".", pairCount)
			f.advanceToNextScan()
		},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("styles/anna", pairCount)
			prepareLibrary(f)
			require.NoError(t, os.Mkdir(filepath.Join(f.directory, "styles", "house"), 0o700))
			f.renameFile("photos", "styles/house/photos")
			f.renameFile("sketches", "styles/house/sketches")
			f.restartLibrary()
			require.False(t, f.IsDefaultStyleMissing(), name)
		})
	}
}

func TestDefaultStyleThatShrankBeforeItsAbsenceIsMissing(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/anna", pairCount)
		f.restartLibrary()
		f.removeFiles("photos")
		f.writePairs(".", smallPairCount)
		f.advanceToNextScan()
		f.removeFiles("photos")
		f.removeFiles("sketches")
		for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
			observeChange()
			require.True(t, f.IsDefaultStyleMissing())
		}
	})
}
