// Package records holds the facts of a studio's home that cannot be downloaded or computed again, in typed tables.
//
// One Update is one atomic, synced batch. Every record has a version, and a deletion leaves a tombstone, so any two sets of
// records merge by key into the same result, in any order. That one rule restores a backup, and
// reconciles the home's two files (file.go), of which either may be lost, damaged or rolled back.
package records

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// FormatVersion is the latest version of the files and of the tables' values.
	FormatVersion = 5
	// baseFormatVersion is that of a file without a record of tableFormatVersions.
	baseFormatVersion = 4
)

// tableFormatVersions holds the tables that a reader of baseFormatVersion must not ignore. It would accept suspended tokens.
var tableFormatVersions = map[string]int{"access-suspensions": 5}

// FileName is the name of the file in both the identity directory and the state directory.
const FileName = "records"

// lockTimeout exceeds the time for which a command, such as `studio share` without an agent, waits for the coordinator.
const lockTimeout, lockRetryInterval = 15 * time.Second, 20 * time.Millisecond

// ErrLocked is wrapped by the error of Open if another Store has the home for lockTimeout.
var ErrLocked = errors.New("an agent or another command is running with the same --home")

// Record is the latest value of one key.
type Record struct {
	Table   string `json:"table"`
	Key     string `json:"key"`
	Version uint64 `json:"version"`
	// Value is empty in a tombstone.
	Value json.RawMessage `json:"value,omitempty"`
}

func (r Record) isTombstone() bool { return len(r.Value) == 0 }

// supersedes is a total order of the records of one key: by version, then a tombstone, then by value.
func (r Record) supersedes(other Record) bool {
	if r.Version == other.Version && r.isTombstone() != other.isTombstone() {
		return r.isTombstone()
	}
	return cmp.Or(cmp.Compare(r.Version, other.Version), bytes.Compare(r.Value, other.Value)) > 0
}

// recordSet holds records by table and key.
type recordSet map[string]map[string]Record

func (s recordSet) lacks(record Record) bool {
	existing, exists := s[record.Table][record.Key]
	return !exists || record.supersedes(existing)
}

func (s recordSet) merge(records ...Record) {
	for _, record := range records {
		if s[record.Table] == nil {
			s[record.Table] = map[string]Record{}
		}
		if s.lacks(record) {
			s[record.Table][record.Key] = record
		}
	}
}

func (s recordSet) listSorted() (records []Record) {
	for _, table := range slices.Sorted(maps.Keys(s)) {
		for _, key := range slices.Sorted(maps.Keys(s[table])) {
			records = append(records, s[table][key])
		}
	}
	return records
}

// Store is safe for concurrent use. Reads are served from memory, and never wait for the disk.
type Store struct {
	logger *slog.Logger
	lock   *flock.Flock

	// writeMutex serializes batches, and guards the following fields. It is taken before mutex.
	writeMutex                 sync.Mutex
	files                      []*file
	isClosed, hasUnsyncedBatch bool
	// clock is the Unix time of the latest write, in microseconds. It rises with each write.
	clock uint64

	// mutex guards the following fields. A writer holds both mutexes, so either one suffices to read.
	mutex    sync.RWMutex
	records  recordSet
	onChange func([]Record)
}

// NewInMemory returns an empty store without files.
func NewInMemory() *Store { return &Store{records: recordSet{}} }

// CopyToMemory returns a snapshot of s as a store without files.
func (s *Store) CopyToMemory() *Store {
	snapshot := NewInMemory()
	snapshot.records.merge(s.ListRecords()...)
	return snapshot
}

