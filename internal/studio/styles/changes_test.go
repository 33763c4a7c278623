package styles

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

func TestRenamedPrivateDirectoryStaysOutOfTheEnclosingStyle(t *testing.T) {
	t.Parallel()
	for _, enclosingStyle := range []string{pairfiles.DefaultStyle, "archive"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("incoming", pairCount+1)
			for _, side := range []string{"photos", "sketches"} {
				f.renameFile(side, "archive")
				require.NoError(t, os.Mkdir(filepath.Join(f.directory, side), 0o700))
				f.renameFile("archive", side+"/archive")
				f.renameFile("incoming/"+side, side+"/archive/client")
			}
			f.defineStyle("client", "archive/client")
			if enclosingStyle != pairfiles.DefaultStyle {
				f.defineStyle(enclosingStyle, "archive")
			}
			f.restartLibrary()
			revision := f.GetRevision(enclosingStyle)
			for _, side := range []string{"photos", "sketches"} {
				f.renameFile(side+"/archive/client", side+"/archive/client-2026")
			}
			for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
				observeChange()
				require.Equal(t, revision, f.GetRevision(enclosingStyle))
				page, err := f.ReadPage(t.Context(), PageRequest{Style: enclosingStyle, Size: 16, ChannelCount: 1, Count: 1})
				require.NoError(t, err)
				require.Equal(t, pairCount, page.TotalCount)
			}

			require.NoError(t, f.RemoveStyle(t.Context(), "owner", "client"))
			f.advanceToNextScan()
			require.Equal(t, revision, f.GetRevision(enclosingStyle))
			require.NoError(t, f.ReleasePairs(t.Context(), "owner", []string{"archive/client-2026"}))
			f.advanceToNextScan()
			page, err := f.ReadPage(t.Context(), PageRequest{Style: enclosingStyle, Size: 16, ChannelCount: 1, Count: 1})
			require.NoError(t, err)
			require.Equal(t, 2*pairCount+1, page.TotalCount)
		})
	}
}

func TestUploadCheckSeesADeletionBeforeThePeriodicScan(t *testing.T) {
	t.Parallel()
	for _, deletedPath := range []string{"styles/anna/photos/000003.png", "styles/anna", "sketches/000003.png"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("styles/anna", pairCount)
			f.restartLibrary()
			sources := f.FindBase(smallModel, "anna").Sources
			require.NoError(t, f.CheckSourcesOnDisk(t.Context(), "anna", sources))
			require.NoError(t, os.RemoveAll(filepath.Join(f.directory, deletedPath)))
			require.ErrorIs(t, f.CheckSourcesOnDisk(t.Context(), "anna", sources), ErrInvalidSources, deletedPath)
		})
	}
}

func (f *fixture) countPairs(styleName string) int {
	page, err := f.ReadPage(f.t.Context(), PageRequest{Style: styleName, Size: 16, ChannelCount: 1, Count: 1})
	require.NoError(f.t, err)
	return page.TotalCount
}

// defineClientStyle starts the library with the private style "client", which is a subdirectory of the default style.
func (f *fixture) defineClientStyle() {
	f.writePairs("incoming", pairCount+1)
	for _, side := range []string{"photos", "sketches"} {
		f.renameFile("incoming/"+side, side+"/client")
	}
	f.defineStyle("client", "client")
	f.restartLibrary()
}

func TestDeletedDefinitionStaysInForceUntilTheStyleIsRemoved(t *testing.T) {
	t.Parallel()
	for _, deletedPath := range []string{"styles/client.txt", "styles"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.defineClientStyle()
			require.NoError(t, os.RemoveAll(filepath.Join(f.directory, deletedPath)))
			for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
				observeChange()
				require.Equal(t, pairCount, f.countPairs(pairfiles.DefaultStyle))
				require.Equal(t, pairCount+1, f.countPairs("client"))
				require.Contains(t, f.ListStyles()[0].FileProblems[0].Reason, "studio style remove client")
			}
			require.NoError(t, f.RemoveStyle(t.Context(), "owner", "client"))
			f.restartLibrary()
			require.Equal(t, 2*pairCount+1, f.countPairs(pairfiles.DefaultStyle))
		})
	}
}

