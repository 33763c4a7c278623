package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestBackupNeedsTheLeaseAtItsStartAndEnd(t *testing.T) {
	t.Parallel()
	for _, isLostDuringBackup := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var isLost, isLostByArchive atomic.Bool
			var archiveCount atomic.Int32
			scheduler, directory := &Scheduler{Home: t.TempDir(), Studio: "a", Records: records.NewInMemory()}, t.TempDir()
			scheduler.WriteArchive = func(io.Writer, *records.Store) error {
				archiveCount.Add(1)
				isLost.CompareAndSwap(false, isLostByArchive.Swap(false))
				return nil
			}
			scheduler.ConfirmLease = func(context.Context) error { return map[bool]error{true: errors.New("no lease")}[isLost.Load()] }
			require.NoError(t, setSchedule(t.Context(), scheduler, directory))
			expectedPaths := listBackupsAfter(t, 0, directory)
			isLost.Store(!isLostDuringBackup)
			isLostByArchive.Store(isLostDuringBackup)
			go func() { _ = scheduler.Run(t.Context()) }()
			require.Equal(t, expectedPaths, listBackupsAfter(t, 3*time.Hour, directory))
			require.Contains(t, scheduler.GetStatus().GetProblem(), "standby may have taken over")
			require.ErrorContains(t, changeKeptCount(t.Context(), scheduler, 1), "no lease")
			require.Equal(t, isLostDuringBackup, archiveCount.Load() > 1)
			isLost.Store(false)
			require.Len(t, listBackupsAfter(t, 2*pollInterval, directory), 2)
			require.Empty(t, scheduler.GetStatus().GetProblem())
		})
	}
}

func TestRebuildDuringABackupEndsItsSeries(t *testing.T) {
	t.Parallel()
	for rebuildIndex := range 3 {
		synctest.Test(t, func(t *testing.T) {
			scheduler, directory := &Scheduler{Home: t.TempDir(), Studio: "a", Records: records.NewInMemory()}, t.TempDir()
			backupIndex := -1
			scheduler.WriteArchive = func(io.Writer, *records.Store) error {
				if backupIndex++; backupIndex == rebuildIndex {
					return os.RemoveAll(store.GetDirectory(scheduler.Home))
				}
				return nil
			}
			require.NoError(t, setSchedule(t.Context(), scheduler, directory))
			paths := []string{scheduler.GetStatus().GetLatestPath()}
			for range 5 {
				require.NoError(t, changeKeptCount(t.Context(), scheduler, 1))
				paths = append(paths, scheduler.GetStatus().GetLatestPath())
			}
			// The export may have read the lost record before the rebuild, or not at all.
			expectedPaths := append(paths[max(rebuildIndex-1, 0):rebuildIndex+1], paths[5])
			require.Equal(t, expectedPaths, listBackupsAfter(t, 0, directory))
		})
	}
}

func TestResumedAgentWaitsForItsSessionBeforeABackup(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var isSuspended, isFenced atomic.Bool
			scheduler, directory := &Scheduler{Home: t.TempDir(), Studio: "a", Records: records.NewInMemory()}, t.TempDir()
			scheduler.WriteArchive = func(io.Writer, *records.Store) error { return nil }
			scheduler.GetAdmission = func() (bool, bool) {
				if isSuspended.Swap(false) {
					time.Sleep(10 * time.Minute)
				}
				return !isFenced.Load(), isFenced.Load()
			}
			require.NoError(t, setSchedule(t.Context(), scheduler, directory))
			go func() { _ = scheduler.Run(t.Context()) }()
			time.Sleep(time.Hour - pollInterval/2)
			isSuspended.Store(true)
			require.Len(t, listBackupsAfter(t, 10*time.Minute+15*time.Second, directory), 1)
			isFenced.Store(isReplaced)
			require.Len(t, listBackupsAfter(t, 10*time.Second, directory), map[bool]int{true: 1, false: 2}[isReplaced])
		})
	}
}
