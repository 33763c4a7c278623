package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const (
	// userKeyPrefix precedes the state machine's keys, which separates them from checkpointKey.
	userKeyPrefix = 'u'
	checkpointKey = "checkpoint"

	// A value that is deleted before its memtable is flushed never reaches the disk a second time.
	memTableBytes   = 32 << 20
	blockCacheBytes = 32 << 20
	// separatedValueBytes is the size from which a value goes to a blob file, where compactions do not rewrite it.
	separatedValueBytes = 2 << 10
)

// ErrStoreClosed reports a read of a store that a snapshot has replaced or whose node has stopped.
var ErrStoreClosed = errors.New("the state store was closed or replaced by a snapshot; retry")

// store holds the state machine's keys. It has no write-ahead log: after a crash it reverts to its last flush,
// and the Raft log is replayed from there. It implements kv.Reader.
type store struct {
	db *pebble.DB
	// referenceCount is one for the owner plus one for each running operation. At zero the database closes.
	referenceCount atomic.Int64
	onClosed       func(error)
	// onCorruption exists because Pebble's DataCorruption event misses reads of blob files.
	onCorruption func(error)
}

func openStore(options Options, path string, shouldCreate bool) (*store, error) {
	pebbleOptions := &pebble.Options{
		FS:                          options.FS,
		ErrorIfExists:               shouldCreate,
		ErrorIfNotExists:            !shouldCreate,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   blockCacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		Logger:                      pebbleLogger{options.Logger},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if pebble.IsCorruptionError(err) {
					err = classifyError(err)
				}
				options.OnBackgroundError(err)
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				options.OnBackgroundError(classifyError(fmt.Errorf("%s: %w", info.Path, info.Details)))
			},
		},
	}
	pebbleOptions.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// The bulk of the data is entropy-coded already.
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	pebbleOptions.Experimental.FileCacheShards = 2
	pebbleOptions.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: separatedValueBytes, MaxBlobReferenceDepth: 32, TargetGarbageRatio: 0.5}
	}
	scheduler := &gatedScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
	pebbleOptions.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open(path, pebbleOptions)
	if err != nil {
		return nil, fmt.Errorf("open the state store %s: %w", path, err)
	}
	scheduler.enableCompactions()
	opened := &store{db: db, onCorruption: options.OnBackgroundError}
	opened.referenceCount.Store(1)
	return opened, nil
}

// gatedScheduler holds compactions back until Open has succeeded, because one that outlives a failed Open panics.
// It wraps Pebble's default scheduler, whose only exported constructor omits a timer that is not needed here: a
// compaction waits only while another runs, and the end of that one starts it.
type gatedScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	isEnabled atomic.Bool
}

func (s *gatedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isEnabled.Load() {
		return false, nil
	}
	return s.ConcurrencyLimitScheduler.TrySchedule()
}

func (s *gatedScheduler) enableCompactions() {
	s.isEnabled.Store(true)
	// Returning a grant starts the compaction that was held back.
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}

// useDatabase calls use unless the store is closed, and keeps it open meanwhile.
func (s *store) useDatabase(use func(*pebble.DB) error) error {
	for {
		count := s.referenceCount.Load()
		if count == 0 {
			return ErrStoreClosed
		}
		if s.referenceCount.CompareAndSwap(count, count+1) {
			defer s.releaseReference()
			err := use(s.db)
			if errors.Is(err, ErrCorrupt) {
				s.onCorruption(err)
			}
			return err
		}
	}
}

func (s *store) releaseReference() {
	if s.referenceCount.Add(-1) == 0 {
		s.onClosed(s.db.Close())
	}
}

// closeStore gives up the owner's reference. onClosed is called when the last operation has ended.
func (s *store) closeStore(onClosed func(error)) {
	s.onClosed = onClosed
	s.releaseReference()
}

func (s *store) Get(key []byte) (value []byte, err error) {
	err = s.useDatabase(func(db *pebble.DB) error {
		value, err = getValue(db, buildUserKey(key))
		return err
	})
	return value, err
}

func (s *store) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.useDatabase(func(db *pebble.DB) error { return scanUserKeys(db, lower, upper, visit) })
}

func buildUserKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), userKeyPrefix), key...)
}

func getValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, classifyError(err)
	}
	value = slices.Clone(value)
	return value, closer.Close()
}

// scanUserKeys treats a nil upper as unbounded.
func scanUserKeys(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) bool) error {
	bounds := &pebble.IterOptions{LowerBound: buildUserKey(lower), UpperBound: []byte{userKeyPrefix + 1}}
	if upper != nil {
		bounds.UpperBound = buildUserKey(upper)
	}
	return scanKeys(reader, bounds, func(key, value []byte) bool { return visit(key[1:], value) })
}

func scanKeys(reader pebble.Reader, bounds *pebble.IterOptions, visit func(key, value []byte) bool) error {
	iterator, err := reader.NewIter(bounds)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return classifyError(errors.Join(err, iterator.Close()))
}

func readCheckpoint(reader pebble.Reader) (checkpoint protocol.Checkpoint, err error) {
	data, err := getValue(reader, []byte(checkpointKey))
	if err == nil {
		err = json.Unmarshal(data, &checkpoint)
	}
	if err != nil {
		return checkpoint, fmt.Errorf("read the checkpoint of the state store: %w", err)
	}
	return checkpoint, nil
}

func writeCheckpoint(writer pebble.Writer, checkpoint protocol.Checkpoint) error {
	data, err := json.Marshal(checkpoint)
	if err != nil {
		return err
	}
	return writer.Set([]byte(checkpointKey), data, pebble.NoSync)
}

// storeBatch implements kv.Batch.
type storeBatch struct {
	batch *pebble.Batch
	// err is the first error of a write. It fails the commit.
	err error
}

func (b *storeBatch) Get(key []byte) ([]byte, error) { return getValue(b.batch, buildUserKey(key)) }

func (b *storeBatch) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return scanUserKeys(b.batch, lower, upper, visit)
}

func (b *storeBatch) Set(key, value []byte) {
	if len(key) >= maxKeyBytes || len(value) > maxValueBytes {
		b.err = fmt.Errorf("key of %d bytes or value of %d bytes exceeds the limit of %d or %d", len(key), len(value), maxKeyBytes-1, maxValueBytes)
		return
	}
	b.finishWrite(b.batch.SetDeferred(1+len(key), len(value)), key, value)
}

func (b *storeBatch) Delete(key []byte) { b.finishWrite(b.batch.DeleteDeferred(1+len(key)), key, nil) }

func (b *storeBatch) finishWrite(write *pebble.DeferredBatchOp, key, value []byte) {
	write.Key[0] = userKeyPrefix
	copy(write.Key[1:], key)
	copy(write.Value, value)
	if err := write.Finish(); b.err == nil {
		b.err = err
	}
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, values ...any) {
	l.logger.Debug("pebble: " + fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.logger.Error("pebble: " + fmt.Sprintf(format, values...))
}

// Fatalf must not return: Pebble calls it when it cannot write its manifest.
func (l pebbleLogger) Fatalf(format string, values ...any) {
	l.Errorf(format, values...)
	panic(fmt.Sprintf(format, values...))
}
