package styles

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLastKnownRevisionOutlastsAnUnmountedDataSet(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		expected := f.GetRevision("")
		require.NoError(t, os.Rename(f.directory, f.directory+".unmounted"))
		for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
			observeChange()
			require.NotEmpty(t, f.GetScanProblem())
			require.Equal(t, expected, f.GetLastKnownRevision(""))
			require.Zero(t, f.GetLastKnownRevision("unknown"))
		}
	})
}
