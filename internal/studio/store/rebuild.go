package store

// A database that is damaged or has format version 1 is replaced in three steps, each of which a crash may interrupt:
// its directory is renamed, a new database is filled from it, and the renamed directory is removed.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/pebblelog"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	sourceSuffix  = ".previous"
	removedSuffix = ".removed"
)

var errNeedsRebuild = errors.New("the database must be rebuilt")

func isCorruption(err error) bool {
	return err != nil && (pebble.IsCorruptionError(err) || errors.Is(err, errDamagedEnvelope))
}

func (s *Store) openDatabase() error {
	_, err := s.fileSystem.Stat(s.directory + sourceSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		if s.database, err = s.openIntactDatabase(); !errors.Is(err, errNeedsRebuild) && !isCorruption(err) {
			return err
		}
		err = s.renameToSource()
	}
	if err != nil {
		return err
	}
	return s.rebuildDatabase()
}

// isMarkerMissing reports tables or logs without the file that names their manifest. Pebble would create an empty database,
// and delete them.
func (s *Store) isMarkerMissing() (bool, error) {
	names, err := s.fileSystem.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	hasMarker := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") })
	return !hasMarker && (slices.ContainsFunc(names, isTableFile) || slices.ContainsFunc(names, isLogFile)), nil
}

// openIntactDatabase opens or creates the database, and reads all of it.
func (s *Store) openIntactDatabase() (*pebble.DB, error) {
	for _, isDamaged := range []func() (bool, error){s.isMarkerMissing, s.isTailDamaged} {
		if isDamaged, err := isDamaged(); err != nil || isDamaged {
			return nil, cmp.Or(err, errNeedsRebuild)
		}
	}
	database, err := s.openPebble(s.directory, false)
	if err != nil {
		return nil, classifyOpenError(err)
	}
	version, err := s.checkHeader(database)
	switch {
	case err != nil:
	case version == 0:
		err = s.writeHeader(database)
	case version == 1:
		err = errNeedsRebuild
	default:
		err = visitRawRange(database, keyRange{}, func(_, _ []byte) error { return nil })
		if err == nil && version < FormatVersion {
			err = s.writeHeader(database) // Version 3 only adds keys and fields to version 2.
		}
	}
	if err == nil {
		err = s.startSequence(database)
	}
	if err != nil {
		_ = database.Close()
		return nil, err
	}
	return database, nil
}

// classifyOpenError returns errNeedsRebuild unless the cause is outside the files' contents. Pebble does not mark a missing
// table or an unparsable options file as corruption.
func classifyOpenError(err error) error {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if (isSystemError && !errors.Is(err, fs.ErrNotExist)) || strings.Contains(err.Error(), "unknown format major version") {
		return fmt.Errorf("open the database (is another agent running with the same --home?): %w", err)
	}
	return errNeedsRebuild
}

// replaceDatabase rebuilds the open database, unless another goroutine has replaced damaged already.
func (s *Store) replaceDatabase(damaged *pebble.DB) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.database != damaged {
		return
	}
	_ = damaged.Close() // It flushes the log, and may repeat the corruption error.
	err := s.renameToSource()
	if err == nil {
		err = s.rebuildDatabase()
	}
	if err != nil {
		pebblelog.New(s.logger).Fatalf("cannot rebuild the damaged database; the next start tries again: %v", err)
	}
}

func (s *Store) renameToSource() error {
	// An agent of format version 1 holds only Pebble's lock.
	lock, err := pebble.LockDirectory(s.directory, s.fileSystem)
	if err != nil {
		return fmt.Errorf("lock the database (is another agent running with the same --home?): %w", err)
	}
	return errors.Join(lock.Close(), s.renameDurably(s.directory, s.directory+sourceSuffix))
}

func (s *Store) rebuildDatabase() error {
	source, removed := s.directory+sourceSuffix, s.directory+removedSuffix
	records, err := s.readVersion1Records(source)
	if err == nil && records == nil {
		records, err = s.salvageRecords(source)
		s.logger.Warn("the database is damaged, and is rebuilt from its intact records", "record_count", len(records))
	}
	if err != nil {
		return err
	}
	if err := errors.Join(s.fileSystem.RemoveAll(s.directory), s.fileSystem.RemoveAll(removed)); err != nil {
		return err
	}
	database, err := s.openPebble(s.directory, false)
	if err != nil {
		return err
	}
	if err = s.fillDatabase(database, records); err == nil {
		err = s.renameDurably(source, removed)
	}
	if err != nil {
		return errors.Join(err, database.Close())
	}
	s.database = database
	s.isDamaged.Store(false)
	s.removeReplacedDatabase()
	return nil
}

// removeReplacedDatabase also runs at each start, because that database may hold the generators of deleted mixes.
func (s *Store) removeReplacedDatabase() {
	if err := s.fileSystem.RemoveAll(s.directory + removedSuffix); err != nil {
		s.logger.Warn("cannot remove the replaced database", "error", err)
	}
}

func (s *Store) fillDatabase(database *pebble.DB, records map[string]envelope) error {
	if err := errors.Join(s.writeHeader(database), s.startSequence(database)); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if err := s.setIndexedValue(database, database, []byte(key), records[key].value); err != nil {
			return err
		}
	}
	return database.LogData(nil, pebble.Sync)
}

// setIndexedValue is setValue that also writes the indexes of a mix record.
func (s *Store) setIndexedValue(database *pebble.DB, writer pebble.Writer, key, value []byte) error {
	if key[0] != prefixMix {
		return s.setValue(writer, key, value)
	}
	record := &storepb.MixRecord{}
	if err := proto.Unmarshal(value, record); err != nil {
		return err
	}
	return s.setMix(database, writer, record)
}

func (s *Store) renameDurably(oldPath, newPath string) error {
	if err := s.fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return s.syncDirectory(s.fileSystem.PathDir(newPath))
}

// createDirectory creates directory and its missing parents durably.
func (s *Store) createDirectory(directory string) error {
	parent := s.fileSystem.PathDir(directory)
	if _, err := s.fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return nil
	}
	return cmp.Or(s.createDirectory(parent), s.fileSystem.MkdirAll(directory, 0o700), s.syncDirectory(parent))
}

func (s *Store) syncDirectory(path string) error {
	directory, err := s.fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
