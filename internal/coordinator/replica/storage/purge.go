package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// purgedNameFormat names an empty file that records the Checkpoint.PurgeIndex of the last completed purge.
const purgedNameFormat = "purged-%d"

// PurgeDeletedValues removes the bytes of deleted values from all files, and records purgeIndex. The log must have been
// truncated beyond an AppendTask with ShouldStartPurge. It rewrites the whole store while tasks continue.
func (d *Disk) PurgeDeletedValues(ctx context.Context, purgeIndex uint64) error {
	err := d.useStore(func(current *store) error { return current.purgeDeletedValues(ctx) })
	if err = errors.Join(err, d.log.pool.removeExcessSegments()); err != nil {
		return fmt.Errorf("purge deleted values: %w", err)
	}
	fs, root := d.options.FS, d.options.joinPath(replicaName)
	err = errors.Join(removeNumberedFiles(fs, d.options.Directory, discardedNameFormat),
		removeNumberedFiles(fs, root, purgedNameFormat), syncDirectory(fs, d.log.directory))
	if err != nil {
		return err
	}
	file, err := fs.Create(fs.PathJoin(root, fmt.Sprintf(purgedNameFormat, purgeIndex)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close() // If a power loss drops the file, the purge is repeated.
}

func removeNumberedFiles(fs vfs.FS, directory, format string) error {
	numbers, err := listNumberedFiles(fs, directory, format)
	for _, number := range numbers {
		err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, fmt.Sprintf(format, number))))
	}
	return errors.Join(err, syncDirectory(fs, directory))
}

func (s *store) hasValuesInPurgedSegments() bool {
	s.bufferMutex.RLock()
	defer s.bufferMutex.RUnlock()
	for sequence := range s.logValues.segments {
		if s.log.pool.isPurged(sequence) {
			return true
		}
	}
	return false
}

func (s *store) purgeDeletedValues(ctx context.Context) (err error) {
	for hasMore := true; hasMore && err == nil; hasMore = s.hasValuesInPurgedSegments() {
		err = errors.Join(s.flushWrites(), clock.Sleep(ctx, readerPollInterval))
	}
	if err != nil {
		return err
	}
	s.rewriteMutex.Lock()
	defer s.rewriteMutex.Unlock()
	return s.rewriteValuesLocked(ctx, func(uint64) bool { return true })
}
