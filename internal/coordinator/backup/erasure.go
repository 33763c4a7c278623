package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// erasureProgress only spares work: erasing again changes no backup.
type erasureProgress struct {
	// handledCount is the computeErasureRevision that the backups reflect.
	handledCount uint64
	retryTime    time.Time
}

func (s *Scheduler) getErasuresPath() string {
	return filepath.Join(s.schedule.Directory, s.nodeName+erasuresSuffix)
}

func (s *Scheduler) readErasureProgress() erasureProgress {
	text, _ := os.ReadFile(s.getErasuresPath())
	count, _ := strconv.ParseUint(string(text), 10, 64)
	return erasureProgress{handledCount: count}
}

// computeErasureRevision returns a number that increases with each erasure. It includes the times of the removals, because one
// at feature level 1 erases at once and is not counted.
func computeErasureRevision(erasureCount uint64, roster *apiv1.Roster) uint64 {
	for _, history := range roster.GetHistories() {
		erasureCount += uint64(history.GetRemovalUnixMs())
	}
	return erasureCount
}

// eraseRemovedStudios rewrites the backups that hold readable heads of removed studios, if the erasures have changed.
func (s *Scheduler) eraseRemovedStudios(ctx context.Context, progress *erasureProgress) {
	polledRoster := s.polledRoster.Load()
	erasureCount := computeErasureRevision(s.source.CountErasures(), polledRoster)
	if polledRoster == nil || erasureCount == progress.handledCount || time.Now().Before(progress.retryTime) {
		return
	}
	roster := s.source.GetRoster()
	if roster == nil {
		return
	}
	directoryErr := s.prepareDirectory() // An unmounted disk lists no backups.
	times, err := s.listBackupTimes()
	err = cmp.Or(directoryErr, err)
	for _, startTime := range times {
		name := s.formatBackupName(startTime)
		if rewriteErr := s.eraseFromBackup(ctx, name, roster); rewriteErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", name, rewriteErr))
		}
	}
	if err == nil {
		err = atomicfile.WriteFile(s.getErasuresPath(), fmt.Append(nil, erasureCount))
	}
	if err == nil {
		progress.handledCount = erasureCount
	} else if ctx.Err() == nil {
		progress.retryTime = time.Now().Add(retryInterval)
		s.logger.Warn("cannot erase a removed studio's heads from the backups", "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.erasureErr = err
}

func (s *Scheduler) eraseFromBackup(ctx context.Context, name string, roster *apiv1.Roster) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	eraser := state.NewRowEraser(roster)
	err := s.readOwnFile(name, func(reader io.Reader) error {
		_, err := storage.ReadBackup(reader, eraser.AddRecord)
		return err
	})
	hasRows, decodeErr := eraser.HasErasedRows()
	if err = errors.Join(err, decodeErr); err != nil || !hasRows {
		return err
	}
	return s.writeBackupFile(ctx, name, func(_ context.Context, writer io.Writer) error {
		return s.readOwnFile(name, func(reader io.Reader) error { return storage.RewriteBackup(reader, writer, eraser.RewriteRecord) })
	})
}
