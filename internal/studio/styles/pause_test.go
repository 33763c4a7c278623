package styles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPausedLibraryDescribesItsStylesAsBeforeARestartOrARename(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		describeStyle := func() []any {
			samples, err := f.ReadSamplePairs(t.Context(), "", 0, 6)
			require.NoError(t, err)
			require.Equal(t, 6, samples.GetCount())
			status := f.ListStyles()[0]
			return []any{f.GetLatestRevision(""), status.ImageSize, status.DefaultModel, status.PairCount, samples}
		}
		f.restartLibrary()
		expected := describeStyle()
		f.setPaused(true)
		f.renameFile("photos/000000.png", "photos/000000.PNG")
		for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
			observeChange()
			require.Zero(t, f.GetRevision(""))
			require.Equal(t, expected, describeStyle())
		}
		require.False(t, f.IsRestarting())
		unscanned, err := Open(*f.state.config)
		require.NoError(t, err)
		defer unscanned.Close()
		require.True(t, unscanned.IsRestarting())
	})
}
