package storage

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// writeBuffer holds the latest write of each user key. A nil value is a deletion. Reads may be concurrent.
type writeBuffer struct {
	// partitions is by a key's first byte. A write costs less than in a tree, and a scan reads only its own partitions.
	partitions [256]map[string][]byte
	sizeBytes  int
}

// writeOverheadBytes is the memory of a write beyond its key and value.
const writeOverheadBytes = 64

func findPartition[Key string | []byte](key Key) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

func (b *writeBuffer) findWrite(key []byte) (value []byte, isWritten bool) {
	value, isWritten = b.partitions[findPartition(key)][string(key)]
	return value, isWritten
}

func (b *writeBuffer) addWrite(key string, value []byte) {
	partition := &b.partitions[findPartition(key)]
	if *partition == nil {
		*partition = map[string][]byte{}
	}
	previous, isReplaced := (*partition)[key]
	if !isReplaced {
		b.sizeBytes += len(key) + writeOverheadBytes
	}
	(*partition)[key] = value
	b.sizeBytes += len(value) - len(previous)
}

// visitWrites is an iterator over the writes, in no particular order.
func (b *writeBuffer) visitWrites(visit func(key string, value []byte) bool) {
	for _, partition := range &b.partitions {
		for key, value := range partition {
			if !visit(key, value) {
				return
			}
		}
	}
}

// copyRange adds the writes in [lower, upper) to target. A nil upper is unbounded.
func (b *writeBuffer) copyRange(target map[string][]byte, lower, upper []byte) {
	for index := findPartition(lower); index < len(b.partitions) && (upper == nil || index <= findPartition(upper)); index++ {
		for key, value := range b.partitions[index] {
			if key >= string(lower) && (upper == nil || key < string(upper)) {
				target[key] = value
			}
		}
	}
}

// encodeWrites adds the writes to batch.
func (b *writeBuffer) encodeWrites(batch *pebble.Batch) (err error) {
	var userKey []byte
	for key, value := range b.visitWrites {
		if userKey = append(append(userKey[:0], userKeyPrefix), key...); value == nil {
			err = batch.Delete(userKey, nil)
		} else {
			err = batch.Set(userKey, value, nil)
		}
		if err != nil {
			break
		}
	}
	return err
}

// mergeScan visits the keys that scan produces in ascending order, as changed by writes.
func mergeScan(writes map[string][]byte, scan func(visit func(key, value []byte) bool) error, visit func(key, value []byte) bool) error {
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

// storeBatch implements kv.Batch.
type storeBatch struct {
	store *store
	writeBuffer
	// err is the first error of a write. It fails the commit.
	err error
}

func (b *storeBatch) Get(key []byte) ([]byte, error) {
	if value, isWritten := b.findWrite(key); isWritten {
		return value, nil
	}
	return b.store.Get(key)
}

func (b *storeBatch) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	writes := map[string][]byte{}
	b.copyRange(writes, lower, upper)
	return mergeScan(writes, func(visit func(key, value []byte) bool) error { return b.store.Scan(lower, upper, visit) }, visit)
}

func (b *storeBatch) Set(key, value []byte) {
	if len(key) >= maxKeyBytes || len(value) == 0 || len(value) > maxValueBytes {
		b.err = fmt.Errorf("a write has a key of %d bytes and a value of %d, expected at most %d and 1 to %d", len(key), len(value), maxKeyBytes-1, maxValueBytes)
		return
	}
	b.addWrite(string(key), value)
}

func (b *storeBatch) Delete(key []byte) { b.addWrite(string(key), nil) }
