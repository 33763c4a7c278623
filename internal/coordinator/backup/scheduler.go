package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// pollInterval bounds the age of the roster file after a removal or a withdrawal of consent.
	pollInterval = time.Second
	// rosterRefreshInterval applies while only the mix number changes, which a restore needs only approximately.
	rosterRefreshInterval = time.Minute
	// retryInterval follows a failure, so that a full disk is neither rewritten nor logged continuously.
	retryInterval = 10 * time.Minute
	// stopTimeout is how long Run waits for a write to a stalled network file system.
	stopTimeout = 5 * time.Second
)

// Schedule configures a node's backups.
type Schedule struct {
	Directory string
	// MemoryPath, if set, is a file outside Directory that names the directory which the node has used. That one is not created again.
	MemoryPath string
	// Interval is 0 for no backups.
	Interval time.Duration
	// RetainedCount is the number of backups that the node keeps.
	RetainedCount int
}

// Source is the running node.
type Source interface {
	// GetRoster returns nil while the node has not caught up.
	GetRoster() *apiv1.Roster
	// GetRosterRevision changes whenever the result of GetRoster may have changed in more than its time. It is empty if that is unknown.
	GetRosterRevision() string
	// CountErasures changes when the earlier backups hold readable heads of a removed studio. It is 0 if none ever did.
	CountErasures() uint64
	WriteBackup(ctx context.Context, writer io.Writer) error
}

// Scheduler writes and rotates the backups of one node. Its methods are safe for concurrent use.
type Scheduler struct {
	schedule     Schedule
	credentials  *pki.Credentials
	nodeName     string
	source       Source
	logger       *slog.Logger
	startTime    time.Time
	minFreeBytes uint64
	// polledRoster is the last result of Source.GetRoster in writeRosters.
	polledRoster atomic.Pointer[apiv1.Roster]

	// hasUsedDirectory also holds if the node cannot write Schedule.MemoryPath.
	hasUsedDirectory atomic.Bool

	mutex          sync.Mutex // guards the fields below
	lastBackupTime time.Time
	// backupErr, rosterErr and erasureErr are the results of the latest attempts.
	backupErr, rosterErr, erasureErr error
}

// NewScheduler returns a scheduler that does nothing until Run.
func NewScheduler(schedule Schedule, credentials *pki.Credentials, source Source, logger *slog.Logger) *Scheduler {
	return &Scheduler{
		schedule: schedule, credentials: credentials, nodeName: credentials.GetIdentity().Name, source: source, logger: logger,
		startTime: time.Now(), minFreeBytes: minFreeBytes,
	}
}

// GetStatus returns the time of the newest backup, and warnings for the administrator. It does not access the directory.
func (s *Scheduler) GetStatus() (lastBackupTime time.Time, warnings []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := cmp.Or(s.backupErr, s.rosterErr); err != nil {
		warnings = append(warnings, fmt.Sprintf("cannot write its backup: %v", err))
	}
	if s.erasureErr != nil {
		warnings = append(warnings, fmt.Sprintf("cannot erase a removed studio's heads from its backups: %v", s.erasureErr))
	}
	if age := time.Since(cmp.Or(s.lastBackupTime, s.startTime)); s.schedule.Interval > 0 && age > 2*s.schedule.Interval {
		warnings = append(warnings,
			fmt.Sprintf("has completed no backup for %s; check %s", age.Round(time.Second), s.schedule.Directory))
	}
	return s.lastBackupTime, warnings
}

// Run writes backups until ctx ends. A failure is logged and reported by GetStatus, and never stops the node.
func (s *Scheduler) Run(ctx context.Context) error {
	if s.schedule.Interval == 0 {
		return nil
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		var group sync.WaitGroup
		group.Go(func() { s.writeRosters(ctx) })
		s.writeBackups(ctx)
		group.Wait()
	}()
	<-ctx.Done()
	select {
	case <-stopped:
	case <-time.After(stopTimeout):
		s.logger.Warn("stopping without waiting for the backup directory, which does not respond",
			"directory", s.schedule.Directory)
	}
	return nil
}

