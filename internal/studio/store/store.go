// Package store holds a studio agent's state in one Pebble database.
//
// Writes reach the log in call order and are durable after the next Sync. Concurrent Sync calls share one fsync. So a
// crash loses a suffix of the unsynced writes, and never an earlier write without the later ones.
//
// Keys begin with one byte. Numbers are big-endian, so that keys sort by them.
//
//	f                    format version
//	s                    studio and cluster that own the store
//	c                    highest mix number copied from the coordinator's list
//	m mix                storepb.MixRecord
//	i id                 number of the studio's own mix with that ID
//	l mix                present while the mix is live
//	v mix version        apiv1.GetVersionsResponse, while the mix is live
//	d mix                storepb.Delta, while the mix is live
//	g mix                storepb.Generator; removed only when a designer deletes the mix
//	b model              pretrained base generator
//	w model 0x00 studio  warm start of a style
//	e time sequence      apiv1.LedgerEntry
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/pki"
)

// FormatVersion is the version of the keys and records that this release writes.
const FormatVersion = 1

const (
	prefixFormat    = 'f'
	prefixOwner     = 's'
	prefixCursor    = 'c'
	prefixMix       = 'm'
	prefixID        = 'i'
	prefixLive      = 'l'
	prefixVersion   = 'v'
	prefixDelta     = 'd'
	prefixGenerator = 'g'
	prefixBase      = 'b'
	prefixWarmStart = 'w'
	prefixLedger    = 'e'
)

// Store is safe for concurrent use. A getter returns nil for a record that does not exist.
type Store struct {
	database *pebble.DB
	owner    string
	logger   pebbleLogger
	// writeCount counts the completed writes. The first syncedCount of them are durable.
	writeCount, syncedCount atomic.Uint64
}

// GetDirectory returns the store's directory in a studio's home.
func GetDirectory(home string) string { return filepath.Join(pki.GetStateDirectory(home), "store") }

// FormatOwner returns the owner of the store of the studio that has credentials.
func FormatOwner(credentials *pki.Credentials) string {
	return fmt.Sprintf("%s in consortium %s", credentials.GetIdentity().Name, credentials.GetConsortiumID())
}

// Open opens or creates the store in directory, and locks it against other processes. owner identifies the studio and
// its cluster. Mix numbers are unique only within a cluster, so a store of another owner is refused.
func Open(fileSystem vfs.FS, directory, owner string, logger *slog.Logger) (*Store, error) {
	databaseLogger := pebbleLogger{logger.With("directory", directory)}
	database, err := pebble.Open(directory, &pebble.Options{
		FS: vfs.OnDiskFull(fileSystem, func() {
			databaseLogger.Fatalf("the disk of the state directory is full; free some space and start the agent again")
		}),
		// The default format takes damage to synced writes for the end of the log, and drops all later ones.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		Logger:             databaseLogger,
		// The default is fatal. The read that found the corruption returns an error, and the other records stay readable.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			databaseLogger.Errorf("%s is corrupt; move the state directory away, and then restore a backup or start the agent, which rebuilds it", info.Path)
		}},
	})
	if pebble.IsCorruptionError(err) {
		return nil, fmt.Errorf("the state directory %s is corrupt; move it away, and then restore a backup or start the agent, which rebuilds it: %w", directory, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open the state directory %s (is another agent running with the same --home?): %w", directory, err)
	}
	store := &Store{database: database, owner: owner, logger: databaseLogger}
	if err := store.checkHeader(); err != nil {
		return nil, errors.Join(fmt.Errorf("state directory %s: %w", directory, err), database.Close())
	}
	return store, nil
}

func (s *Store) checkHeader() error {
	version, err := s.getNumber([]byte{prefixFormat})
	if err != nil {
		return err
	}
	if version == 0 {
		// Flush also replaces the first log file, which Pebble creates before it raises the format.
		return errors.Join(s.putValue([]byte{prefixOwner}, []byte(s.owner)), s.putNumber([]byte{prefixFormat}, FormatVersion), s.database.Flush())
	}
	if version > FormatVersion {
		return fmt.Errorf("format version %d is newer than %d; install a newer sketchmix", version, FormatVersion)
	}
	storedOwner, err := s.getValue([]byte{prefixOwner})
	if err == nil && string(storedOwner) != s.owner {
		return fmt.Errorf("it belongs to %s, but the identity is %s; use another --home", storedOwner, s.owner)
	}
	return err
}

// Sync makes all earlier writes durable.
func (s *Store) Sync() error {
	writeCount := s.writeCount.Load()
	err := s.commitBatch(pebble.Sync, func(batch *pebble.Batch) error { return batch.LogData(nil, nil) })
	if err == nil {
		s.syncedCount.Store(writeCount) // A concurrent Sync may lower the count, which only costs SyncThrough an fsync.
	}
	return err
}

