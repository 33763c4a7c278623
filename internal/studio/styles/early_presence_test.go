package styles

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewFilesDelayNoDeletionAndEndNoUnchangedDeposit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		changeFiles func(f *fixture)
		isInvalid   bool
	}{
		"deleted": {func(f *fixture) { require.NoError(f.t, os.Remove(filepath.Join(f.directory, "photos/000000.png"))) }, true},
		"edited": {func(f *fixture) {
			require.NoError(f.t, f.overwriteSketch(filepath.Join(f.directory, "sketches/000001.png")))
		}, true},
		"touched": {func(f *fixture) {
			require.NoError(f.t, os.Chtimes(filepath.Join(f.directory, "photos/000000.png"), time.Time{}, time.Unix(1, 0)))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				// The timer is checked before each read, so it observes the view while the files are hashed.
				var isObserved, wasInvalid atomic.Bool
				f.newHashTimer = func() func() bool {
					return func() bool {
						if isObserved.Load() && f.state.getView().getPairStatus("") == pairsMissing {
							wasInvalid.Store(true)
						}
						return false
					}
				}
				f.restartLibrary()
				f.setPaused(true)
				test.changeFiles(f)
				for _, side := range []string{"photos", "sketches"} {
					require.NoError(t, os.WriteFile(filepath.Join(f.directory, side, "new.png"), make([]byte, 1000), 0o600))
				}
				isObserved.Store(true)
				f.advanceToNextScan()
				require.Equal(t, test.isInvalid, wasInvalid.Load())
			})
		})
	}
}

func TestUnwatchedEditIsSeenWithinTheMaximumScanInterval(t *testing.T) {
	config := Config{MaxScanInterval: 30 * time.Second}
	for _, duration := range []time.Duration{time.Millisecond, 250 * time.Millisecond, 9 * time.Second} {
		interval := config.limitUnwatchedInterval(config.computeScanInterval(duration), duration)
		require.LessOrEqual(t, interval+2*duration+maxHashDuration, config.MaxScanInterval)
	}
}
