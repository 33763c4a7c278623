package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/common/parallel"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// maxBufferBytes bounds the write buffer when a flush is late, or when the writes are much larger than their commands.
const maxBufferBytes = 96 << 20

// ErrStoreClosed reports a read of a store that a snapshot has replaced or whose node has stopped.
var ErrStoreClosed = errors.New("the state store was closed or replaced by a snapshot; retry")

// store holds the state machine's keys. It has no write-ahead log: after a crash it reverts to its last flush,
// and the Raft log is replayed from there. It implements kv.Reader.
//
// Writes collect in a buffer, so that a value that is replaced or deleted before the next flush never reaches Pebble.
// A whole buffer, the index of the values in the log and their checkpoint enter Pebble in one batch, so Pebble always
// holds the state at one log index.
type store struct {
	db        *pebble.DB
	fs        vfs.FS
	path      string
	directory io.Closer
	log       *segmentLog
	// referenceCount is one for the owner plus one for each running operation. At zero the database closes.
	referenceCount atomic.Int64
	onClosed       func(error)
	// onCorruption exists because Pebble's DataCorruption event misses reads of blob files.
	onCorruption func(error)

	applyMutex    sync.Mutex // is held while a batch is applied, and guards deferredWrite; it is locked after drainMutex
	deferredWrite kv.DeferredWrite

	bufferMutex sync.RWMutex // guards the four fields below
	// active takes the writes. draining is older, and is empty unless drainBuffer is writing it to db.
	active, draining *writeBuffer
	// A key of logValues has no value in the buffers or in db.
	logValues *logValueIndex
	// checkpoint describes the store with active. It is nil if nothing was committed since the last drain.
	checkpoint *protocol.Checkpoint

	shortLivedMutex sync.Mutex // guards shortLived
	// shortLived are writes of active that wait for the log.
	shortLived []bufferedWrite

	rewriteMutex sync.Mutex // is held during rewriteValuesLocked
	flushMutex   sync.Mutex // is held during flushWrites
	drainMutex   sync.Mutex // is held during a drain, and guards the fields below
	// drainErr fails every later drain, which would otherwise advance the checkpoint past the lost writes.
	drainErr error
	// unusedSegments have no value in db, but may have one in its durable part.
	unusedSegments []*pinnedSegment
}

func openStore(options Options, path string, shouldCreate bool) (*store, error) {
	if shouldCreate {
		if err := createDirectory(options.FS, path); err != nil {
			return nil, err
		}
	}
	options.FS = blobVerifyingFS{blobFailureFS{bufferingFS{optionalSyncFS{options.FS}}, options.OnBackgroundError}}
	directory, err := options.FS.OpenDir(path)
	if err != nil {
		return nil, fmt.Errorf("open the state store %s: %w", path, markMissingData(err))
	}
	options.FS = manifestSyncingFS{FS: options.FS, directory: directory}
	db, err := openPebble(options, path, shouldCreate)
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	opened := &store{
		db: db, fs: options.FS, path: path, directory: directory, onCorruption: options.OnBackgroundError,
		active: new(writeBuffer), draining: new(writeBuffer), logValues: newLogValueIndex(nil),
	}
	opened.referenceCount.Store(1)
	return opened, nil
}

// loadLogValues must precede any other use of a store that takes commands.
func (s *store) loadLogValues(log *segmentLog) (err error) {
	s.log = log
	s.logValues, err = s.readLogValues()
	return err
}

// readLogValues returns the index in db. The caller releases its pins, also after an error.
func (s *store) readLogValues() (*logValueIndex, error) {
	index := newLogValueIndex(s.log.pool)
	data, err := getValue(s.db, []byte(logValuesKey))
	if err != nil {
		return index, err
	}
	return index, index.loadValues(data)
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
		s.logValues.releasePins()
		for _, segment := range s.unusedSegments {
			segment.releasePin()
		}
		s.onClosed(s.closeFiles())
	}
}

func (s *store) closeFiles() error { return errors.Join(s.db.Close(), s.directory.Close()) }

// closeStore releases the owner's reference. onClosed is called when the last operation has ended.
func (s *store) closeStore(onClosed func(error)) {
	s.onClosed = onClosed
	s.releaseReference()
}

func (s *store) Get(key []byte) ([]byte, error) { return s.getBuffered(key, new([]byte)) }

