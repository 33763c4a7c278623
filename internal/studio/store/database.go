package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/common/pebblelog"
)

const (
	// sequenceBitsPerOpen leaves each process 2^40 sequence numbers, all above those of the earlier processes.
	sequenceBitsPerOpen = 40
	// pageBytes bounds what visitRange reads ahead of its visitor.
	pageBytes = 64 << 10
)

func (d *database) openPebble(directory string, isReadOnly bool) (*pebble.DB, error) {
	logger := pebblelog.New(d.logger)
	options := &pebble.Options{
		FS: vfs.OnDiskFull(d.fileSystem, func() {
			logger.Fatalf("the disk of the state directory is full; free some space and start the agent again. " +
				"Until then, `sketchmix studio share` can still withdraw a style")
		}),
		// The default format takes damage to synced writes for the end of the log, and drops all later ones.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		Logger:             logger,
		ReadOnly:           isReadOnly,
		EventListener:      &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) { d.isDamaged.Store(true) }},
	}
	// A rebuild finds the envelopes in the raw files.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return pebble.Open(directory, options)
}

// readRawValue returns a value as Pebble holds it, or nil.
func readRawValue(database *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

func readValue(database *pebble.DB, key []byte) ([]byte, error) {
	raw, err := readRawValue(database, key)
	if raw == nil {
		return nil, err
	}
	decoded, _, err := decodeEnvelope(raw)
	return decoded.value, err
}

// checkHeader returns the format version, or 0 for an empty database.
func (d *database) checkHeader(database *pebble.DB) (uint64, error) {
	encoded, err := readRawValue(database, []byte{prefixFormat})
	version, _ := binary.Uvarint(encoded)
	if version == 0 {
		return 0, err
	}
	if err := checkFormatVersion(version); err != nil {
		return 0, err
	}
	owner, err := readRawValue(database, []byte{prefixOwner})
	if err != nil {
		return 0, err
	}
	return version, d.checkOwner(string(owner))
}

func checkFormatVersion(version uint64) error {
	if version > FormatVersion {
		return fmt.Errorf("format version %d is newer than %d; install a newer sketchmix", version, FormatVersion)
	}
	return nil
}

func (d *database) checkOwner(owner string) error {
	if owner != d.owner {
		return fmt.Errorf("it belongs to %s, but the identity is %s; use another --home, "+
			"or if the authority has been replaced, join again with --new-authority", owner, d.owner)
	}
	return nil
}

func (d *database) writeHeader(database *pebble.DB) error {
	return errors.Join(
		database.Set([]byte{prefixOwner}, []byte(d.owner), pebble.NoSync),
		database.Set([]byte{prefixFormat}, binary.AppendUvarint(nil, FormatVersion), pebble.NoSync),
		// Flush also replaces the first log file, which Pebble creates before it raises the format.
		database.Flush())
}

// startSequence reserves this process's sequence numbers.
func (d *database) startSequence(database *pebble.DB) error {
	key := []byte{prefixOpenCount}
	encoded, err := readValue(database, key)
	if err != nil {
		return err
	}
	openCount, _ := binary.Uvarint(encoded)
	d.sequence.Store((openCount + 1) << sequenceBitsPerOpen)
	return d.setValue(database, key, binary.AppendUvarint(nil, openCount+1))
}

// useDatabase calls use, and calls it again on a rebuilt database if the database is damaged.
func (d *database) useDatabase(use func(*pebble.DB) error) error {
	d.mutex.RLock()
	database := d.pebble
	err := use(database)
	d.mutex.RUnlock()
	if !isCorruption(err) && !d.isDamaged.Load() {
		return err
	}
	d.replaceDatabase(database)
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return use(d.pebble)
}

func (d *database) getValue(key []byte) (value []byte, err error) {
	err = d.useDatabase(func(database *pebble.DB) (err error) {
		value, err = readValue(database, key)
		return err
	})
	return value, err
}

// commitBatch is the only path of a write to an open store. Pebble panics, with its locks held, once its log has failed.
func (d *database) commitBatch(options *pebble.WriteOptions, fill func(*pebble.Batch) error) error {
	defer func() {
		if cause := recover(); cause != nil {
			pebblelog.New(d.logger).Fatalf("cannot write to the state directory: %v", cause)
		}
	}()
	return d.useDatabase(func(database *pebble.DB) error {
		batch := database.NewBatch()
		err := fill(batch)
		if err == nil {
			if onChange := d.onChange.Load(); onChange != nil {
				defer (*onChange)(listReplicatedKeys(batch))
			}
			hasWrites := batch.Count() > 0 // The batch of a sync has none.
			if err = batch.Commit(options); hasWrites {
				d.writeCount.Add(1)
			}
		}
		return errors.Join(err, batch.Close())
	})
}

func (d *database) setValue(writer pebble.Writer, key, value []byte) error {
	return writer.Set(key, encodeEnvelope(envelope{sequence: d.sequence.Add(1), key: key, value: value}), pebble.NoSync)
}

func (d *database) putValue(key, value []byte) error {
	return d.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error { return d.setValue(batch, key, value) })
}

func (d *database) deleteValue(key []byte) error {
	return d.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error { return batch.Delete(key, nil) })
}

// ErrStop is what a visitor returns to end an iteration without an error.
var ErrStop = errors.New("stop the iteration")

// keyRange is the keys from lower up to, and not including, upper.
type keyRange struct {
	lower, upper []byte
	isReversed   bool
}

func makePrefixRange(prefix byte) keyRange {
	return keyRange{lower: []byte{prefix}, upper: []byte{prefix + 1}}
}

// visitRawRange calls visit with a key and a raw value that are valid only during the call.
func visitRawRange(reader pebble.Reader, keys keyRange, visit func(key, raw []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper})
	if err != nil {
		return err
	}
	seek, advance := iterator.First, iterator.Next
	if keys.isReversed {
		seek, advance = iterator.Last, iterator.Prev
	}
	for isValid := seek(); isValid && err == nil; isValid = advance() {
		err = visit(iterator.Key(), iterator.Value())
	}
	if errors.Is(err, ErrStop) {
		err = nil
	}
	return cmp.Or(err, iterator.Close())
}

// visitRange reads the range page by page and holds no lock during visit, so visit may use the store and may block.
func (d *database) visitRange(keys keyRange, visit func(key, value []byte) error) error {
	for {
		page, isLast, err := d.readPage(keys)
		for i := 0; i < len(page) && err == nil; i++ {
			err = visit(page[i].key, page[i].value)
		}
		switch {
		case errors.Is(err, ErrStop):
			return nil
		case err != nil || isLast:
			return err
		case keys.isReversed:
			keys.upper = page[len(page)-1].key
		default:
			keys.lower = slices.Concat(page[len(page)-1].key, []byte{0})
		}
	}
}

func (d *database) readPage(keys keyRange) (page []envelope, isLast bool, err error) {
	sizeBytes := 0
	err = d.useDatabase(func(database *pebble.DB) error {
		page, sizeBytes = nil, 0
		return visitRawRange(database, keys, func(_, raw []byte) error {
			decoded, _, err := decodeEnvelope(slices.Clone(raw))
			page = append(page, decoded)
			if sizeBytes += len(raw); err == nil && sizeBytes >= pageBytes {
				return ErrStop
			}
			return err
		})
	})
	return page, sizeBytes < pageBytes, err
}
