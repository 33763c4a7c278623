package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// logReplay rebuilds the index from segments, oldest first.
type logReplay struct {
	state logState
	seal  protocol.Seal
	// entries[i] has index firstIndex+i. It may start before state.Base.
	entries    []entryLocation
	firstIndex uint64
	// intactBytes is the length of the complete groups in the segment that was replayed last.
	intactBytes int64
}

// openLog verifies and indexes the log. Unless isReadOnly, it then starts a new segment, so that an interrupted write is never
// extended.
func openLog(fs vfs.FS, directory string, segmentBytes int64, isReadOnly bool) (*segmentLog, error) {
	oldest, newest, err := findSegments(fs, directory)
	if err != nil {
		return nil, err
	}
	pool, err := newSegmentPool(fs, directory, oldest)
	if err != nil {
		return nil, err
	}
	var replay logReplay
	var data []byte
	for sequence := oldest; sequence <= newest; sequence++ {
		path := getSegmentPath(fs, directory, sequence)
		data, err = readFile(fs, path)
		if err == nil {
			err = replay.replaySegment(data, sequence, sequence == oldest)
		}
		if err != nil {
			return nil, fmt.Errorf("log segment %s: %w", path, markMissingData(err))
		}
	}
	entries, err := replay.getLiveEntries()
	if err != nil {
		return nil, err
	}
	log := &segmentLog{fs: fs, directory: directory, segmentBytes: segmentBytes, pool: pool, state: replay.state, entries: entries}
	if log.seal = replay.seal; isReadOnly {
		return log, nil
	}
	if err := rewriteSegment(fs, directory, newest, data[:replay.intactBytes]); err != nil {
		return nil, err
	}
	header := segmentHeader{Sequence: newest + 1, PreviousBytes: replay.intactBytes, FirstSequence: oldest}
	if log.writer, err = createSegment(fs, directory, header, encodeMarker(replay.state, replay.seal), 0); err != nil {
		return nil, err
	}
	return log, nil
}

// rewriteSegment makes what was read from a segment durable. After a crash its last group can exist only in the page cache.
// A sync is not enough: after a failed one, Linux marks the pages clean and never writes them.
func rewriteSegment(fs vfs.FS, directory string, sequence uint64, data []byte) error {
	temporaryPath := fs.PathJoin(directory, temporarySegmentName)
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return renameDurably(fs, temporaryPath, getSegmentPath(fs, directory, sequence))
}

// findSegments returns the contiguous run of segments that ends with the newest and that its header requires. A gap
// ends the run, because a power loss can undo deletions in part.
func findSegments(fs vfs.FS, directory string) (oldest, newest uint64, err error) {
	sequences, err := listNumberedFiles(fs, directory, segmentNameFormat)
	if err != nil {
		return 0, 0, markMissingData(err)
	}
	if len(sequences) == 0 {
		return 0, 0, newCorruptionError("%s holds no log segment", directory)
	}
	newest = slices.Max(sequences)
	path := getSegmentPath(fs, directory, newest)
	data, err := readFileRange(fs, path, 0, recordHeaderBytes+int64(binary.Size(segmentHeader{})))
	var header segmentHeader
	if err == nil {
		header, _, err = parseSegmentHeader(data, newest)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("log segment %s: %w", path, markMissingData(err))
	}
	for oldest = newest; oldest > header.FirstSequence && slices.Contains(sequences, oldest-1); {
		oldest--
	}
	return oldest, newest, nil
}

// parseSegmentHeader takes the FirstSequence that format version 1 lacks as 0.
func parseSegmentHeader(data []byte, sequence uint64) (header segmentHeader, salt uint64, err error) {
	first, isValid := parseRecord(data)
	_, err = binary.Decode(slices.Concat(first.payload, make([]byte, 8)), binary.LittleEndian, &header)
	if err != nil || !isValid || header.Sequence != sequence {
		return header, 0, newCorruptionError("the segment header is damaged")
	}
	return header, first.salt, nil
}

// listNumberedFiles returns the numbers of the names in directory that format produces.
func listNumberedFiles(fs vfs.FS, directory, format string) ([]uint64, error) {
	names, err := fs.List(directory)
	var numbers []uint64
	for _, name := range names {
		var number uint64
		if _, scanErr := fmt.Sscanf(name, format, &number); scanErr == nil && name == fmt.Sprintf(format, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (r *logReplay) replaySegment(data []byte, sequence uint64, isOldest bool) error {
	header, salt, err := parseSegmentHeader(data, sequence)
	if err != nil {
		return err
	}
	if !isOldest && header.PreviousBytes != r.intactBytes {
		return newCorruptionError("the previous segment has %d intact bytes, expected %d", r.intactBytes, header.PreviousBytes)
	}
	r.intactBytes = 0
	var group []record
	for offset := int64(0); ; {
		next, isValid := parseRecord(data[offset:])
		if !isValid || next.salt != salt || next.groupOffset != uint64(r.intactBytes) {
			break
		}
		offset += next.getSizeBytes()
		if group = append(group, next); next.kind == kindMarker {
			if err := r.replayGroup(group, sequence); err != nil {
				return err
			}
			group, r.intactBytes = group[:0], offset
		}
	}
	if r.intactBytes == 0 || hasLaterGroup(data, salt, r.intactBytes) {
		return newCorruptionError("the write at offset %d was durable and fails its checksum", r.intactBytes)
	}
	return nil
}

func (r *logReplay) replayGroup(group []record, sequence uint64) error {
	offset := r.intactBytes
	for _, next := range group {
		switch next.kind {
		case kindSegment, kindValue:
		case kindReset:
			r.entries = nil
		case kindEntry:
			if len(r.entries) == 0 || next.index < r.firstIndex {
				r.entries, r.firstIndex = nil, next.index
			}
			if next.index > r.firstIndex+uint64(len(r.entries)) {
				return newCorruptionError("entry %d does not follow entry %d", next.index, r.firstIndex+uint64(len(r.entries))-1)
			}
			location := entryLocation{term: next.term, segment: sequence, offset: offset, sizeBytes: next.getSizeBytes()}
			r.entries = appendLocation(r.entries[:next.index-r.firstIndex], location)
		case kindMarker:
			var err error
			if r.state, r.seal, err = decodeMarker(next.payload); err != nil {
				return newCorruptionError("marker at offset %d: %w", offset, err)
			}
		default:
			return newCorruptionError("record at offset %d has unknown kind %d", offset, next.kind)
		}
		offset += next.getSizeBytes()
	}
	return nil
}

// getLiveEntries returns the entries after the base, and checks that none is missing.
func (r *logReplay) getLiveEntries() ([]entryLocation, error) {
	base, entries := r.state.Base.Index, r.entries
	if len(entries) > 0 {
		if r.firstIndex > base+1 {
			return nil, newCorruptionError("the log starts at index %d, expected %d", r.firstIndex, base+1)
		}
		entries = entries[min(base+1-r.firstIndex, uint64(len(entries))):]
	}
	if lastIndex := base + uint64(len(entries)); lastIndex < r.state.HardState.Commit {
		return nil, newCorruptionError("the log ends at index %d, before its commit index %d", lastIndex, r.state.HardState.Commit)
	}
	return entries, nil
}
