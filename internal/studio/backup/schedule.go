package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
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
	minInterval      = time.Minute
	// pollInterval is short, because a timer does not count the time that a laptop sleeps.
	pollInterval  = time.Second
	retryInterval = 10 * time.Minute
	// presenceInterval is the interval between checks that the latest backup's file exists.
	presenceInterval = time.Minute
	// admissionTimeout is how long an agent that starts or resumes waits to learn whether another agent acts for the studio.
	admissionTimeout = time.Minute
	// A gap of minSuspensionDuration between two polls may have ended the session. The agent notices that within resumeDelay.
	minSuspensionDuration, resumeDelay = 5 * time.Second, 20 * time.Second
	// directoryTimeout bounds the check of a schedule's directory.
	directoryTimeout = 30 * time.Second
	// maxBackupDuration is far above the time for a large studio's backup to a network share.
	maxBackupDuration = 6 * time.Hour
	resultKey         = "result"
)

var (
	errSuperseded  = errors.New("a later change of the schedule has interrupted it")
	errUnconfirmed = errors.New("the studio's standby may have taken over")
	errNotAdmitted = errors.New("this home may be a copy of another, so its first backup waits until it has connected to the coordinator; " +
		"to write one now, run `sketchmix studio backup-schedule --keep NUMBER`")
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
	// GetAdmission, if set, reports whether the coordinator admits this agent, and whether it admits another instead.
	GetAdmission func() (isAdmitted, isFenced bool)
	// ConfirmLease, if set, fails unless the studio's standby had not taken over before the call.
	ConfirmLease func(context.Context) error
	// FlushStore, if set, moves the store's earlier writes from its log, whose loss goes unnoticed, to its tables.
	FlushStore func() error

	// mutex is held during an operation: a backup or a change of the schedule. Its holder waits for a directory only until it is cancelled.
	mutex sync.Mutex
	// cancelOperation belongs to the latest operation, until that ends.
	cancelOperation atomic.Pointer[context.CancelCauseFunc]
	// failure describes the latest backup's error.
	failure atomic.Pointer[string]
	// dueTime is when this process found the next backup due, or nil.
	dueTime atomic.Pointer[time.Time]
	// isUnconfirmed is set while the latest call of ConfirmLease has failed.
	isUnconfirmed atomic.Bool
	// missingPath is the path of a latest backup that its directory lacked at the last check, or nil.
	missingPath atomic.Pointer[string]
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
	var problems []string
	if failure := s.failure.Load(); failure != nil {
		problems = append(problems, *failure)
	} else if s.isOverdue(status) {
		cause := "the next one has not ended, so check its disk"
		if _, isFenced := s.getAdmission(); isFenced {
			cause = "this home writes none while another agent acts for the studio"
		} else if s.isUnconfirmed.Load() {
			cause = "this home writes none while " + errUnconfirmed.Error()
		}
		problems = append(problems, fmt.Sprintf("the latest scheduled backup is from %s; %s",
			time.UnixMilli(status.GetLatestUnixMs()).Format(time.DateTime), cause))
	}
	if path := s.missingPath.Load(); path != nil && *path == status.GetLatestPath() {
		problems = append(problems, "the latest scheduled backup has been deleted or moved; to write one now, run "+
			"`sketchmix studio backup-schedule --keep NUMBER`")
	}
	if status.GetProblem() != "" {
		problems = append(problems, status.GetProblem())
	}
	status.Problem = strings.Join(problems, "; ")
	return status
}

// getAge is also positive if the clock was set back.
func getAge(status *apiv1.BackupStatus) time.Duration {
	return time.Since(time.UnixMilli(status.GetLatestUnixMs())).Abs()
}

