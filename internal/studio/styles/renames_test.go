package styles

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

func TestRenameEndsNoWaitForAnUpdate(t *testing.T) {
	t.Parallel()
	for name, isScanned := range map[string]bool{"before the import": true, "during the loading of the pairs": false} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				var isTrainingPaused atomic.Bool
				resumed := make(chan struct{})
				f.isPausedKind = func(kind string) bool {
					return kind == apiv1.TaskPretrain && isTrainingPaused.Load() && lifecycle.WaitForTrigger(f.group.GetContext(), resumed) != nil
				}
				f.restartLibrary()
				previous := f.FindBase(smallModel, "")
				isTrainingPaused.Store(true)
				f.writeDirectory(".", "added", "added")
				updated := make(chan *Base, 1)
				go func() {
					_ = f.WaitForUpdate(t.Context(), smallModel, "")
					updated <- f.FindBase(smallModel, "")
				}()
				synctest.Wait()
				f.renamePair("000003.png", "renamed.png")
				if isScanned {
					f.setPaused(true)
					f.advanceToNextScan()
					require.False(t, f.IsUnusable(""))
					f.setPaused(false)
					synctest.Wait()
				} else { // Without the cached images, the training reads the former path.
					require.NoError(t, os.RemoveAll(getImageDirectory(f.home)))
				}
				close(resumed)
				base := <-updated
				require.NotNil(t, base)
				require.NotEqual(t, previous.GetRevision(), base.GetRevision())
			})
		})
	}
}

func TestRenamedAndTouchedFilesEndNoUpload(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		f.setPaused(true)
		require.ErrorIs(t, f.RunWhileValid(t.Context(), "", sources, func(ctx context.Context) error {
			f.renamePair("000003.png", "renamed.png")
			require.NoError(t, os.Chmod(filepath.Join(f.directory, "photos/000004.png"), 0o400))
			f.advanceToNextScan()
			require.NoError(t, ctx.Err())
			require.NoError(t, f.overwriteSketch(filepath.Join(f.directory, "sketches/renamed.png")))
			f.advanceToNextScan()
			return ctx.Err()
		}), context.Canceled)
	})
}
