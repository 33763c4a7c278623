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

	"github.com/sketchmix/sketchmix/internal/common/pebblelog"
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

func (d *database) openDatabase() error {
	_, err := d.fileSystem.Stat(d.directory + sourceSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		if d.pebble, err = d.openIntactDatabase(); !errors.Is(err, errNeedsRebuild) && !isCorruption(err) {
			return err
		}
		err = d.renameToSource()
	}
	if err != nil {
		return err
	}
	return d.rebuildDatabase()
}

// isMarkerMissing reports tables or logs without the file that names their manifest. Pebble would create an empty database,
// and delete them.
func (d *database) isMarkerMissing() (bool, error) {
	names, err := d.fileSystem.List(d.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	hasMarker := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") })
	return !hasMarker && (slices.ContainsFunc(names, isTableFile) || slices.ContainsFunc(names, isLogFile)), nil
}

// openIntactDatabase opens or creates the database, and reads all of it.
func (d *database) openIntactDatabase() (*pebble.DB, error) {
	for _, isDamaged := range []func() (bool, error){d.isMarkerMissing, d.isTailDamaged} {
		if isDamaged, err := isDamaged(); err != nil || isDamaged {
			return nil, cmp.Or(err, errNeedsRebuild)
		}
	}
	database, err := d.openPebble(d.directory, false)
	if err != nil {
		return nil, classifyOpenError(err)
	}
	version, err := d.checkHeader(database)
	switch {
	case err != nil:
	case version == 0:
		err = d.writeHeader(database)
	case version == 1:
		err = errNeedsRebuild
	default:
		err = visitRawRange(database, keyRange{}, func(_, _ []byte) error { return nil })
		if err == nil && version < FormatVersion {
			err = d.writeHeader(database) // The versions after 2 only add keys and fields.
		}
	}
	if err == nil {
		err = d.startSequence(database)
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
func (d *database) replaceDatabase(damaged *pebble.DB) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pebble != damaged {
		return
	}
	_ = damaged.Close() // It flushes the log, and may repeat the corruption error.
	err := d.renameToSource()
	if err == nil {
		err = d.rebuildDatabase()
	}
	if err != nil {
		pebblelog.New(d.logger).Fatalf("cannot rebuild the damaged database; the next start tries again: %v", err)
	}
}

func (d *database) renameToSource() error {
	// An agent of format version 1 holds only Pebble's lock.
	lock, err := pebble.LockDirectory(d.directory, d.fileSystem)
	if err != nil {
		return fmt.Errorf("lock the database (is another agent running with the same --home?): %w", err)
	}
	return errors.Join(lock.Close(), d.renameDurably(d.directory, d.directory+sourceSuffix))
}

func (d *database) rebuildDatabase() error {
	source, removed := d.directory+sourceSuffix, d.directory+removedSuffix
	records, err := d.readVersion1Records(source)
	if err == nil && records == nil {
		records, err = d.salvageRecords(source)
		d.logger.Warn("the database is damaged, and is rebuilt from its intact records", "record_count", len(records))
	}
	if err != nil {
		return err
	}
	if err := errors.Join(d.fileSystem.RemoveAll(d.directory), d.fileSystem.RemoveAll(removed)); err != nil {
		return err
	}
	database, err := d.openPebble(d.directory, false)
	if err != nil {
		return err
	}
	if err = d.fillDatabase(database, records); err == nil {
		err = d.renameDurably(source, removed)
	}
	if err != nil {
		return errors.Join(err, database.Close())
	}
	d.pebble = database
	d.isDamaged.Store(false)
	d.removeReplacedDatabase()
	return nil
}

// removeReplacedDatabase also runs at each start, because that database may hold the generators of deleted mixes.
func (d *database) removeReplacedDatabase() {
	if err := d.fileSystem.RemoveAll(d.directory + removedSuffix); err != nil {
		d.logger.Warn("cannot remove the replaced database", "error", err)
	}
}

func (d *database) fillDatabase(database *pebble.DB, records map[string]envelope) error {
	if err := errors.Join(d.writeHeader(database), d.startSequence(database)); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if err := d.setIndexedValue(database, database, []byte(key), records[key].value); err != nil {
			return err
		}
	}
	return database.LogData(nil, pebble.Sync)
}

// setIndexedValue is setValue that also writes the indexes of a mix record.
func (d *database) setIndexedValue(database *pebble.DB, writer pebble.Writer, key, value []byte) error {
	if key[0] != prefixMix {
		return d.setValue(writer, key, value)
	}
	record := &storepb.MixRecord{}
	if err := proto.Unmarshal(value, record); err != nil {
		return err
	}
	return d.setMix(database, writer, record)
}

func (d *database) renameDurably(oldPath, newPath string) error {
	if err := d.fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return d.syncDirectory(d.fileSystem.PathDir(newPath))
}

// createDirectory creates directory and its missing parents durably.
func (d *database) createDirectory(directory string) error {
	parent := d.fileSystem.PathDir(directory)
	if _, err := d.fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return nil
	}
	return cmp.Or(d.createDirectory(parent), d.fileSystem.MkdirAll(directory, 0o700), d.syncDirectory(parent))
}

func (d *database) syncDirectory(path string) error {
	directory, err := d.fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
