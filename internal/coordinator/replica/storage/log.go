package storage

import (
	"fmt"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// maxCacheBytes bounds the entries kept in memory for applying and for followers.
const maxCacheBytes = 64 << 20

// entryLocation is the in-memory index record of one log entry.
type entryLocation struct {
	term, segment     uint64
	offset, sizeBytes int64
	// totalBytes is the running sum of sizeBytes up to and including this entry.
	totalBytes int64
	cached     *raftpb.Entry
}

// segmentLog is the Raft log: append-only segment files and an index in memory. It implements protocol.Log.
// One goroutine may write while others read.
type segmentLog struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64
	// writer and seal belong to the writing goroutine.
	seal   protocol.Seal
	writer *segmentWriter
	pool   *segmentPool

	// mutex guards the fields below. A reader holds it while it reads a segment, which delays the deletion.
	mutex sync.RWMutex
	state logState
	// entries[i] has index state.Base.Index+1+i.
	entries []entryLocation
	// evictedIndex is an index up to which no entry is cached.
	evictedIndex uint64
}

// appendTask makes task and values durable, and then task visible to readers.
func (l *segmentLog) appendTask(task protocol.AppendTask, values ...shortLivedValue) error {
	state := l.state
	if task.ShouldStartPurge {
		l.pool.purgeSegments(l.writer.Sequence)
	}
	if l.writer.offset >= l.segmentBytes || task.ShouldStartPurge {
		if err := l.rotateSegment(); err != nil {
			return err
		}
	}
	state.HardState = task.HardState
	if task.Snapshot != nil {
		l.writer.writeRecord(record{kind: kindReset})
		state.Base, state.Generation = task.Snapshot.Applied, task.Snapshot.Generation
	} else if task.TruncateIndex > state.Base.Index {
		term, err := l.Term(task.TruncateIndex)
		if err != nil {
			return fmt.Errorf("truncate at index %d: %w", task.TruncateIndex, err)
		}
		state.Base = protocol.Position{Term: term, Index: task.TruncateIndex}
	}
	locations := make([]entryLocation, len(task.Entries))
	for i, entry := range task.Entries {
		next := record{
			kind:      kindEntry,
			term:      entry.GetTerm(),
			index:     entry.GetIndex(),
			entryType: uint16(entry.GetType()),
			payload:   entry.GetData(),
		}
		locations[i] = entryLocation{
			term: next.term, segment: l.writer.Sequence, offset: l.writer.offset, sizeBytes: next.getSizeBytes(), cached: entry,
		}
		l.writer.writeRecord(next)
	}
	for i := range values {
		values[i].location = l.writer.writeValue(values[i].value)
	}
	if err := l.writer.commitGroup(encodeMarker(state, task.Seal)); err != nil {
		return err
	}
	l.seal = task.Seal
	l.pool.retireSegments(l.publishGroup(state, task.Snapshot != nil, locations))
	return nil
}

// publishGroup updates the index and returns the oldest segment that is still needed.
func (l *segmentLog) publishGroup(state logState, isReset bool, locations []entryLocation) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isReset {
		l.entries, l.evictedIndex = nil, 0
	} else {
		droppedCount := state.Base.Index - l.state.Base.Index
		clear(l.entries[:droppedCount])
		l.entries = l.entries[droppedCount:]
	}
	l.state = state
	for _, location := range locations {
		index := location.cached.GetIndex()
		l.entries = appendLocation(l.entries[:index-state.Base.Index-1], location)
		l.evictedIndex = min(l.evictedIndex, index-1)
	}
	l.evictLocked(l.findIndexLocked(protocol.LogSize{Bytes: maxCacheBytes, Entries: uint64(len(l.entries))}))
	if len(l.entries) == 0 {
		return l.writer.Sequence
	}
	return l.entries[0].segment
}

func appendLocation(entries []entryLocation, location entryLocation) []entryLocation {
	location.totalBytes = location.sizeBytes
	if len(entries) > 0 {
		location.totalBytes += entries[len(entries)-1].totalBytes
	}
	return append(entries, location)
}

func (l *segmentLog) rotateSegment() error {
	previous := l.writer
	header := segmentHeader{
		Sequence:      previous.Sequence + 1,
		PreviousBytes: previous.offset,
		FirstSequence: l.pool.getFirstSequence(),
	}
	// After a power loss, a spare can have its old name and its new contents, so it must be one that a replay skips.
	next, err := createSegment(l.fs, l.directory, header, encodeMarker(l.state, l.seal), l.pool.takeSpare(previous.FirstSequence))
	if err != nil {
		return err
	}
	l.writer = next
	return previous.finishSegment()
}

