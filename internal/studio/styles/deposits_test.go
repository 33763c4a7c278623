package styles

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowChangesSeesADeletionBeforeTheNextScan(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		require.NoError(t, os.Remove(filepath.Join(f.directory, "photos/000003.png")))
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		f.FollowChanges(ctx, func() bool { return true })
		synctest.Wait()
		_, isInvalid := f.ClassifySources("", sources)
		require.True(t, isInvalid)
	})
}
