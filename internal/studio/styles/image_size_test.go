package styles

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

// writeLargePairs replaces the default style's pairs with ones that suit largeModel.
func (f *fixture) writeLargePairs() {
	pairs, err := pairfiles.LoadPairs(f.t.Context(), f.directory, pairfiles.DefaultStyle, 2*smallSize, 1)
	require.NoError(f.t, err)
	f.removeFiles("photos")
	f.removeFiles("sketches")
	require.NoError(f.t, dataset.WritePairs(f.directory, pairs))
}

func TestEmptyDirectoriesLeaveTheImageSizeUnchanged(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeLargePairs()
		f.restartLibrary()
		f.setPaused(true)
		f.renameFile("photos", "unmounted")
		require.NoError(t, os.Mkdir(filepath.Join(f.directory, "photos"), 0o700))
		f.advanceToNextScan()
		modelName, err := f.SelectModel(t.Context(), "")
		require.NoError(t, err)
		f.setPaused(false)
		f.advanceToNextScan()
		require.Equal(t, 2*smallSize, f.ListStyles()[0].ImageSize)
		require.Equal(t, largeModel, modelName)
		f.restartLibrary()
		require.Equal(t, 2*smallSize, f.ListStyles()[0].ImageSize)
	})
}

// outageSnapshot calls endOutage at the start of each import.
type outageSnapshot struct {
	StyleSnapshot
	endOutage func()
}

func (s outageSnapshot) Import(ctx context.Context, options pairfiles.LoadOptions) (*pairfiles.Index, error) {
	s.endOutage()
	return s.StyleSnapshot.Import(ctx, options)
}

func TestOutageDuringTheFirstMeasurementDoesNotSelectTheModel(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeLargePairs()
		f.restartLibrary()
		endOutage := sync.OnceFunc(func() { f.renameFile("unmounted", "photos") })
		source := f.state.getView().findStyle("unmeasured")
		source.snapshot = outageSnapshot{f.state.getView().getListing().FindStyle(""), endOutage}
		f.renameFile("photos", "unmounted")
		next, _, err := importer{f.state}.importRevision(t.Context(), source)
		require.NoError(t, err)
		require.Equal(t, largeModel, next.defaultModel)
	})
}
