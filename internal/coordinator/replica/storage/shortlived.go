package storage

// A large value that is replaced after one round would cost Pebble four copies, new disk blocks and a later rewrite of its blob
// file. So it waits in the write buffer only until the next write to the log, which includes it. From then on it is a value
// in the log, like a delta.

const (
	// A value below 1/minShortLivedDivisor of a segment, 4 KiB, is often replaced before the next flush, and stays in the buffer.
	minShortLivedDivisor = 4096
	// maxShortLivedBytes bounds what one write to the log adds to its entries.
	maxShortLivedBytes = 8 << 20
)

// shortLivedValue is a write on its way to the log, which sets location.
type shortLivedValue struct {
	bufferedWrite
	location logValue
}

// takeShortLivedValues returns the oldest values that wait for the log.
func (s *store) takeShortLivedValues() (taken []shortLivedValue) {
	s.shortLivedMutex.Lock()
	defer s.shortLivedMutex.Unlock()
	for sizeBytes := 0; len(s.shortLived) > 0 && sizeBytes < maxShortLivedBytes; s.shortLived = s.shortLived[1:] {
		taken, sizeBytes = append(taken, shortLivedValue{bufferedWrite: s.shortLived[0]}), sizeBytes+len(s.shortLived[0].value)
		s.shortLived[0] = bufferedWrite{}
	}
	return taken
}

// writeValue adds a value to the open group.
func (w *segmentWriter) writeValue(value []byte) logValue {
	location := logValue{segment: w.Sequence, offset: uint64(w.offset + recordHeaderBytes), sizeBytes: uint32(len(value))}
	w.writeRecord(record{kind: kindValue, payload: value})
	location.checksum = getPayloadChecksum(w.header)
	return location
}

// replaceWithLogValues takes values that are durable in the log. It skips those that were replaced or drained meanwhile.
func (s *store) replaceWithLogValues(values []shortLivedValue) error {
	s.bufferMutex.Lock()
	defer s.bufferMutex.Unlock()
	for _, written := range values {
		current, _ := s.active.findWrite([]byte(written.key))
		if len(current) == len(written.value) && &current[0] == &written.value[0] {
			if err := s.logValues.addValue(written.key, written.location); err != nil {
				return err
			}
			s.active.addWrite(written.key, nil) // Pebble may hold an older value.
		}
	}
	return nil
}
