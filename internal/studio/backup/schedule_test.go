package backup

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

var schedulePassphrase = Passphrase{Text: "a long passphrase"}

func startScheduler(t *testing.T) *Scheduler {
	scheduler := &Scheduler{Home: t.TempDir(), Studio: "a", Records: records.NewInMemory(), WriteArchive: func(output io.Writer, _ *records.Store) error {
		_, err := io.WriteString(output, "archive")
		return err
	}}
	go func() { _ = scheduler.Run(t.Context()) }()
	return scheduler
}

func setSchedule(ctx context.Context, scheduler *Scheduler, directory string) error {
	schedule := &apiv1.BackupSchedule{Directory: directory, KeptCount: 2, IntervalMs: uint64(time.Hour.Milliseconds())}
	if err := schedulePassphrase.SetScheduleKey(schedule, 1); err != nil {
		return err
	}
	return scheduler.SetSchedule(ctx, &apiv1.SetBackupScheduleRequest{Schedule: schedule})
}

func listBackupsAfter(t *testing.T, delay time.Duration, directory string) []string {
	time.Sleep(delay)
	synctest.Wait()
	paths, err := filepath.Glob(filepath.Join(directory, "sketchmix-a", "*"))
	require.NoError(t, err)
	return paths
}

func TestOnlyThePassphraseDecryptsAScheduledBackup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		scheduler := startScheduler(t)
		require.NoError(t, setSchedule(t.Context(), scheduler, t.TempDir()))
		encrypted, err := os.ReadFile(scheduler.GetStatus().GetLatestPath())
		require.NoError(t, err)
		decryptBackup := func(passphrase Passphrase) (io.Reader, error) {
			identities, err := passphrase.ListIdentities()
			require.NoError(t, err)
			return age.Decrypt(bytes.NewReader(encrypted), identities...)
		}
		_, err = decryptBackup(Passphrase{Text: "another passphrase"})
		require.ErrorAs(t, err, new(*age.NoIdentityMatchError))
		archive, err := decryptBackup(schedulePassphrase)
		require.NoError(t, err)
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		require.Equal(t, "archive", string(content))
	})
}

func TestScheduleKeepsTheNewestAndACompleteBackup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		lost, scheduler, directory := startScheduler(t), startScheduler(t), t.TempDir()
		require.NoError(t, setSchedule(t.Context(), lost, directory))
		foreignPath := lost.GetStatus().GetLatestPath()
		require.NoError(t, lost.SetSchedule(t.Context(), &apiv1.SetBackupScheduleRequest{IsDisabled: true}))
		require.NoError(t, setSchedule(t.Context(), scheduler, directory))
		require.Len(t, listBackupsAfter(t, 59*time.Minute, directory), 2)
		require.Len(t, listBackupsAfter(t, 3*time.Hour, directory), 3)

		completePath := scheduler.GetStatus().GetLatestPath()
		scheduler.mutex.Lock()
		scheduler.WriteArchive = func(io.Writer, *records.Store) error { return OmissionError{"mix 7"} }
		scheduler.mutex.Unlock()
		paths := listBackupsAfter(t, 4*time.Hour, directory)
		require.Len(t, paths, 4)
		require.Subset(t, paths, []string{foreignPath, completePath, scheduler.GetStatus().GetLatestPath()})
		require.Contains(t, scheduler.GetStatus().GetProblem(), "mix 7")
	})
}

func TestScheduleReportsAndOutlastsAnUnmountedDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		scheduler, directory, unmounted := startScheduler(t), t.TempDir(), filepath.Join(t.TempDir(), "disk")
		require.NoError(t, setSchedule(t.Context(), scheduler, directory))
		require.ErrorContains(t, setSchedule(t.Context(), scheduler, unmounted), "must exist")
		require.ErrorContains(t, setSchedule(t.Context(), scheduler, scheduler.Home), "is in the studio's home")
		require.NoError(t, os.Rename(filepath.Join(directory, "sketchmix-a"), unmounted))
		require.Empty(t, listBackupsAfter(t, time.Hour, directory))
		require.Contains(t, scheduler.GetStatus().GetProblem(), "has failed")
		require.NoError(t, os.Rename(unmounted, filepath.Join(directory, "sketchmix-a")))
		require.Len(t, listBackupsAfter(t, retryInterval, directory), 2)
		require.Empty(t, scheduler.GetStatus().GetProblem())
	})
}

func TestFirstScheduledBackupHasItsSchedule(t *testing.T) {
	t.Parallel()
	directory, archivedDirectory := t.TempDir(), ""
	scheduler := &Scheduler{Home: t.TempDir(), Records: records.NewInMemory(), WriteArchive: func(_ io.Writer, tables *records.Store) error {
		status, _, err := ScheduleTable.Get(tables, "")
		archivedDirectory = status.GetSchedule().GetDirectory()
		return err
	}}
	require.NoError(t, setSchedule(t.Context(), scheduler, directory))
	require.Equal(t, directory, archivedDirectory)
}

func TestScheduleReportsABackupThatDoesNotEnd(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		scheduler, directory, diskResponds := startScheduler(t), t.TempDir(), make(chan struct{})
		require.NoError(t, setSchedule(t.Context(), scheduler, directory))
		scheduler.mutex.Lock()
		scheduler.WriteArchive = func(io.Writer, *records.Store) error {
			<-diskResponds
			return nil
		}
		scheduler.mutex.Unlock()
		listBackupsAfter(t, time.Hour+10*time.Minute, directory)
		earlyProblem := scheduler.GetStatus().GetProblem()
		listBackupsAfter(t, 12*time.Hour, directory)
		lateProblem := scheduler.GetStatus().GetProblem()
		close(diskResponds)
		synctest.Wait()
		require.Empty(t, earlyProblem)
		require.Contains(t, lateProblem, "has not ended")
		require.Empty(t, scheduler.GetStatus().GetProblem())
	})
}

func TestAutomaticBackupSupersedesNoChangeOfTheSchedule(t *testing.T) {
	t.Parallel()
	for _, isDisabled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			outdated, directory, laterDirectory := startScheduler(t), t.TempDir(), t.TempDir()
			require.NoError(t, setSchedule(t.Context(), outdated, directory))
			current := &Scheduler{Home: outdated.Home, Records: outdated.Records.CopyToMemory(), WriteArchive: outdated.WriteArchive}
			time.Sleep(time.Second)
			require.NoError(t, setSchedule(t.Context(), current, laterDirectory))
			require.NoError(t, current.SetSchedule(t.Context(), &apiv1.SetBackupScheduleRequest{IsDisabled: isDisabled}))
			require.Len(t, listBackupsAfter(t, time.Hour+minInterval, directory), 2)
			require.NoError(t, outdated.Records.Update(func(batch *records.Batch) error {
				batch.Merge(current.Records.ListRecords()...)
				return nil
			}))
			require.Equal(t, current.GetStatus().String(), outdated.GetStatus().String())
		})
	}
}

func TestStatusReportsThatTheLatestBackupIsDeleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		scheduler, directory := startScheduler(t), t.TempDir()
		require.NoError(t, setSchedule(t.Context(), scheduler, directory))
		require.NoError(t, os.Remove(scheduler.GetStatus().GetLatestPath()))
		require.Empty(t, listBackupsAfter(t, 2*time.Minute, directory))
		require.Contains(t, scheduler.GetStatus().GetProblem(), "deleted or moved")
		require.Len(t, listBackupsAfter(t, time.Hour, directory), 1)
		require.Empty(t, scheduler.GetStatus().GetProblem())
	})
}