func TestDefinitionEndsWhenAnotherHasAllItsLines(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.defineClientStyle()
		f.renameFile("styles/client.txt", "styles/renamed.txt")
		f.advanceToNextScan()
		require.Len(t, f.ListStyles(), 2)
		require.Equal(t, pairCount+1, f.countPairs("renamed"))

		require.NoError(t, f.DefineStyle(t.Context(), "owner", "split", []string{"client"}))
		require.Len(t, f.ListStyles(), 2)
		require.Equal(t, pairCount+1, f.countPairs("split"))
	})
}

func TestUploadIsAbortedWhenItsPairsChange(t *testing.T) {
	t.Parallel()
	for name, changeFile := range map[string]func(f *fixture, path string) error{
		"deleted":     func(_ *fixture, path string) error { return os.Remove(path) },
		"overwritten": (*fixture).overwriteSketch,
	} {
		for _, isQueued := range []bool{true, false} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.restartLibrary()
				sources, path := f.FindBase(smallModel, "").Sources, filepath.Join(f.directory, "sketches/000003.png")
				require.NoError(t, f.RunWhileValid(t.Context(), "", sources, context.Context.Err))
				if isQueued {
					require.NoError(t, changeFile(f, path))
				}
				start := time.Now()
				err := f.RunWhileValid(t.Context(), "", sources, func(ctx context.Context) error {
					require.False(t, isQueued, "the upload started after a file was %s", name)
					require.NoError(t, changeFile(f, path))
					<-ctx.Done()
					return ctx.Err()
				})
				require.ErrorIs(t, err, context.Canceled)
				require.LessOrEqual(t, time.Since(start), uploadCheckInterval, name)
				require.ErrorIs(t, f.CheckSources(t.Context(), "", sources), ErrInvalidSources, name)
			})
		}
	}
}

func TestOneTimeTrainingIsAwaitedWhileAMixNeedsItAsAParent(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/anna", pairCount)
		defer f.blockPretraining()()
		f.restartLibrary()
		isAwaited := f.state.getView().styles[""].preparations[f.ListStyles()[0].DefaultModel].isAwaited.Load
		require.False(t, isAwaited())
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = f.WaitForBase(ctx, f.ListStyles()[0].DefaultModel, "anna") }()
		synctest.Wait()
		require.True(t, isAwaited())
		cancel()
		synctest.Wait()
		require.False(t, isAwaited())
	})
}

func TestRemovedLineStaysPrivateUntilItsStyleIsRemoved(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.defineClientStyle()
		f.writeDefinition("client.txt", "client/000000.png")
		for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
			observeChange()
			require.Equal(t, pairCount, f.countPairs(pairfiles.DefaultStyle))
			require.Equal(t, pairCount, f.countPairs("unlisted-1"))
			require.Contains(t, f.ListStyles()[0].FileProblems[0].Reason, "studio style remove unlisted-1")
		}
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "unlisted-1"))
		f.restartLibrary()
		require.Equal(t, 2*pairCount, f.countPairs(pairfiles.DefaultStyle))
	})
}

func TestCorrectedOrWidenedLineLeavesNoStyle(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.defineClientStyle()
		for _, side := range []string{"photos", "sketches"} {
			require.NoError(t, os.Mkdir(filepath.Join(f.directory, side, "clients"), 0o700))
			f.renameFile(side+"/client", side+"/clients/first")
		}
		for _, line := range []string{"clients/first", "clients"} {
			f.writeDefinition("client.txt", line)
			f.advanceToNextScan()
			require.Len(t, f.ListStyles(), 2)
		}
	})
}

func TestOverwrittenFileIsSeenBeforeTheNextCheckIsDue(t *testing.T) {
	t.Parallel()
	for _, isLink := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			path := filepath.Join(f.directory, "sketches/000003.png")
			if isLink { // No notification reports a change of the link's target.
				target := filepath.Join(t.TempDir(), "sketch.png")
				require.NoError(t, errors.Join(os.Rename(path, target), os.Symlink(target, path)))
			}
			f.restartLibrary()
			sources := f.FindBase(smallModel, "").Sources
			f.nextDirectoryCheckTime = time.Now().Add(time.Hour)
			require.NoError(t, f.overwriteSketch(path))
			require.ErrorIs(t, f.CheckSourcesOnDisk(t.Context(), "", sources), ErrInvalidSources)
		})
	}
}

// defineStyle is `studio style add` without the library.
func (f *fixture) defineStyle(name string, paths ...string) {
	listing, err := pairfiles.Scan(f.t.Context(), f.directory)
	require.NoError(f.t, err)
	_, err = listing.DefineStyle(f.directory, name, paths, func(string) bool { return true })
	require.NoError(f.t, err)
}
