package styles

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNewPrivateSketchesEndNoUploadInProgress(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		f.setPaused(true)
		require.NoError(t, f.RunWhileValid(t.Context(), "", sources, func(ctx context.Context) error {
			f.writePairs("styles/client", archivePairCount)
			f.advanceToNextScan()
			synctest.Wait()
			return ctx.Err()
		}))
		require.ErrorIs(t, f.RunWhileValid(t.Context(), "", sources, context.Context.Err), context.Canceled)
	})
}
