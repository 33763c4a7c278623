package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const (
	// userKeyPrefix precedes the state machine's keys, which separates them from checkpointKey.
	userKeyPrefix = 'u'
	checkpointKey = "checkpoint"

	// maxBufferBytes bounds the write buffer when a flush is late, or when the writes are much larger than their commands.
	maxBufferBytes = 96 << 20
	memTableBytes  = 16 << 20
	// Pebble subtracts its memtables and the batch that it is flushing from the block cache.
	blockCacheBytes = 80 << 20
	// separatedValueBytes is the size from which a value goes to a blob file, where compactions do not rewrite it.
	separatedValueBytes = 2 << 10
)

// ErrStoreClosed reports a read of a store that a snapshot has replaced or whose node has stopped.
var ErrStoreClosed = errors.New("the state store was closed or replaced by a snapshot; retry")

// store holds the state machine's keys. It has no write-ahead log: after a crash it reverts to its last flush,
// and the Raft log is replayed from there. It implements kv.Reader.
//
// Writes collect in a buffer, so that a value that is replaced or deleted before the next flush never reaches Pebble.
// A whole buffer and its checkpoint enter Pebble in one batch, so Pebble always holds the state at one log index.
type store struct {
	db *pebble.DB
	// referenceCount is one for the owner plus one for each running operation. At zero the database closes.
	referenceCount atomic.Int64
	onClosed       func(error)
	// onCorruption exists because Pebble's DataCorruption event misses reads of blob files.
	onCorruption func(error)

	bufferMutex sync.RWMutex // guards the three fields below
	// active takes the writes. draining is older, and is empty unless drainBuffer is writing it to db.
	active, draining *writeBuffer
	// checkpoint describes the store with active. It is nil if nothing was committed since the last drain.
	checkpoint *protocol.Checkpoint

	drainMutex sync.Mutex // is held during a drain, and guards drainErr
	// drainErr fails every later drain, which would otherwise advance the checkpoint past the lost writes.
	drainErr error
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
		MemTableStopWritesThreshold: 8,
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
	opened := &store{db: db, onCorruption: options.OnBackgroundError, active: new(writeBuffer), draining: new(writeBuffer)}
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
		var isBuffered bool
		if value, isBuffered = s.findBufferedValue(key); !isBuffered {
			value, err = getValue(db, buildUserKey(key))
		}
		return err
	})
	return value, err
}

func (s *store) findBufferedValue(key []byte) ([]byte, bool) {
	s.bufferMutex.RLock()
	defer s.bufferMutex.RUnlock()
	if value, isBuffered := s.active.findWrite(key); isBuffered {
		return value, true
	}
	return s.draining.findWrite(key)
}

// Scan treats a nil upper as unbounded.
func (s *store) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.useDatabase(func(db *pebble.DB) error {
		writes := map[string][]byte{}
		s.bufferMutex.RLock()
		s.draining.copyRange(writes, lower, upper)
		s.active.copyRange(writes, lower, upper)
		snapshot := db.NewSnapshot()
		s.bufferMutex.RUnlock()
		err := mergeScan(writes, func(visit func(key, value []byte) bool) error { return scanUserKeys(snapshot, lower, upper, visit) }, visit)
		return errors.Join(err, snapshot.Close())
	})
}

// commitWrites makes writes visible, together with the checkpoint that they lead to.
func (s *store) commitWrites(writes *writeBuffer, checkpoint protocol.Checkpoint) error {
	s.bufferMutex.Lock()
	for key, value := range writes.visitWrites {
		s.active.addWrite(key, value)
	}
	s.checkpoint = &checkpoint
	isFull := s.active.sizeBytes >= maxBufferBytes
	s.bufferMutex.Unlock()
	if isFull {
		return s.drainBuffer()
	}
	return nil
}

// drainBuffer moves every write that was committed before the call to db. The caller holds a reference.
func (s *store) drainBuffer() error {
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	if s.drainErr != nil {
		return s.drainErr
	}
	s.bufferMutex.Lock()
	writes, checkpoint := s.active, s.checkpoint
	s.active, s.draining, s.checkpoint = new(writeBuffer), writes, nil
	s.bufferMutex.Unlock()
	if checkpoint == nil {
		return nil
	}
	batch := s.db.NewBatchWithSize(writes.sizeBytes + 4<<10)
	if s.drainErr = errors.Join(writes.encodeWrites(batch), writeCheckpoint(batch, *checkpoint)); s.drainErr == nil {
		s.drainErr = batch.Commit(pebble.NoSync)
	}
	if s.drainErr = errors.Join(s.drainErr, batch.Close()); s.drainErr == nil {
		s.bufferMutex.Lock()
		s.draining = new(writeBuffer)
		s.bufferMutex.Unlock()
	}
	return s.drainErr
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
