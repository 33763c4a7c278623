package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
)

// A delta lives until its round closes, and its bytes are in the log already. So the store only records where they are,
// and pins that segment. When the pinned segments are mostly garbage, the values of the emptiest move into Pebble.
// See journal/delta-storage.md.
//
// The store's key logValuesKey holds all records, in little-endian:
//
//	(segment uint64 | offset uint64 | sizeBytes uint32 | CRC-32C uint32 | keyBytes uint16 | key)*
const logValueHeaderBytes = 26

const (
	// Values move while more segments are pinned than pinnedPercent of the values' size plus extraPinnedCount.
	pinnedPercent    = 250
	extraPinnedCount = 4
	// maxMovedBytes bounds the values that one flush moves.
	maxMovedBytes = 32 << 20
)

// logValue locates a value in the log.
type logValue struct {
	segment, offset     uint64
	sizeBytes, checksum uint32
}

func (v logValue) readBytes(segment *pinnedSegment, buffer *[]byte) ([]byte, error) {
	*buffer = slices.Grow((*buffer)[:0], int(v.sizeBytes))
	data := (*buffer)[:v.sizeBytes]
	_, err := segment.ReadAt(data, int64(v.offset))
	if err == nil && crc32.Checksum(data, crcTable) != v.checksum {
		err = newCorruptionError("it fails its checksum")
	}
	if err != nil {
		return nil, fmt.Errorf("read the value of %d bytes at offset %d of log segment %d: %w",
			v.sizeBytes, v.offset, v.segment, markMissingData(err))
	}
	return data, nil
}

type segmentUsage struct {
	*pinnedSegment
	liveBytes int64
}

// logValueIndex holds the values that are only in the log. Its reads may be concurrent.
type logValueIndex struct {
	pool     *segmentPool
	values   map[string]logValue
	segments map[uint64]*segmentUsage
	// isPartitionUsed spares the reads and writes of other partitions a search.
	isPartitionUsed [partitionCount]bool
}

func newLogValueIndex(pool *segmentPool) *logValueIndex {
	return &logValueIndex{pool: pool, values: map[string]logValue{}, segments: map[uint64]*segmentUsage{}}
}

// addValue requires that key is absent.
func (index *logValueIndex) addValue(key string, value logValue) error {
	usage := index.segments[value.segment]
	if usage == nil {
		pinned, err := index.pool.pinSegment(value.segment)
		if err != nil {
			return err
		}
		usage = &segmentUsage{pinnedSegment: pinned}
		index.segments[value.segment] = usage
	}
	usage.liveBytes += int64(value.sizeBytes)
	index.values[key], index.isPartitionUsed[findPartition(key)] = value, true
	return nil
}

// removeValue reports whether key was present.
func (index *logValueIndex) removeValue(key string) bool {
	if !index.isPartitionUsed[findPartition(key)] {
		return false
	}
	value, isPresent := index.values[key]
	if isPresent {
		delete(index.values, key)
		index.segments[value.segment].liveBytes -= int64(value.sizeBytes)
	}
	return isPresent
}

// readValue returns nil if key is absent.
func (index *logValueIndex) readValue(key []byte, buffer *[]byte) ([]byte, error) {
	if !index.isPartitionUsed[findPartition(key)] {
		return nil, nil
	}
	value, isPresent := index.values[string(key)]
	if !isPresent {
		return nil, nil
	}
	return value.readBytes(index.segments[value.segment].pinnedSegment, buffer)
}

// copyRange adds the values in [lower, upper) to target.
func (index *logValueIndex) copyRange(target map[string][]byte, lower, upper []byte) (err error) {
	if start, end := findPartitionRange(lower, upper); !slices.Contains(index.isPartitionUsed[start:end], true) {
		return nil
	}
	for key := range index.values {
		if err == nil && isInRange(key, lower, upper) {
			target[key], err = index.readValue([]byte(key), new([]byte))
		}
	}
	return err
}

// takeEmptySegments removes the segments without values, and passes their pins to the caller.
func (index *logValueIndex) takeEmptySegments() (empty []*pinnedSegment) {
	for sequence, usage := range index.segments {
		if usage.liveBytes == 0 {
			empty = append(empty, usage.pinnedSegment)
			delete(index.segments, sequence)
		}
	}
	return empty
}

func (index *logValueIndex) releasePins() {
	for _, usage := range index.segments {
		usage.releasePin()
	}
}

func (index *logValueIndex) countLiveBytes() (liveBytes int64) {
	for _, usage := range index.segments {
		liveBytes += usage.liveBytes
	}
	return liveBytes
}

// selectSparseValues returns the keys whose values should move into Pebble.
func (index *logValueIndex) selectSparseValues(segmentBytes int64) (keys []string) {
	excessCount := len(index.segments) - extraPinnedCount - int(index.countLiveBytes()*pinnedPercent/100/segmentBytes)
	bySize := slices.SortedFunc(maps.Values(index.segments), func(a, b *segmentUsage) int {
		return cmp.Or(cmp.Compare(a.liveBytes, b.liveBytes), cmp.Compare(a.sequence, b.sequence))
	})
	isSelected, movedBytes := map[uint64]bool{}, int64(0)
	for i, usage := range bySize {
		if (i < excessCount || index.pool.isPurged(usage.sequence)) && movedBytes < maxMovedBytes {
			isSelected[usage.sequence] = true
			movedBytes += usage.liveBytes
		}
	}
	if len(isSelected) == 0 {
		return nil
	}
	for key, value := range index.values {
		if isSelected[value.segment] {
			keys = append(keys, key)
		}
	}
	return keys
}

func (index *logValueIndex) encodeValues() []byte {
	data := make([]byte, 0, 2*logValueHeaderBytes*len(index.values))
	for key, value := range index.values {
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, value.segment), value.offset)
		data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(data, value.sizeBytes), value.checksum)
		data = append(binary.LittleEndian.AppendUint16(data, uint16(len(key))), key...)
	}
	return data
}

// loadValues adds the result of encodeValues, which Pebble's checksum has covered.
func (index *logValueIndex) loadValues(data []byte) error {
	for len(data) > 0 {
		end := logValueHeaderBytes
		if len(data) >= end {
			end += int(binary.LittleEndian.Uint16(data[24:]))
		}
		if len(data) < end {
			return newCorruptionError("the last record of the values in the log has %d bytes, expected %d", len(data), end)
		}
		err := index.addValue(string(data[logValueHeaderBytes:end]), logValue{
			segment: binary.LittleEndian.Uint64(data), offset: binary.LittleEndian.Uint64(data[8:]),
			sizeBytes: binary.LittleEndian.Uint32(data[16:]), checksum: binary.LittleEndian.Uint32(data[20:]),
		})
		if err != nil {
			return markMissingData(err)
		}
		data = data[end:]
	}
	return nil
}
