// Package store holds the state that changes with every round: records in one Pebble database, and each generator in a file of its
// own. What must outlive the state directory is also in a table of package records (summaries.go).
//
// Writes of records reach the log in call order and are durable after the next Sync. Concurrent Sync calls share one fsync.
// So a crash loses a suffix of the unsynced writes, and never an earlier write without the later ones.
//
// Damage costs at most the damaged generator, mix record, ledger entry or event, and what can be downloaded or computed again.
// The store rebuilds a damaged database by itself (rebuild.go).
//
// Keys begin with one byte. Numbers are big-endian, so that keys sort by them. All values but those of f and s are in an
// envelope (envelope.go).
//
//	f                format version
//	s                studio and cluster that own the store
//	n                number of times that the database has been opened
//	c                highest mix number copied from the coordinator's list
//	m mix            storepb.MixRecord
//	i id             number of the studio's own mix with that ID
//	l mix            present while the mix is live
//	v mix version    apiv1.GetVersionsResponse, while the mix is live, from its latest checkpoint on
//	d mix            storepb.Delta, while the mix is live
//	t mix            storepb.TrainingState, while the mix is live
//	e time sequence  apiv1.LedgerEntry
//	a sequence       storepb.Event
//	x name           the state from which the events continue (events.go), the ledger's reservation, and unanswered requests
//	u mix            1 while the standby may lack the mix's end
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/pki"
)

// FormatVersion is the version of the keys, records and files that this release writes.
const FormatVersion = 4

// lockTimeout is how long Open waits for the lock, which another process's CheckUnlocked holds for a moment.
const lockTimeout, lockRetryInterval = 2 * time.Second, 20 * time.Millisecond

const (
	prefixFormat    = 'f'
	prefixOwner     = 's'
	prefixOpenCount = 'n'
	prefixCursor    = 'c'
	prefixMix       = 'm'
	prefixID        = 'i'
	prefixLive      = 'l'
	prefixVersion   = 'v'
	prefixDelta     = 'd'
	prefixTraining  = 't'
	prefixLedger    = 'e'

	prefixEvent      = 'a'
	prefixEventState = 'x'

	prefixUnreplicatedEnd = 'u'
)

// Store combines the parts of the state directory. It is safe for concurrent use. A getter returns nil for a record that does not exist.
type Store struct {
	*database
	*Mixes
	*Rounds
	*Ledger
	*Events

	Generators *Generators
}

// database is the Pebble database that the parts of a Store share.
type database struct {
	// generators receives those of a database of format version 1.
	generators       *Generators
	fileSystem       vfs.FS
	directory, owner string
	logger           *slog.Logger
	// lock excludes other processes, also while the database is closed for a rebuild.
	lock io.Closer
	// writeCount counts the completed writes. The first syncedCount of them are durable.
	writeCount, syncedCount atomic.Uint64
	// sequence is that of the latest envelope.
	sequence atomic.Uint64
	mixNames nameIndex
	// onChange is the argument of ObserveChanges.
	onChange atomic.Pointer[func(keys []string)]

	// mutex guards pebble. Each use of the database holds a read lock, and its replacement the write lock.
	mutex  sync.RWMutex
	pebble *pebble.DB
	// isDamaged is set when Pebble reports corruption, which a background compaction can find too.
	isDamaged atomic.Bool
}

// Open opens or creates the store whose database is in directory, and locks it against other processes. The generators are
// beside directory, on the operating system's file system. owner identifies the studio and its cluster. Mix numbers are
// unique only within a cluster, so a store of another owner is refused.
func Open(fileSystem vfs.FS, directory, owner string, logger *slog.Logger) (*Store, error) {
	store := newStore(fileSystem, directory, owner, logger.With("directory", directory))
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockRetryInterval) {
		if err := store.lockDirectory(); err == nil {
			return store.openParts()
		} else if time.Now().After(deadline) {
			return nil, err
		}
	}
}