func getInterval(status *apiv1.BackupStatus) time.Duration {
	return time.Duration(min(status.GetSchedule().GetIntervalMs(), math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
}

// isOverdue leaves an agent that starts or wakes the time for a backup.
func (s *Scheduler) isOverdue(status *apiv1.BackupStatus) bool {
	interval, dueTime := getInterval(status), s.dueTime.Load()
	return getAge(status)-interval > min(interval, maxBackupDuration) && dueTime != nil && time.Since(*dueTime) > min(interval/2, retryInterval)
}

func (s *Scheduler) getAdmission() (isAdmitted, isFenced bool) {
	if s.GetAdmission == nil {
		return true, false
	}
	return s.GetAdmission()
}

func (s *Scheduler) confirmLease(ctx context.Context) error {
	if s.ConfirmLease == nil {
		return nil
	}
	err := s.ConfirmLease(ctx)
	if s.isUnconfirmed.Store(err != nil); err != nil {
		return fmt.Errorf("%w: %w", errUnconfirmed, err)
	}
	return nil
}

// runOperation calls run with the mutex. It first cancels the current operation if preempts is set, and otherwise skips run if there is one.
func (s *Scheduler) runOperation(ctx context.Context, preempts bool, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !preempts && !s.cancelOperation.CompareAndSwap(nil, &cancel) {
		return nil
	} else if preempts {
		if cancelCurrent := s.cancelOperation.Swap(&cancel); cancelCurrent != nil {
			(*cancelCurrent)(errSuperseded)
		}
	}
	defer s.cancelOperation.CompareAndSwap(&cancel, nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return run(ctx)
}

// accessDirectory returns the result of access, or abandons it when ctx ends. A call on a stalled share can block without a limit.
func accessDirectory(ctx context.Context, access func() error) error {
	result := make(chan error, 1)
	go func() { result <- access() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// SetSchedule writes a backup with the changed schedule, and stores the schedule only if that succeeds.
func (s *Scheduler) SetSchedule(ctx context.Context, request *apiv1.SetBackupScheduleRequest) error {
	return s.runOperation(ctx, true, func(ctx context.Context) error {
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
		checkCtx, cancel := context.WithTimeoutCause(ctx, directoryTimeout,
			apiv1.NewInvalidRequest("the schedule is unchanged, because %s does not respond", schedule.GetDirectory()))
		defer cancel()
		if err := cmp.Or(err, accessDirectory(checkCtx, func() error { return s.validateSchedule(schedule) })); err != nil {
			return err
		}
		// The subdirectory shows that the disk is mounted, so only the choice of another directory creates it.
		if filepath.Clean(schedule.GetDirectory()) != filepath.Clean(status.GetSchedule().GetDirectory()) {
			err = accessDirectory(checkCtx, func() error { return atomicfile.CreateDirectory(s.getSubdirectory(schedule), 0o700) })
		}
		if err == nil {
			err = s.writeBackupLocked(ctx, schedule, true, "", resultKey)
		}
		if err != nil {
			return apiv1.NewInvalidRequest("the schedule is unchanged, because its first backup has failed: %v", err)
		}
		return nil
	})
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
	case schedule.GetIntervalMs() < uint64(minInterval.Milliseconds()):
		return apiv1.NewInvalidRequest("the interval is %d ms, expected at least %s", schedule.GetIntervalMs(), minInterval)
	}
	return nil
}

func (s *Scheduler) getSubdirectory(schedule *apiv1.BackupSchedule) string {
	return filepath.Join(schedule.GetDirectory(), "sketchmix-"+s.Studio)
}

// Run writes each backup that is due, until ctx ends.
func (s *Scheduler) Run(ctx context.Context) error {
	var writers sync.WaitGroup
	defer writers.Wait()
	writers.Go(func() { s.watchLatestBackup(ctx) })
	var failureTime time.Time // guarded by the mutex
	var resumeTime time.Time
	for startTime, pollTime := time.Now(), time.Now(); ctx.Err() == nil; _ = clock.Sleep(ctx, pollInterval) {
		isAdmitted, isFenced := s.getAdmission()
		now := time.Now()
		if now.Sub(pollTime.Round(0)) >= minSuspensionDuration { // The monotonic clock stops while the machine sleeps.
			startTime, resumeTime = now, now
		}
		pollTime = now
		if _, isDue := s.findDueBackup(); !isDue {
			s.dueTime.Store(nil)
			continue
		}
		s.dueTime.CompareAndSwap(nil, new(time.Now()))
		if isFenced || time.Since(resumeTime) < resumeDelay || !isAdmitted && time.Since(startTime) < admissionTimeout {
			continue
		}
		writers.Go(func() {
			_ = s.runOperation(ctx, false, func(ctx context.Context) error { // GetStatus reports a failure.
				status, isDue := s.findDueBackup()
				if !isDue || time.Since(failureTime) < min(retryInterval, getInterval(status)) {
					return nil
				}
				err := s.writeBackupLocked(ctx, status.GetSchedule(), isAdmitted, resultKey)
				if err != nil && ctx.Err() == nil && !errors.Is(err, errUnconfirmed) { // The next poll confirms the lease again.
					failureTime = time.Now()
					s.recordFailure("the scheduled backup has failed", err)
				}
				return nil
			})
		})
	}
	return nil
}

// watchLatestBackup maintains missingPath until ctx ends. It ignores a missing directory, because the disk may only be unmounted.
func (s *Scheduler) watchLatestBackup(ctx context.Context) {
	for clock.Sleep(ctx, presenceInterval) == nil {
		status, _ := s.readStatus()
		path := status.GetLatestPath()
		if path == "" {
			continue
		}
		_ = accessDirectory(ctx, func() error {
			var missingPath *string
			if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
				if _, err := os.Stat(filepath.Dir(path)); err == nil {
					missingPath = &path
				}
			}
			s.missingPath.Store(missingPath)
			return nil
		})
	}
}

func (s *Scheduler) findDueBackup() (status *apiv1.BackupStatus, isDue bool) {
	status, exists := s.readStatus()
	return status, exists && getAge(status) >= getInterval(status)
}

func (s *Scheduler) recordFailure(summary string, err error) {
	s.failure.Store(new(strings.ToValidUTF8(summary+": "+err.Error(), "?")))
}

// writeBackupLocked stores the schedule and its result under each of keys, unless it returns an error.
func (s *Scheduler) writeBackupLocked(ctx context.Context, schedule *apiv1.BackupSchedule, mayBeginSeries bool, keys ...string) error {
	now := time.Now() // It precedes the confirmation, so each backup of a successor has a later name.
	if err := s.confirmLease(ctx); err != nil {
		return err
	}
	var files series
	var isNew bool
	err := accessDirectory(ctx, func() (err error) {
		if files, isNew, err = openSeries(s.Home, s.getSubdirectory(schedule), schedule.GetRecipient()); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s is missing; mount its disk, or create that directory on a new one", files.directory)
		} else if err == nil && isNew && !mayBeginSeries {
			return errNotAdmitted
		}
		return err
	})
	if err != nil {
		return err
	} else if isNew {
		_ = files.storeID(s.Home) // After a failure, this backup is the last of its series.
	}
	stem := files.formatStem(now)
	status := &apiv1.BackupStatus{Schedule: schedule, LatestPath: stem + formatSuffix(nil), LatestUnixMs: now.UnixMilli()}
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
	omissions, err := s.writeEncryptedFile(ctx, stem+incompleteSuffix, schedule, snapshot)
	if err != nil {
		return err
	}
	if status.LatestPath = stem + formatSuffix(omissions); len(omissions) > 0 {
		status.Problem = fmt.Sprintf("the scheduled backup lacks %d unreadable file(s), such as %s", len(omissions), omissions[0])
	}
	if err := accessDirectory(ctx, func() error { return atomicfile.Rename(stem+incompleteSuffix, status.GetLatestPath()) }); err != nil {
		return err
	} else if err := files.recordBackup(s.Home, now); err != nil {
		return err
	} else if err := s.Records.Update(putStatus); err != nil {
		return err
	}
	s.failure.Store(nil)
	s.dueTime.Store(nil)
	if s.FlushStore != nil {
		err = s.FlushStore()
	}
	if err == nil && files.hasStoredID(s.Home) { // Otherwise the store was rebuilt, and this backup may lack records of the earlier ones.
		err = accessDirectory(ctx, func() error {
			return files.removeExpiredBackups(ctx, filepath.Base(status.GetLatestPath()), int(schedule.GetKeptCount()))
		})
	}
	if err != nil && ctx.Err() == nil {
		s.recordFailure("an expired backup cannot be deleted", err)
	}
	return nil
}

// writeEncryptedFile passes the archive through a pipe, so that a stalled write holds nothing of the home after ctx has ended.
func (s *Scheduler) writeEncryptedFile(
	ctx context.Context, path string, schedule *apiv1.BackupSchedule, snapshot *records.Store,
) (OmissionError, error) {
	reader, writer := io.Pipe()
	fileErr := make(chan error, 1)
	go func() {
		err := accessDirectory(ctx, func() error {
			return atomicfile.WriteStream(path, func(file io.Writer) error {
				_, err := io.Copy(file, reader)
				return err
			})
		})
		_ = reader.CloseWithError(err) // It never fails.
		fileErr <- err
	}()
	var omissions OmissionError
	encrypted, err := age.Encrypt(writer, scheduleRecipient{schedule})
	if err == nil {
		if err = s.WriteArchive(encrypted, snapshot); err == nil || errors.As(err, &omissions) {
			err = cmp.Or(encrypted.Close(), s.confirmLease(ctx)) // The machine may have slept during the backup.
		}
	}
	_ = writer.CloseWithError(err)
	return omissions, cmp.Or(<-fileErr, err)
}