// GetWriteCount returns the number of writes that have completed since Open.
func (s *Store) GetWriteCount() uint64 { return s.writeCount.Load() }

// SyncThrough makes the first writeCount writes durable. It needs no fsync if an earlier Sync has covered them.
func (s *Store) SyncThrough(writeCount uint64) error {
	if s.syncedCount.Load() >= writeCount {
		return nil
	}
	return s.Sync()
}

// Close syncs and closes the store.
func (s *Store) Close() error { return errors.Join(s.Sync(), s.database.Close()) }

// ExportRecords visits a consistent snapshot of all records but the header. Its arguments are valid only during the call.
func (s *Store) ExportRecords(visit func(key, value []byte) error) error {
	return visitRange(s.database, keyRange{}, func(key, value []byte) error {
		if key[0] == prefixFormat || key[0] == prefixOwner {
			return nil
		}
		return visit(key, value)
	})
}

// ImportRecord stores a record of ExportRecords.
func (s *Store) ImportRecord(key, value []byte) error { return s.putValue(key, value) }

// GetOwner returns the owner that Open was given.
func (s *Store) GetOwner() string { return s.owner }

// GetBase returns the pretrained base generator of model.
func (s *Store) GetBase(model string) ([]byte, error) {
	return s.getValue(makeTextKey(prefixBase, model))
}

// PutBase stores the pretrained base generator of model.
func (s *Store) PutBase(model string, base []byte) error {
	return s.putValue(makeTextKey(prefixBase, model), base)
}

// GetWarmStart returns what was last learned of studio's style with model.
func (s *Store) GetWarmStart(model, studio string) ([]byte, error) {
	return s.getValue(makeTextKey(prefixWarmStart, model+"\x00"+studio))
}

// PutWarmStart stores what was learned of studio's style with model.
func (s *Store) PutWarmStart(model, studio string, warmStart []byte) error {
	return s.putValue(makeTextKey(prefixWarmStart, model+"\x00"+studio), warmStart)
}

func makeTextKey(prefix byte, text string) []byte { return append([]byte{prefix}, text...) }

func makeKey(prefix byte, numbers ...uint64) []byte {
	key := []byte{prefix}
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func (s *Store) getValue(key []byte) ([]byte, error) {
	value, closer, err := s.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// commitBatch is the only path of a write. Pebble panics, with its locks held, once its log has failed.
func (s *Store) commitBatch(options *pebble.WriteOptions, fill func(*pebble.Batch) error) error {
	defer func() {
		if cause := recover(); cause != nil {
			s.logger.Fatalf("cannot write to the state directory: %v", cause)
		}
	}()
	batch := s.database.NewBatch()
	err := fill(batch)
	if err == nil {
		err = batch.Commit(options)
		s.writeCount.Add(1)
	}
	return errors.Join(err, batch.Close())
}

func (s *Store) putValue(key, value []byte) error {
	return s.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error { return batch.Set(key, value, nil) })
}

// getNumber returns 0 for a key that does not exist.
func (s *Store) getNumber(key []byte) (uint64, error) {
	value, err := s.getValue(key)
	number, _ := binary.Uvarint(value)
	return number, err
}

func (s *Store) putNumber(key []byte, number uint64) error {
	return s.putValue(key, binary.AppendUvarint(nil, number))
}

// messagePointer is the pointer type of the generated message T.
type messagePointer[T any] interface {
	*T
	proto.Message
}

func getMessage[T any, P messagePointer[T]](store *Store, key []byte) (P, error) {
	value, err := store.getValue(key)
	if value == nil {
		return nil, err
	}
	message := P(new(T))
	return message, proto.Unmarshal(value, message)
}

func (s *Store) putMessage(key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return s.putValue(key, value)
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

// visitRange calls visit with a key and a value that are valid only during the call.
func visitRange(reader pebble.Reader, keys keyRange, visit func(key, value []byte) error) error {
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
	return errors.Join(err, iterator.Close())
}

func visitMessages[T any, P messagePointer[T]](store *Store, keys keyRange, visit func(P) error) error {
	return visitRange(store.database, keys, func(key, value []byte) error {
		message := P(new(T))
		if err := proto.Unmarshal(value, message); err != nil {
			return fmt.Errorf("record %x is corrupt: %w", key, err)
		}
		return visit(message)
	})
}

type pebbleLogger struct{ logger *slog.Logger }

func (p pebbleLogger) Infof(format string, arguments ...any) {
	p.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (p pebbleLogger) Errorf(format string, arguments ...any) {
	p.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf ends the process, because Pebble cannot continue. After a panic, which an HTTP handler's server recovers from,
// every later write would block.
func (p pebbleLogger) Fatalf(format string, arguments ...any) {
	p.Errorf(format, arguments...)
	os.Exit(1)
}
