package backup

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func changeKeptCount(ctx context.Context, scheduler *Scheduler, keptCount uint32) error {
	time.Sleep(time.Second) // A name has the time in seconds.
	return scheduler.SetSchedule(ctx, &apiv1.SetBackupScheduleRequest{Schedule: &apiv1.BackupSchedule{KeptCount: keptCount}})
}

func TestCopyWritesOnlyOnceAdmittedAndDeletesNoBackupOfItsOriginal(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			live, directory := startScheduler(t), t.TempDir()
			require.NoError(t, setSchedule(t.Context(), live, directory))
			var isAdmitted, isFenced atomic.Bool
			copied := &Scheduler{Home: t.TempDir(), Studio: "a", Records: live.Records.CopyToMemory(), WriteArchive: live.WriteArchive,
				GetAdmission: func() (bool, bool) { return isAdmitted.Load(), isFenced.Load() }}
			if !isRestored {
				require.NoError(t, os.CopyFS(copied.Home, os.DirFS(live.Home)))
			}
			livePaths := listBackupsAfter(t, 150*time.Minute, directory)
			require.NoError(t, live.SetSchedule(t.Context(), &apiv1.SetBackupScheduleRequest{IsDisabled: true}))

			go func() { _ = copied.Run(t.Context()) }()
			require.Equal(t, livePaths, listBackupsAfter(t, time.Hour, directory), "offline")
			require.Contains(t, copied.GetStatus().GetProblem(), "may be a copy")
			isFenced.Store(true)
			require.Equal(t, livePaths, listBackupsAfter(t, time.Hour, directory), "fenced")
			isFenced.Store(false)
			isAdmitted.Store(true)
			paths := listBackupsAfter(t, 4*time.Hour, directory)
			require.Subset(t, paths, livePaths)
			require.Len(t, paths, 4)
			isAdmitted.Store(false)
			require.NotEqual(t, paths, listBackupsAfter(t, time.Hour, directory), "an outage stops no backup of a series")
		})
	}
}

// The model is the set of items in each backup.
func TestRotationKeepsACopyOfEveryLostItem(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
			var files, lostFiles, ledger, savedItems []string
			scheduler := &Scheduler{Home: t.TempDir(), Studio: "a", Records: records.NewInMemory()}
			scheduler.WriteArchive = func(io.Writer, *records.Store) error {
				if len(lostFiles) > 0 {
					return OmissionError(lostFiles)
				}
				return nil
			}
			require.NoError(t, setSchedule(t.Context(), scheduler, directory))
			itemsByPath, lossCount := map[string][]string{}, 0
			for step := range 15 {
				switch random.IntN(6) {
				case 0:
					require.NoError(t, os.RemoveAll(pki.GetStateDirectory(scheduler.Home)))
					ledger, lossCount = nil, lossCount+2+len(lostFiles)
				case 1:
					if len(files) > 0 {
						files, lostFiles, lossCount = files[:len(files)-1], append(lostFiles, files[len(files)-1]), lossCount+1
					}
				default:
					files, ledger = append(files, fmt.Sprint("file ", step)), append(ledger, fmt.Sprint("entry ", step))
				}
				require.NoError(t, changeKeptCount(t.Context(), scheduler, 2))
				itemsByPath[scheduler.GetStatus().GetLatestPath()] = slices.Concat(files, ledger)
				savedItems = slices.Concat(savedItems, files, ledger)
				paths, restorableItems := listBackupsAfter(t, 0, directory), []string{}
				for _, path := range paths {
					restorableItems = append(restorableItems, itemsByPath[path]...)
				}
				require.Subset(t, restorableItems, savedItems, "seed %d, step %d", seed, step)
				require.LessOrEqual(t, len(paths), 2+lossCount, "seed %d, step %d", seed, step)
			}
		})
	}
}

func TestNoChangeOfTheScheduleCreatesAVanishedDirectory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		scheduler, directory := startScheduler(t), t.TempDir()
		require.NoError(t, setSchedule(t.Context(), scheduler, directory))
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "sketchmix-a")))
		require.ErrorContains(t, changeKeptCount(t.Context(), scheduler, 14), "mount its disk")
		require.ErrorContains(t, setSchedule(t.Context(), scheduler, directory), "mount its disk")
		require.NoDirExists(t, filepath.Join(directory, "sketchmix-a"))
		require.EqualValues(t, 2, scheduler.GetStatus().GetSchedule().GetKeptCount())
	})
}

func TestUndeletableBackupIsAProblemAndFailsNoChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		scheduler := startScheduler(t)
		require.NoError(t, setSchedule(t.Context(), scheduler, t.TempDir()))
		path := scheduler.GetStatus().GetLatestPath()
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.MkdirAll(filepath.Join(path, "child"), 0o700))
		require.NoError(t, changeKeptCount(t.Context(), scheduler, 1))
		require.EqualValues(t, 1, scheduler.GetStatus().GetSchedule().GetKeptCount())
		require.Contains(t, scheduler.GetStatus().GetProblem(), "cannot be deleted")
	})
}

func TestFencedHomeReportsTheAgeOfItsBackup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		scheduler, directory := &Scheduler{Home: t.TempDir(), Studio: "a", Records: records.NewInMemory(),
			WriteArchive: func(io.Writer, *records.Store) error { return nil }, GetAdmission: func() (bool, bool) { return false, true }}, t.TempDir()
		require.NoError(t, setSchedule(t.Context(), scheduler, directory))
		go func() { _ = scheduler.Run(t.Context()) }()
		require.Len(t, listBackupsAfter(t, 2*time.Hour+time.Minute, directory), 1)
		require.Contains(t, scheduler.GetStatus().GetProblem(), "another agent acts")
	})
}