// openParts returns s, or releases its lock.
func (s *Store) openParts() (*Store, error) {
	if err := s.openDatabase(); err != nil {
		return nil, errors.Join(fmt.Errorf("state directory %s: %w", s.directory, err), s.lock.Close())
	}
	s.removeReplacedDatabase()
	if err := errors.Join(s.Generators.removeInterruptedWrites(), s.restoreRecordsFromGenerators()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func newStore(fileSystem vfs.FS, directory, owner string, logger *slog.Logger) *Store {
	generators := &Generators{directory: directory, owner: owner, logger: logger}
	shared := &database{generators: generators, fileSystem: fileSystem, directory: directory, owner: owner, logger: logger}
	events := &Events{database: shared}
	return &Store{shared, &Mixes{database: shared, events: events}, &Rounds{shared}, &Ledger{shared}, events, generators}
}

func (d *database) lockDirectory() error {
	err := d.createDirectory(d.fileSystem.PathDir(d.directory))
	if err == nil {
		d.lock, err = d.fileSystem.Lock(d.directory + ".lock")
	}
	if err != nil {
		return fmt.Errorf("lock the state directory %s (is another agent running with the same --home?): %w", d.directory, err)
	}
	return nil
}

// Close syncs and closes the store.
func (s *Store) Close() error { return errors.Join(s.Sync(), s.pebble.Close(), s.lock.Close()) }

// GetDirectory returns the store's directory in a studio's home.
func GetDirectory(home string) string { return filepath.Join(pki.GetStateDirectory(home), "store") }

// FormatOwner returns the owner of the store of the studio that has credentials.
func FormatOwner(credentials *pki.Credentials) string {
	return JoinOwner(credentials.GetIdentity().Name, credentials.GetConsortiumID())
}

const ownerSeparator = " in consortium "

// JoinOwner returns the owner of a studio's store.
func JoinOwner(studio, consortiumID string) string { return studio + ownerSeparator + consortiumID }

// ParseOwner inverts JoinOwner.
func ParseOwner(owner string) (studio, consortiumID string) {
	studio, consortiumID, _ = strings.Cut(owner, ownerSeparator)
	return studio, consortiumID
}

// Sync makes all earlier writes durable.
func (s *Store) Sync() error {
	defer s.writeSummaries(false)
	return s.syncDatabase()
}

func (d *database) syncDatabase() error {
	writeCount := d.writeCount.Load()
	err := d.commitBatch(pebble.Sync, func(batch *pebble.Batch) error { return batch.LogData(nil, nil) })
	if err == nil {
		d.syncedCount.Store(writeCount) // A concurrent Sync may lower the count, which only costs SyncThrough an fsync.
	}
	return err
}

// GetWriteCount returns the number of writes that have completed since Open.
func (d *database) GetWriteCount() uint64 { return d.writeCount.Load() }

// SyncThrough makes the first writeCount writes durable. It needs no fsync if an earlier Sync has covered them.
func (s *Store) SyncThrough(writeCount uint64) error {
	if s.syncedCount.Load() >= writeCount {
		return nil
	}
	return s.Sync()
}

// GetOwner returns the owner that Open was given.
func (d *database) GetOwner() string { return d.owner }

func makeTextKey(prefix byte, text string) []byte { return append([]byte{prefix}, text...) }

func makeKey(prefix byte, numbers ...uint64) []byte {
	key := []byte{prefix}
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// getNumber returns 0 for a key that does not exist.
func (d *database) getNumber(key []byte) (uint64, error) {
	value, err := d.getValue(key)
	number, _ := binary.Uvarint(value)
	return number, err
}

func (d *database) putNumber(key []byte, number uint64) error {
	return d.putValue(key, binary.AppendUvarint(nil, number))
}

// messagePointer is the pointer type of the generated message T.
type messagePointer[T any] interface {
	*T
	proto.Message
}

func getMessage[T any, P messagePointer[T]](store *database, key []byte) (P, error) {
	value, err := store.getValue(key)
	if value == nil {
		return nil, err
	}
	message := P(new(T))
	return message, proto.Unmarshal(value, message)
}

func (d *database) putMessage(key []byte, message proto.Message) error {
	return d.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error { return d.setMessage(batch, key, message) })
}

func visitMessages[T any, P messagePointer[T]](store *database, keys keyRange, visit func(P) error) error {
	return store.visitRange(keys, func(key, value []byte) error {
		message := P(new(T))
		if err := proto.Unmarshal(value, message); err != nil {
			return fmt.Errorf("record %x is corrupt: %w", key, err)
		}
		return visit(message)
	})
}