func (s *store) getBuffered(key []byte, buffer *[]byte) (value []byte, err error) {
	err = s.useDatabase(func(db *pebble.DB) error {
		var isKnown bool
		if value, isKnown, err = s.findRecentValue(key, buffer); !isKnown {
			value, err = getValue(db, buildUserKey(key))
		}
		return err
	})
	return value, err
}

// findRecentValue reports false if db has the answer.
func (s *store) findRecentValue(key []byte, buffer *[]byte) (value []byte, isKnown bool, err error) {
	s.bufferMutex.RLock()
	defer s.bufferMutex.RUnlock()
	if value, err = s.logValues.readValue(key, buffer); value != nil || err != nil {
		return value, true, err
	}
	if value, isKnown = s.active.findWrite(key); !isKnown {
		value, isKnown = s.draining.findWrite(key)
	}
	return value, isKnown, nil
}

// Scan treats a nil upper as unbounded.
func (s *store) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.useDatabase(func(db *pebble.DB) error {
		writes := map[string][]byte{}
		s.bufferMutex.RLock()
		s.draining.copyRange(writes, lower, upper)
		s.active.copyRange(writes, lower, upper)
		err := s.logValues.copyRange(writes, lower, upper)
		snapshot := db.NewSnapshot()
		s.bufferMutex.RUnlock()
		if err == nil {
			scan := func(visit func(key, value []byte) bool) error { return scanUserKeys(snapshot, lower, upper, visit) }
			err = mergeScan(writes, scan, visit)
		}
		return errors.Join(err, snapshot.Close())
	})
}

// commitBatch makes the writes of batch visible, together with the checkpoint that they lead to.
func (s *store) commitBatch(batch *storeBatch, checkpoint protocol.Checkpoint) error {
	if batch.deferredWrite != nil {
		s.deferredWrite = batch.deferredWrite
	}
	batch.computeChecksums()
	s.bufferMutex.Lock()
	defer s.bufferMutex.Unlock()
	s.checkpoint = &checkpoint
	s.shortLivedMutex.Lock()
	s.shortLived = append(s.shortLived, batch.shortLived...)
	s.shortLivedMutex.Unlock()
	// The partitions that have values in the log share its index. Each other one is independent.
	var logPartitions, otherPartitions []int
	for index := range batch.partitions {
		switch {
		case len(batch.partitions[index].writes) == 0:
		case s.logValues.isPartitionUsed[index] || batch.hasSuffixes[index]:
			logPartitions = append(logPartitions, index)
		default:
			otherPartitions = append(otherPartitions, index)
		}
	}
	return parallel.RunIndexes(1+len(otherPartitions), len(batch.commands)/commandsPerWorker, func(taskIndex int) error {
		if taskIndex == 0 {
			return s.commitLogValuesLocked(batch, logPartitions)
		}
		for key, value := range batch.partitions[otherPartitions[taskIndex-1]].writes {
			s.active.addWrite(key, value)
		}
		return nil
	})
}

func (s *store) commitLogValuesLocked(batch *storeBatch, partitions []int) (err error) {
	for _, index := range partitions {
		for key, value := range batch.partitions[index].writes {
			if wasInLog := s.logValues.removeValue(key); value != nil || !wasInLog {
				s.active.addWrite(key, value)
			}
		}
	}
	for key, index := range batch.suffixIndexes {
		err = errors.Join(err, s.insertSuffixLocked(key, batch.suffixes[index]))
	}
	return err
}

// insertSuffixLocked stores the value itself if it cannot refer to the log, so that even a failed commit is complete.
func (s *store) insertSuffixLocked(key string, suffix commandSuffix) error {
	err := errSegmentRemoved
	if segment, offset, isPresent := s.log.locateEntryData(suffix.entry); isPresent {
		err = s.logValues.addValue(key, logValue{
			segment: segment, offset: uint64(offset) + uint64(suffix.offset-len(suffix.value)),
			sizeBytes: uint32(len(suffix.value)), checksum: suffix.checksum,
		})
	}
	if err != nil {
		s.active.addWrite(key, bytes.Clone(suffix.value))
	}
	if errors.Is(err, errSegmentRemoved) { // A snapshot has replaced the log.
		return nil
	}
	return err
}
