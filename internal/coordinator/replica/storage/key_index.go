package storage

import (
	"slices"
	"sync"
)

// minUnsortedKeyCount is the number of new keys that a scan compares one by one in any case.
const minUnsortedKeyCount = 64

// keyIndex lists the keys of a range without visiting all keys. Scans sort it, so the keys of a partition that is never scanned cost one
// append each. A scan compares up to about the square root of the number of keys, and a new key costs as many moves, amortized.
type keyIndex struct {
	// mutex orders concurrent scans. The caller excludes scans during addKey.
	mutex sync.Mutex
	keys  []string
	// sortedCount is the length of the prefix of keys that is in ascending order.
	sortedCount int
}

// addKey requires a key that the index lacks.
func (index *keyIndex) addKey(key string) { index.keys = append(index.keys, key) }

// visitRange visits the keys in [lower, upper), in no particular order. A nil upper is unbounded.
func (index *keyIndex) visitRange(lower, upper []byte, visit func(key string)) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if count := len(index.keys) - index.sortedCount; count > minUnsortedKeyCount && count > index.sortedCount/count {
		index.sortKeys()
	}
	sorted := index.keys[:index.sortedCount]
	for position, _ := slices.BinarySearch(sorted, string(lower)); position < len(sorted) && isInRange(sorted[position], lower, upper); position++ {
		visit(sorted[position])
	}
	for _, key := range index.keys[index.sortedCount:] {
		if isInRange(key, lower, upper) {
			visit(key)
		}
	}
}

// sortKeys merges the unsorted keys into the sorted ones, from the largest, so that each sorted key moves at most once.
func (index *keyIndex) sortKeys() {
	added, end := slices.Clone(index.keys[index.sortedCount:]), index.sortedCount
	slices.Sort(added)
	for rank, key := range slices.Backward(added) {
		position, _ := slices.BinarySearch(index.keys[:end], key)
		copy(index.keys[position+rank+1:], index.keys[position:end])
		index.keys[position+rank], end = key, position
	}
	index.sortedCount = len(index.keys)
}
