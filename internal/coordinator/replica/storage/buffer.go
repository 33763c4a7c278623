package storage

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// writeBuffer holds the latest write of each user key. A nil value is a deletion. Reads may be concurrent.
type writeBuffer struct {
	// partitions is by a key's first byte. A write costs less than in a tree, and a scan reads only its own partitions.
	// Writes to different partitions may be concurrent.
	partitions [partitionCount]struct {
		writes    map[string][]byte
		index     keyIndex
		sizeBytes int
		// The padding gives each partition its own cache line.
		_ [8]byte
	}
}

const (
	partitionCount = 256
	// writeOverheadBytes is the memory of a write beyond its key and value.
	writeOverheadBytes = 80
)

func findPartition[Key string | []byte](key Key) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

func (b *writeBuffer) findWrite(key []byte) (value []byte, isWritten bool) {
	value, isWritten = b.partitions[findPartition(key)].writes[string(key)]
	return value, isWritten
}

func (b *writeBuffer) addWrite(key string, value []byte) {
	partition := &b.partitions[findPartition(key)]
	if partition.writes == nil {
		partition.writes = map[string][]byte{}
	}
	previous, isReplaced := partition.writes[key]
	if !isReplaced {
		partition.index.addKey(key)
		partition.sizeBytes += len(key) + writeOverheadBytes
	}
	partition.writes[key] = value
	partition.sizeBytes += len(value) - len(previous)
}

func (b *writeBuffer) countBytes() (sizeBytes int) {
	for index := range b.partitions {
		sizeBytes += b.partitions[index].sizeBytes
	}
	return sizeBytes
}

// visitWrites is an iterator over the writes, in no particular order.
func (b *writeBuffer) visitWrites(visit func(key string, value []byte) bool) {
	for index := range b.partitions {
		for key, value := range b.partitions[index].writes {
			if !visit(key, value) {
				return
			}
		}
	}
}

// findPartitionRange returns the partitions that hold [lower, upper). A nil upper is unbounded.
func findPartitionRange(lower, upper []byte) (start, end int) {
	if start = findPartition(lower); upper == nil {
		return start, partitionCount
	}
	return start, max(start, findPartition(upper)+1)
}

func isInRange(key string, lower, upper []byte) bool {
	return key >= string(lower) && (upper == nil || key < string(upper))
}

// copyRange adds the writes in [lower, upper) to target.
func (b *writeBuffer) copyRange(target map[string][]byte, lower, upper []byte) {
	start, end := findPartitionRange(lower, upper)
	for index := start; index < end; index++ {
		partition := &b.partitions[index]
		partition.index.visitRange(lower, upper, func(key string) { target[key] = partition.writes[key] })
	}
}

type bufferedWrite struct {
	key   string
	value []byte
}

// sortWrites returns the writes by key. In that order, consecutive seeks read the same blocks.
func (b *writeBuffer) sortWrites() (sorted []bufferedWrite) {
	for key, value := range b.visitWrites {
		sorted = append(sorted, bufferedWrite{key, value})
	}
	slices.SortFunc(sorted, func(left, right bufferedWrite) int { return strings.Compare(left.key, right.key) })
	return sorted
}

// encodeWrites adds the writes to a batch for db. A deletion states the size of the value, without which Pebble would not
// know that a compaction frees a large one.
func (b *writeBuffer) encodeWrites(db *pebble.DB, batch *pebble.Batch) error {
	iterator, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	var userKey []byte
	for _, next := range b.sortWrites() {
		switch userKey = append(append(userKey[:0], userKeyPrefix), next.key...); {
		case next.value != nil:
			err = batch.Set(userKey, next.value, nil)
		case iterator.SeekPrefixGE(userKey):
			_, sizeBytes := locateValue(iterator)
			err = batch.DeleteSized(userKey, uint32(sizeBytes), nil)
		default:
			err = iterator.Error()
		}
		if err != nil {
			break
		}
	}
	return markPebbleCorruption(errors.Join(err, iterator.Close()))
}

// mergeScan visits the keys that scan produces in ascending order, as changed by writes.
func mergeScan(
	writes map[string][]byte,
	scan func(visit func(key, value []byte) bool) error,
	visit func(key, value []byte) bool,
) error {
	keys, shouldContinue := slices.Sorted(maps.Keys(writes)), true
	visitWrite := func() {
		shouldContinue = writes[keys[0]] == nil || visit([]byte(keys[0]), writes[keys[0]])
		keys = keys[1:]
	}
	err := scan(func(key, value []byte) bool {
		for shouldContinue && len(keys) > 0 && keys[0] < string(key) {
			visitWrite()
		}
		switch {
		case !shouldContinue:
		case len(keys) > 0 && keys[0] == string(key):
			visitWrite()
		default:
			shouldContinue = visit(key, value)
		}
		return shouldContinue
	})
	for err == nil && shouldContinue && len(keys) > 0 {
		visitWrite()
	}
	return err
}