// locateEntryData returns the segment and the offset of the data of an applied entry, unless a snapshot has replaced the log.
func (l *segmentLog) locateEntryData(position protocol.Position) (segment uint64, offset int64, isPresent bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if position.Index <= l.state.Base.Index || position.Index > l.getLastIndexLocked() {
		return 0, 0, false
	}
	location := l.entries[position.Index-l.state.Base.Index-1]
	return location.segment, location.offset + recordHeaderBytes, location.term == position.Term
}

func (l *segmentLog) getLastIndexLocked() uint64 { return l.state.Base.Index + uint64(len(l.entries)) }

func (l *segmentLog) FirstIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state.Base.Index + 1, nil
}

func (l *segmentLog) LastIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.getLastIndexLocked(), nil
}

func (l *segmentLog) Term(index uint64) (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	switch base := l.state.Base; {
	case index < base.Index:
		return 0, raft.ErrCompacted
	case index == base.Index:
		return base.Term, nil
	case index > l.getLastIndexLocked():
		return 0, raft.ErrUnavailable
	default:
		return l.entries[index-base.Index-1].term, nil
	}
}

func (l *segmentLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if low <= l.state.Base.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndexLocked()+1 {
		return nil, raft.ErrUnavailable
	}
	locations := l.entries[low-l.state.Base.Index-1 : high-l.state.Base.Index-1]
	fittingCount := sort.Search(len(locations), func(i int) bool {
		return i > 0 && uint64(locations[i].totalBytes-locations[0].totalBytes+locations[0].sizeBytes) > maxBytes
	})
	entries := make([]*raftpb.Entry, 0, fittingCount)
	for len(entries) < fittingCount {
		rest := locations[len(entries):fittingCount]
		if rest[0].cached != nil {
			entries = append(entries, rest[0].cached)
			continue
		}
		loaded, err := l.readEntries(low+uint64(len(entries)), rest)
		if err != nil {
			return nil, markMissingData(err)
		}
		entries = append(entries, loaded...)
	}
	return entries, nil
}

// readEntries reads, with one call, the leading locations that are uncached and in the same segment.
func (l *segmentLog) readEntries(firstIndex uint64, locations []entryLocation) ([]*raftpb.Entry, error) {
	count := 1
	for count < len(locations) && locations[count].cached == nil && locations[count].segment == locations[0].segment {
		count++
	}
	first, last := locations[0], locations[count-1]
	path := getSegmentPath(l.fs, l.directory, first.segment)
	data, err := readFileRange(l.fs, path, first.offset, last.offset+last.sizeBytes-first.offset)
	if err != nil {
		return nil, fmt.Errorf("read log entry %d from %s: %w", firstIndex, path, err)
	}
	entries := make([]*raftpb.Entry, count)
	for i, location := range locations[:count] {
		index := firstIndex + uint64(i)
		stored, isValid := parseRecord(data[location.offset-first.offset:])
		if !isValid || stored.index != index || stored.term != location.term {
			return nil, newCorruptionError("log entry %d at offset %d of %s fails its checksum", index, location.offset, path)
		}
		entries[i] = &raftpb.Entry{
			Term: new(stored.term), Index: &index, Type: raftpb.EntryType(stored.entryType).Enum(), Data: stored.payload,
		}
	}
	return entries, nil
}

func (l *segmentLog) FindTruncationIndex(limit protocol.LogSize) uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.findIndexLocked(limit)
}

func (l *segmentLog) findIndexLocked(limit protocol.LogSize) uint64 {
	count := len(l.entries)
	return l.state.Base.Index + uint64(sort.Search(count, func(i int) bool {
		keptBytes := l.entries[count-1].totalBytes - l.entries[i].totalBytes + l.entries[i].sizeBytes
		return uint64(count-i) <= limit.Entries && uint64(keptBytes) <= limit.Bytes
	}))
}

func (l *segmentLog) EvictCache(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.evictLocked(index)
}

func (l *segmentLog) evictLocked(index uint64) {
	base := l.state.Base.Index
	for l.evictedIndex = max(l.evictedIndex, base); l.evictedIndex < min(index, l.getLastIndexLocked()); l.evictedIndex++ {
		l.entries[l.evictedIndex-base].cached = nil
	}
}
