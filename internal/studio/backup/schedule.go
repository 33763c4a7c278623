package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	defaultInterval  = 24 * time.Hour
	defaultKeptCount = 7
	// checkInterval is also the shortest interval of a schedule. A longer timer would not count the time that a laptop sleeps.
	checkInterval = time.Minute
	retryInterval = 10 * time.Minute
	// maxBackupDuration is far above the time for a large studio's backup to a network share.
	maxBackupDuration = 6 * time.Hour
	// incompleteSuffix marks a backup that lacks a lost or damaged file.
	incompleteSuffix = "-incomplete.age"
	resultKey        = "result"
)

// ScheduleTable has the owner's schedule and its first backup under an empty key, and the latest automatic backup under resultKey. So
// an automatic backup never supersedes another home's change of the schedule.
var ScheduleTable = records.NewMessageTable[*apiv1.BackupStatus]("backup_schedule")

// Scheduler writes a studio's scheduled backups. It is safe for concurrent use.
type Scheduler struct {
	Home, Studio string
	Records      *records.Store
	// WriteArchive is WriteSnapshot for this home.
	WriteArchive func(io.Writer, *records.Store) error

	// mutex is held during a backup or a change of the schedule, and guards failureTime.
	mutex       sync.Mutex
	failureTime time.Time
	// failure describes the latest attempt if that wrote no backup.
	failure atomic.Pointer[string]
	// startTime is set during a backup. A write to a stalled share does not return an error.
	startTime atomic.Pointer[time.Time]
}

// readStatus returns the owner's schedule with its latest backup.
func (s *Scheduler) readStatus() (status *apiv1.BackupStatus, exists bool) {
	status, exists, _ = ScheduleTable.Get(s.Records, "")
	if result, _, _ := ScheduleTable.Get(s.Records, resultKey); exists && proto.Equal(result.GetSchedule(), status.GetSchedule()) {
		return result, true
	}
	return status, exists
}

// GetStatus returns the schedule, without its key, and its latest result.
func (s *Scheduler) GetStatus() *apiv1.BackupStatus {
	status, exists := s.readStatus()
	if !exists {
		return &apiv1.BackupStatus{}
	}
	status.Schedule.Recipient, status.Schedule.WrappedIdentity = "", nil
	if failure := s.failure.Load(); failure != nil {
		status.Problem = *failure
	}
	if startTime := s.startTime.Load(); startTime != nil && time.Since(*startTime) > maxBackupDuration {
		status.Problem = "the scheduled backup that began at " + startTime.Format(time.DateTime) + " has not ended; check its disk"
	}
	return status
}

// SetSchedule writes a backup with the changed schedule, and stores the schedule only if that succeeds.
func (s *Scheduler) SetSchedule(ctx context.Context, request *apiv1.SetBackupScheduleRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.GetIsDisabled() {
		return s.Records.Update(func(batch *records.Batch) error {
			ScheduleTable.Delete(batch, "")
			return nil
		})
	}
	status, _, err := ScheduleTable.Get(s.Records, "")
	schedule := &apiv1.BackupSchedule{IntervalMs: uint64(defaultInterval.Milliseconds()), KeptCount: defaultKeptCount}
	proto.Merge(schedule, status.GetSchedule())
	proto.Merge(schedule, request.GetSchedule())
	if err := cmp.Or(err, s.validateSchedule(schedule)); err != nil {
		return err
	}
	// Only this call creates the subdirectory, so a backup fails if its disk is not mounted.
	if err = atomicfile.CreateDirectory(s.getSubdirectory(schedule), 0o700); err == nil {
		err = s.writeBackupLocked(ctx, schedule, "", resultKey)
	}
	if err != nil {
		return apiv1.NewInvalidRequest("the schedule is unchanged, because its first backup has failed: %v", err)
	}
	return nil
}

func (s *Scheduler) validateSchedule(schedule *apiv1.BackupSchedule) error {
	directory, err := filepath.EvalSymlinks(schedule.GetDirectory())
	home, _ := filepath.Abs(s.Home)
	home, _ = filepath.EvalSymlinks(home)
	switch pathInHome, _ := filepath.Rel(home, directory); {
	case !filepath.IsAbs(schedule.GetDirectory()) || len(schedule.GetWrappedIdentity()) == 0:
		return apiv1.NewInvalidRequest("a schedule needs an absolute directory and a key; run `sketchmix studio backup-schedule DIR`")
	case err != nil:
		return apiv1.NewInvalidRequest("the directory must exist on the agent's machine: %v", err)
	case filepath.IsLocal(pathInHome):
		return apiv1.NewInvalidRequest("%s is in the studio's home, and would be lost with it; choose another disk", schedule.GetDirectory())
	case schedule.GetIntervalMs() < uint64(checkInterval.Milliseconds()):
		return apiv1.NewInvalidRequest("the interval is %d ms, expected at least %s", schedule.GetIntervalMs(), checkInterval)
	}
	return nil
}

