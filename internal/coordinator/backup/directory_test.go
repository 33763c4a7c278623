package backup

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNodeWritesNothingBelowAnUnmountedDisk(t *testing.T) {
	for _, pathOnDisk := range []string{".", "backups"} {
		synctest.Test(t, func(t *testing.T) {
			source := &fakeSource{write: func(io.Writer) error { return nil }}
			first, home := newTestScheduler(t, source)
			mountPoint, disk := t.TempDir(), filepath.Join(t.TempDir(), "disk")
			first.schedule.Directory, first.schedule.MemoryPath = filepath.Join(mountPoint, pathOnDisk), filepath.Join(home, "backup-directory")
			runScheduler(t, first, testInterval/2)
			restartNode := func() string {
				scheduler := NewScheduler(first.schedule, first.credentials, source, first.logger)
				runScheduler(t, scheduler, 3*testInterval/2)
				_, warnings := scheduler.GetStatus()
				return strings.Join(warnings, "\n")
			}

			require.NoError(t, os.Rename(mountPoint, disk))
			require.NoError(t, os.Mkdir(mountPoint, 0o700))
			source.erasureCount.Store(1)
			warnings := restartNode()
			entries, err := os.ReadDir(mountPoint)
			require.NoError(t, err)
			require.Empty(t, entries)
			require.Contains(t, warnings, "mount its disk")
			require.Contains(t, warnings, "cannot erase")

			require.NoError(t, os.Remove(mountPoint))
			require.NoError(t, os.Rename(disk, mountPoint))
			source.erasureCount.Store(0)
			require.Empty(t, restartNode())
			first.schedule.Directory = filepath.Join(t.TempDir(), "another")
			require.Empty(t, restartNode())
		})
	}
}