func (s *Scheduler) writeBackups(ctx context.Context) {
	times, _ := s.listBackupTimes() // The first backup reports an unusable directory.
	var lastTime time.Time
	// A backup that a wrong clock has dated in the future must not suspend the schedule.
	if times = slices.DeleteFunc(times, time.Now().Before); len(times) > 0 {
		lastTime = times[len(times)-1]
	}
	s.recordBackup(lastTime, nil)
	for erasure := s.readErasureProgress(); ctx.Err() == nil; _ = clock.Sleep(ctx, pollInterval) {
		s.eraseRemovedStudios(ctx, &erasure)
		if time.Since(lastTime).Abs() < s.schedule.Interval || s.source.GetRoster() == nil {
			continue
		}
		startTime := time.Now().Truncate(time.Second)
		if _, err := os.Lstat(filepath.Join(s.schedule.Directory, s.formatBackupName(startTime))); err == nil {
			continue // An earlier node of this name has written that file.
		}
		if err := s.writeBackup(ctx, startTime); err == nil {
			lastTime = startTime
			s.recordBackup(lastTime, nil)
			s.logger.Info("wrote a backup", "path", filepath.Join(s.schedule.Directory, s.formatBackupName(startTime)))
		} else if ctx.Err() == nil {
			s.recordBackup(lastTime, err)
			s.logger.Warn("cannot write a backup", "error", err)
			_ = clock.Sleep(ctx, min(retryInterval, s.schedule.Interval))
		}
	}
}

func (s *Scheduler) recordBackup(lastTime time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastBackupTime, s.backupErr = lastTime, err
}

// writeBackup deletes old backups only after the new one is durable.
func (s *Scheduler) writeBackup(ctx context.Context, startTime time.Time) error {
	if err := s.writeBackupFile(ctx, s.formatBackupName(startTime), s.source.WriteBackup); err != nil {
		return err
	}
	times, err := s.listBackupTimes()
	times = slices.DeleteFunc(times, func(other time.Time) bool { return !other.Before(startTime) })
	for ; len(times) >= max(s.schedule.RetainedCount, 1); times = times[1:] {
		err = errors.Join(err, os.Remove(filepath.Join(s.schedule.Directory, s.formatBackupName(times[0]))))
	}
	return err
}

func (s *Scheduler) writeRosters(ctx context.Context) {
	var written *apiv1.Roster
	var writeTime time.Time
	var handledRevision string // The file needs no write for it.
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, pollInterval) {
		revision := s.source.GetRosterRevision()
		isNumberDue := time.Since(writeTime) >= rosterRefreshInterval
		if revision != "" && revision == handledRevision && (!isNumberDue || s.polledRoster.Load().Compare(written) <= 0) {
			continue
		}
		roster := s.source.GetRoster()
		s.polledRoster.Store(roster)
		if handledRevision = ""; roster == nil {
			continue
		}
		if order := roster.Compare(written); order < 0 || (order == 0 || !isNumberDue) && roster.HasSameContents(written) {
			handledRevision = revision
			continue
		}
		err := s.writeRoster(ctx, roster)
		if err == nil {
			written, writeTime, handledRevision = roster, time.Now(), revision
		}
		s.mutex.Lock()
		s.rosterErr = err
		s.mutex.Unlock()
	}
}

func (s *Scheduler) writeRoster(ctx context.Context, roster *apiv1.Roster) error {
	encoded, err := proto.Marshal(roster)
	if err = errors.Join(err, s.keepOtherRoster(roster)); err != nil {
		return err
	}
	return s.writeEncrypted(ctx, s.nodeName+rosterSuffix, func(_ context.Context, writer io.Writer) error {
		_, err := writer.Write(encoded)
		return err
	})
}