func (s *Scheduler) getSubdirectory(schedule *apiv1.BackupSchedule) string {
	return filepath.Join(schedule.GetDirectory(), "sketchmix-"+s.Studio)
}

// Run writes each backup that is due, until ctx ends.
func (s *Scheduler) Run(ctx context.Context) error {
	for s.writeBackupIfDue(ctx); clock.Sleep(ctx, checkInterval) == nil; {
		s.writeBackupIfDue(ctx)
	}
	return nil
}

func (s *Scheduler) writeBackupIfDue(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status, exists := s.readStatus()
	// The age is negative if the clock was set back.
	ageMs := time.Since(time.UnixMilli(status.GetLatestUnixMs())).Abs().Milliseconds()
	if !exists || uint64(ageMs) < status.GetSchedule().GetIntervalMs() ||
		uint64(time.Since(s.failureTime).Milliseconds()) < min(uint64(retryInterval.Milliseconds()), status.GetSchedule().GetIntervalMs()) {
		return
	}
	if err := s.writeBackupLocked(ctx, status.GetSchedule(), resultKey); err != nil && ctx.Err() == nil {
		s.failureTime = time.Now()
		s.failure.Store(new(strings.ToValidUTF8("the scheduled backup has failed: "+err.Error(), "?")))
	}
}

// writeBackupLocked stores the schedule and its result under each of keys.
func (s *Scheduler) writeBackupLocked(ctx context.Context, schedule *apiv1.BackupSchedule, keys ...string) error {
	// The key's digest keeps a new home from deleting the backups of a lost one.
	prefix, now := fmt.Sprintf("%.4x-", sha256.Sum256([]byte(schedule.GetRecipient()))), time.Now()
	s.startTime.Store(&now)
	defer s.startTime.Store(nil)
	stem := filepath.Join(s.getSubdirectory(schedule), prefix+now.UTC().Format("2006-01-02T150405Z"))
	status := &apiv1.BackupStatus{Schedule: schedule, LatestPath: stem + ".age", LatestUnixMs: now.UnixMilli()}
	putStatus := func(batch *records.Batch) error {
		for _, key := range keys {
			ScheduleTable.Put(batch, key, status)
		}
		return nil
	}
	// The home stores a new schedule only after its first backup, which must have it too.
	snapshot := s.Records.CopyToMemory()
	if err := snapshot.Update(putStatus); err != nil {
		return err
	}
	var omissions OmissionError
	err := atomicfile.WriteStream(stem+incompleteSuffix, func(file io.Writer) error {
		encrypted, err := age.Encrypt(contextWriter{ctx, file}, scheduleRecipient{schedule})
		if err == nil {
			err = s.WriteArchive(encrypted, snapshot)
		}
		if err != nil && !errors.As(err, &omissions) {
			return err
		}
		return encrypted.Close()
	})
	if len(omissions) > 0 {
		status.LatestPath = stem + incompleteSuffix
		status.Problem = fmt.Sprintf("the scheduled backup lacks %d unreadable file(s), such as %s", len(omissions), omissions[0])
	} else if err == nil {
		err = atomicfile.Rename(stem+incompleteSuffix, status.GetLatestPath())
	}
	if err != nil {
		return err
	}
	s.failure.Store(nil)
	return errors.Join(removeExpiredBackups(status.GetLatestPath(), prefix, int(schedule.GetKeptCount())), s.Records.Update(putStatus))
}

// removeExpiredBackups also removes the temporary files of interrupted backups.
func removeExpiredBackups(latestPath, prefix string, keptCount int) error {
	directory, latestName := filepath.Split(latestPath)
	names, namesErr := fs.Glob(os.DirFS(directory), prefix+"*.age")
	temporaryNames, err := fs.Glob(os.DirFS(directory), "."+prefix+"*.tmp")
	names = append(slices.DeleteFunc(names, func(name string) bool { return name == latestName }), latestName)
	for _, name := range slices.Concat(temporaryNames, selectExpiredNames(names, keptCount)) {
		err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
	}
	return errors.Join(namesErr, err)
}

// selectExpiredNames returns all names but the last keptCount and the last complete backup, which may have the only copy of a file.
func selectExpiredNames(names []string, keptCount int) (expired []string) {
	hasLaterComplete := false
	for index, name := range slices.Backward(names) {
		isComplete := !strings.HasSuffix(name, incompleteSuffix)
		if index < len(names)-keptCount && (hasLaterComplete || !isComplete) {
			expired = append(expired, name)
		}
		hasLaterComplete = hasLaterComplete || isComplete
	}
	return expired
}

// contextWriter fails once ctx has ended, so that a long backup does not delay the agent's exit.
type contextWriter struct {
	ctx    context.Context
	output io.Writer
}

func (c contextWriter) Write(data []byte) (int, error) {
	if err := c.ctx.Err(); err != nil {
		return 0, err
	}
	return c.output.Write(data)
}
