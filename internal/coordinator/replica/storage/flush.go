package storage

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// The callers of this file's functions hold a reference to the store.

// flushWrites makes every write that was committed before the call durable, and unpins the segments that no longer hold
// a value.
func (s *store) flushWrites() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if err := errors.Join(s.moveSparseValues(), s.drainBuffer()); err != nil {
		return err
	}
	s.drainMutex.Lock()
	unusedCount := len(s.unusedSegments)
	s.drainMutex.Unlock()
	if err := s.db.Flush(); err != nil {
		return err
	}
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	for _, segment := range s.unusedSegments[:unusedCount] {
		segment.releasePin()
	}
	s.unusedSegments = slices.Delete(s.unusedSegments, 0, unusedCount)
	return nil
}

// moveSparseValues copies values from the log to the write buffer. Only flushWrites releases a pin, so it reads without a lock.
func (s *store) moveSparseValues() error {
	type move struct {
		logValue
		key     string
		segment *pinnedSegment
	}
	var moves []move
	s.bufferMutex.RLock()
	for _, key := range s.logValues.selectSparseValues(s.log.segmentBytes) {
		value := s.logValues.values[key]
		moves = append(moves, move{logValue: value, key: key, segment: s.logValues.segments[value.segment].pinnedSegment})
	}
	s.bufferMutex.RUnlock()
	for _, next := range moves {
		data, err := next.readBytes(next.segment, new([]byte))
		if err != nil {
			return err
		}
		s.bufferMutex.Lock()
		if s.logValues.values[next.key] == next.logValue {
			s.logValues.removeValue(next.key)
			s.active.addWrite(next.key, data)
		}
		s.bufferMutex.Unlock()
	}
	return nil
}

// drainBuffer moves every write that was committed before the call to db.
func (s *store) drainBuffer() error {
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	return s.drainBufferLocked()
}

// drainFullBuffer is drainBuffer if the buffer has reached maxBufferBytes.
func (s *store) drainFullBuffer() error {
	s.bufferMutex.RLock()
	isFull := s.active.countBytes() >= maxBufferBytes
	s.bufferMutex.RUnlock()
	if isFull {
		return s.drainBuffer()
	}
	return nil
}

// swapBuffers completes the active buffer with the deferred writes, and makes it the draining one. writes is nil if
// there is nothing to drain. checkpoint is nil if it only holds values that have moved from the log.
func (s *store) swapBuffers() (writes *writeBuffer, logValues []byte, checkpoint *protocol.Checkpoint) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.bufferMutex.Lock()
	defer s.bufferMutex.Unlock()
	if s.deferredWrite != nil && s.drainErr == nil {
		s.drainErr = s.deferredWrite(func(key, value []byte) { s.active.addWrite(string(key), value) })
		s.deferredWrite = nil
	}
	if s.drainErr != nil || s.checkpoint == nil && s.active.countBytes() == 0 {
		return nil, nil, nil
	}
	s.shortLivedMutex.Lock()
	s.shortLived = nil
	s.shortLivedMutex.Unlock()
	writes, checkpoint = s.active, s.checkpoint
	s.active, s.draining, s.checkpoint = new(writeBuffer), writes, nil
	s.unusedSegments = append(s.unusedSegments, s.logValues.takeEmptySegments()...)
	return writes, s.logValues.encodeValues(), checkpoint
}

func (s *store) drainBufferLocked() error {
	writes, logValues, checkpoint := s.swapBuffers()
	if writes == nil {
		return s.drainErr
	}
	batch := s.db.NewBatchWithSize(writes.countBytes() + len(logValues) + 4<<10)
	s.drainErr = errors.Join(writes.encodeWrites(s.db, batch), batch.Set([]byte(logValuesKey), logValues, nil))
	if s.drainErr == nil && checkpoint != nil {
		s.drainErr = writeCheckpoint(batch, *checkpoint)
	}
	if s.drainErr == nil {
		s.drainErr = batch.Commit(pebble.NoSync)
	}
	if s.drainErr = errors.Join(s.drainErr, batch.Close()); s.drainErr == nil {
		s.bufferMutex.Lock()
		s.draining = new(writeBuffer)
		s.bufferMutex.Unlock()
	}
	return s.drainErr
}

// scanSnapshot visits the keys of db and of the log as of one instant after the call began, while writes continue.
func (s *store) scanSnapshot(visit func(key, value []byte) bool) error {
	s.drainMutex.Lock()
	err := s.drainBufferLocked()
	logValues, readErr := s.readLogValues()
	snapshot := s.db.NewSnapshot()
	s.drainMutex.Unlock()
	defer snapshot.Close()
	shouldContinue := true
	if err = errors.Join(err, readErr); err == nil {
		shouldContinue, err = scanLogValues(logValues, visit)
	}
	logValues.releasePins()
	if err != nil || !shouldContinue {
		return err
	}
	return scanKeys(snapshot, nil, func(key, value []byte) bool { return string(key) == logValuesKey || visit(key, value) })
}

func scanLogValues(index *logValueIndex, visit func(key, value []byte) bool) (shouldContinue bool, err error) {
	for _, key := range slices.Sorted(maps.Keys(index.values)) {
		value, err := index.readValue([]byte(key), new([]byte))
		if err != nil || !visit(buildUserKey([]byte(key)), value) {
			return false, err
		}
	}
	return true, nil
}
