package backup

import (
	"context"
	"io"
	"io/fs"
	"log/slog"
	"math"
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
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

const testInterval = time.Minute

type fakeSource struct {
	auditEventCount, erasureCount atomic.Uint64
	write                         func(io.Writer) error
}

func (s *fakeSource) GetRoster() *apiv1.Roster {
	return &apiv1.Roster{AuditEventCount: s.auditEventCount.Load()}
}

func (s *fakeSource) CountErasures() uint64 { return s.erasureCount.Load() }

func (s *fakeSource) WriteBackup(_ context.Context, writer io.Writer) error { return s.write(writer) }

func newTestScheduler(t *testing.T, source Source) (scheduler *Scheduler, home string) {
	credentials, home := pkitest.NewAuthority(t).IssueNode("node"), t.TempDir()
	require.NoError(t, credentials.Save(home, pki.Profile{}))
	schedule := Schedule{Directory: t.TempDir(), Interval: testInterval, RetainedCount: 2}
	return NewScheduler(schedule, credentials, source, slog.New(slog.DiscardHandler)), home
}

func runScheduler(t *testing.T, scheduler *Scheduler, duration time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	require.NoError(t, scheduler.Run(ctx))
}

func TestBackupsAreEncryptedAndRotatedAndTheScheduleSurvivesARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{write: func(writer io.Writer) error {
			_, err := io.WriteString(writer, "replicated state")
			return err
		}}
		scheduler, home := newTestScheduler(t, source)
		directory := scheduler.schedule.Directory
		require.NoError(t, os.WriteFile(filepath.Join(directory, "node-2-19990101T000000Z.backup"), nil, 0o600))
		runScheduler(t, scheduler, 3*testInterval+5*time.Second)
		source.auditEventCount.Store(7)
		runScheduler(t, NewScheduler(scheduler.schedule, scheduler.credentials, source, scheduler.logger), 5*time.Second)

		names, err := fs.Glob(os.DirFS(directory), "*")
		require.NoError(t, err)
		require.Equal(t, []string{
			"node-2-19990101T000000Z.backup", "node-20000101T000200Z.backup", "node-20000101T000300Z.backup", "node.roster",
		}, names)
		path := filepath.Join(directory, names[2])
		require.ErrorContains(t, ReadFile(path, t.TempDir(), nil), "is encrypted")
		require.NoError(t, ReadFile(path, home, func(reader io.Reader) error {
			contents, err := io.ReadAll(reader)
			require.Equal(t, "replicated state", string(contents))
			return err
		}))
		require.EqualValues(t, 7, ReadRosters(directory, home)[0].GetAuditEventCount())
		_, warnings := scheduler.GetStatus()
		require.Empty(t, warnings)
	})
}

func TestErasureReplacesTheEarlierBackupsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{write: func(io.Writer) error { return nil }}
		scheduler, _ := newTestScheduler(t, source)
		runScheduler(t, scheduler, testInterval+5*time.Second)
		source.erasureCount.Store(1)
		erasureTime := time.Now()
		for _, expected := range [][]time.Time{{erasureTime}, {erasureTime, erasureTime.Add(testInterval)}} {
			runScheduler(t, scheduler, testInterval*3/4)
			times, err := scheduler.listBackupTimes()
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(expected, times, time.Time.Equal), "%v", times)
		}
	})
}

func TestBackupThatWouldFillTheDiskFailsAndKeepsTheEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizeBytes := 1
		scheduler, _ := newTestScheduler(t, &fakeSource{write: func(writer io.Writer) error {
			_, err := writer.Write(make([]byte, sizeBytes))
			sizeBytes = spaceCheckBytes
			return err
		}})
		scheduler.minFreeBytes = math.MaxUint64
		runScheduler(t, scheduler, 3*testInterval)
		entries, err := os.ReadDir(scheduler.schedule.Directory)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		_, warnings := scheduler.GetStatus()
		require.Contains(t, warnings[0], "must stay free")
		require.Contains(t, warnings[1], "no backup for 3m0s")
	})
}

func TestStalledDirectoryIsReportedAndDoesNotBlockTheShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan error)
		defer close(resumed)
		scheduler, _ := newTestScheduler(t, &fakeSource{write: func(io.Writer) error { return <-resumed }})
		runScheduler(t, scheduler, 3*testInterval)
		_, warnings := scheduler.GetStatus()
		require.Contains(t, warnings[0], "no backup for 3m5s")
	})
}