// Open opens or creates the store of home, and locks it. Use migrate.OpenHome unless home has this release's format.
func Open(home string, logger *slog.Logger) (*Store, error) {
	store := NewInMemory()
	store.logger, store.lock = logger, flock.New(filepath.Join(home, FileName+".lock"))
	if err := atomicfile.CreateDirectory(home, 0o700); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), lockTimeout, ErrLocked)
	defer cancel()
	if isLocked, err := store.lock.TryLockContext(ctx, lockRetryInterval); !isLocked {
		return nil, fmt.Errorf("lock %s: %w", home, cmp.Or(context.Cause(ctx), err))
	}
	if err := store.loadFiles(ListPaths(home)); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// ListPaths returns the two files of the store of home.
func ListPaths(home string) []string {
	return []string{filepath.Join(pki.GetIdentityDirectory(home), FileName), filepath.Join(pki.GetStateDirectory(home), FileName)}
}

func (s *Store) loadFiles(paths []string) error {
	contents := make([]recordSet, len(paths))
	for i, path := range paths {
		loaded, records, err := loadFile(path)
		if err != nil {
			return err
		}
		s.files, contents[i] = append(s.files, loaded), recordSet{}
		contents[i].merge(records...)
		s.records.merge(records...)
	}
	merged := s.records.listSorted()
	for i, loaded := range s.files {
		if loaded.isDamaged {
			s.logger.Warn("a record file is damaged, and is rewritten from its intact records and the other file", "path", loaded.path)
		}
		if loaded.isDamaged || slices.ContainsFunc(merged, contents[i].lacks) {
			s.logWriteError(loaded, loaded.rewrite(merged))
		}
	}
	return nil
}

func (s *Store) logWriteError(failed *file, err error) {
	if err != nil {
		s.logger.Warn("cannot write a record file; the next change tries again", "path", failed.path, "error", err)
	}
}

// Close releases the lock.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isClosed = true
	if s.lock == nil {
		return nil
	}
	return s.lock.Close()
}

// Update commits the writes of fill atomically and durably, unless fill returns an error. Updates run one at a time, so fill
// may read, decide and write without another lock. It must not call Update.
func (s *Store) Update(fill func(*Batch) error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return errors.New("the record store is closed")
	}
	batch := &Batch{committed: s.records, writes: recordSet{}, clock: &s.clock}
	if err := fill(batch); err != nil || batch.err != nil {
		return cmp.Or(err, batch.err)
	}
	writes := batch.writes.listSorted()
	if len(writes) > 0 || (s.hasUnsyncedBatch && !batch.skipsSync) {
		if err := s.writeFilesLocked(writes, batch); err != nil {
			return err
		}
		s.hasUnsyncedBatch = batch.skipsSync
	}
	if len(writes) > 0 {
		s.mutex.Lock()
		if s.records.merge(writes...); s.onChange != nil {
			s.onChange(writes)
		}
		s.mutex.Unlock()
	}
	for _, callback := range batch.commitCallbacks {
		callback()
	}
	return nil
}

// writeFilesLocked succeeds if writes are durable in at least one file.
func (s *Store) writeFilesLocked(writes []Record, batch *Batch) error {
	errs := make([]error, len(s.files))
	var writers sync.WaitGroup
	for i, target := range s.files {
		writers.Go(func() {
			errs[i] = target.commit(writes, batch)
			s.logWriteError(target, errs[i])
		})
	}
	writers.Wait()
	if len(errs) == 0 || slices.Contains(errs, nil) {
		return nil
	}
	return fmt.Errorf("cannot store the change: %w", errors.Join(errs...))
}

// ListRecords returns a snapshot of all tables, with their tombstones, sorted by table and key.
func (s *Store) ListRecords() []Record {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.records.listSorted()
}

// ObserveChanges passes the writes of each later batch to onChange, before any reader sees them. onChange must not call s.
func (s *Store) ObserveChanges(onChange func([]Record)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.onChange = onChange
}

// FindRecord returns the value or the tombstone of a key, or the zero Record.
func FindRecord(reader Reader, table, key string) Record { return reader.getRecord(table, key) }

func (s *Store) getRecord(table, key string) Record {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.records[table][key]
}

func (s *Store) copyTable(table string) map[string]Record {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return maps.Clone(s.records[table])
}
