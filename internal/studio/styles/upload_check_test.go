package styles

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// startWithUnwatchedFile returns the default style's sources, and a function that overwrites a file without a notification.
func (f *fixture) startWithUnwatchedFile() (sources []*apiv1.PairSource, overwriteFile func()) {
	path, target := filepath.Join(f.directory, "sketches/000003.png"), filepath.Join(f.t.TempDir(), "sketch.png")
	require.NoError(f.t, errors.Join(os.Rename(path, target), os.Symlink(target, path)))
	f.restartLibrary()
	return f.FindBase(smallModel, "").Sources, func() { require.NoError(f.t, f.overwriteSketch(target)) }
}

func TestUploadEndsAtTheFirstCheckAfterAnUnwatchedFileHasChanged(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sources, overwriteFile := f.startWithUnwatchedFile()
		// The pending scan must not delay the abort, as it would on a slow file system.
		f.state.scanTrigger = nil
		start := time.Now()
		require.ErrorIs(t, f.RunWhileValid(t.Context(), "", sources, func(ctx context.Context) error {
			overwriteFile()
			<-ctx.Done()
			return ctx.Err()
		}), context.Canceled)
		require.Equal(t, uploadCheckInterval, time.Since(start))
	})
}

func TestOnlyOtherBytesInAnUnwatchedFileAbortAnUpload(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sources, _ := f.startWithUnwatchedFile()
		path := filepath.Join(f.directory, "sketches/000003.png")
		require.NoError(t, f.RunWhileValid(t.Context(), "", sources, func(ctx context.Context) error {
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
			f.advanceToNextScan()
			return ctx.Err()
		}))
		require.NoError(t, f.CheckSourcesOnDisk(t.Context(), "", sources))
		f.state.scanTrigger = nil // The check itself must find an edit that keeps the size.
		require.ErrorIs(t, f.RunWhileValid(t.Context(), "", sources, func(ctx context.Context) error {
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[len(contents)-20] ^= 1
			require.NoError(t, os.WriteFile(path, contents, 0o600))
			time.Sleep(uploadCheckInterval + time.Millisecond)
			return ctx.Err()
		}), context.Canceled)
	})
}

func TestUploadOfUnwatchedFilesIsCheckedAgainAfterAnOutage(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sources, overwriteFile := f.startWithUnwatchedFile()
		f.setOffline(true)
		ctx, cancel := context.WithTimeout(t.Context(), 2*maxUnwatchedOutage)
		defer cancel()
		require.ErrorIs(t, f.RunWhileValid(ctx, "", sources, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}), context.Canceled)
		time.AfterFunc(maxUnwatchedOutage+uploadCheckInterval/2, func() {
			overwriteFile()
			f.setOffline(false)
		})
		require.ErrorIs(t, f.CheckSourcesOnDisk(t.Context(), "", sources), ErrInvalidSources)
	})
}

func TestUploadCheckSeesAReplacedLinkOutsideTheDataSet(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writePairs("other", pairCount)
		linkPath, outside := filepath.Join(t.TempDir(), "current"), t.TempDir()
		require.NoError(t, errors.Join(os.Rename(filepath.Join(f.directory, "sketches"), filepath.Join(outside, "first")),
			os.Symlink(filepath.Join(outside, "first"), linkPath), os.Symlink(linkPath, filepath.Join(f.directory, "sketches"))))
		require.NoError(t, os.Chtimes(filepath.Join(outside, "first"), time.Time{}, time.Unix(1, 0)))
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		f.nextDirectoryCheckTime = time.Now().Add(time.Hour)
		require.NoError(t, errors.Join(os.Remove(linkPath), os.Symlink(filepath.Join(f.directory, "other/sketches"), linkPath)))
		require.ErrorIs(t, f.CheckSourcesOnDisk(t.Context(), "", sources), ErrInvalidSources)
	})
}

func TestUploadCheckSeesANewDefinitionAtOnce(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		f.nextDirectoryCheckTime = time.Now().Add(time.Hour)
		f.writeDefinition("client.txt", "000003.png")
		require.ErrorIs(t, f.CheckSourcesOnDisk(t.Context(), "", sources), ErrInvalidSources)
	})
}
