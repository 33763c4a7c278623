package backup

import (
	"context"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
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

func (s *fakeSource) GetRosterRevision() string { return "" }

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

func TestBackupsAreEncryptedRotatedAndResumedAfterARestart(t *testing.T) {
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
		roster, err := ReadRoster(filepath.Join(directory, "node.roster"), home)
		require.NoError(t, err)
		require.EqualValues(t, 7, roster.GetAuditEventCount())
		_, warnings := scheduler.GetStatus()
		require.Empty(t, warnings)
	})
}

func TestNodeIgnoresTheFilesOfAnEarlierNodeOfItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{write: func(io.Writer) error { return nil }}
		earlier, earlierHome := newTestScheduler(t, source)
		directory := earlier.schedule.Directory
		source.auditEventCount.Store(7)
		runScheduler(t, earlier, testInterval+5*time.Second)
		require.NoError(t, os.WriteFile(earlier.getErasuresPath(), []byte("2"), 0o600))
		expected, err := earlier.listBackupTimes()
		require.NoError(t, err)
		require.Len(t, expected, 2)

		scheduler, _ := newTestScheduler(t, source)
		scheduler.schedule.Directory = directory
		source.erasureCount.Store(1)
		source.auditEventCount.Store(3)
		startTime := time.Now()
		runScheduler(t, scheduler, 5*time.Second)
		lastBackupTime, _ := scheduler.GetStatus()
		require.True(t, startTime.Equal(lastBackupTime), "the first backup is written at once")
		runScheduler(t, scheduler, 3*testInterval)
		times, err := earlier.listBackupTimes()
		require.NoError(t, err)
		require.Equal(t, expected, times)
		rosters, _ := ReadRosters(directory, earlierHome)
		require.Len(t, rosters, 1)
		for _, roster := range rosters {
			require.EqualValues(t, 7, roster.GetAuditEventCount())
		}
	})
}

func TestBackupThatWouldFillTheDiskFailsAndKeepsTheEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, _ := newTestScheduler(t, &fakeSource{write: func(writer io.Writer) error {
			_, err := writer.Write([]byte{1})
			return err
		}})
		scheduler.minFreeBytes = 0
		require.NoError(t, scheduler.writeBackup(t.Context(), time.Now()))
		scheduler.minFreeBytes = math.MaxUint64
		runScheduler(t, scheduler, 3*testInterval)
		entries, err := filepath.Glob(filepath.Join(scheduler.schedule.Directory, "*.backup*"))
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
		defer synctest.Wait() // The resumed write must end before its directory is removed.
		defer close(resumed)
		scheduler, _ := newTestScheduler(t, &fakeSource{write: func(io.Writer) error { return <-resumed }})
		runScheduler(t, scheduler, 3*testInterval)
		_, warnings := scheduler.GetStatus()
		require.Contains(t, warnings[0], "no backup for 3m5s")
	})
}
