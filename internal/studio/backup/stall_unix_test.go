//go:build unix

package backup

import (
	"context"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// A FIFO that nobody reads blocks a write like a stalled share.
func TestStalledWriteBlocksNoChangeOfTheSchedule(t *testing.T) {
	t.Parallel()
	scheduler := &Scheduler{Home: t.TempDir(), Records: records.NewInMemory(), WriteArchive: func(output io.Writer, _ *records.Store) error {
		_, err := output.Write(make([]byte, 4<<20))
		return err
	}}
	schedule, path := &apiv1.BackupSchedule{}, t.TempDir()+"/backup.age"
	require.NoError(t, schedulePassphrase.SetScheduleKey(schedule, 1))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	result := make(chan error)
	go func() {
		result <- scheduler.runOperation(t.Context(), false, func(ctx context.Context) error {
			_, err := scheduler.writeEncryptedFile(ctx, path, schedule, scheduler.Records)
			return err
		})
	}()
	reader, err := os.Open(path) // It returns once the backup has opened the file.
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, scheduler.SetSchedule(t.Context(), &apiv1.SetBackupScheduleRequest{IsDisabled: true}))
	require.ErrorIs(t, <-result, errSuperseded)
}
