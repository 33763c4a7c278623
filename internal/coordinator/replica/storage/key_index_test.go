package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyIndexMatchesALinearScan(t *testing.T) {
	t.Parallel()
	const keyCount = 8000
	var index keyIndex
	var added []string
	random := rand.New(rand.NewPCG(1, 0))
	for _, number := range random.Perm(keyCount) {
		added = append(added, fmt.Sprint(number))
		if index.addKey(added[len(added)-1]); random.IntN(50) > 0 {
			continue
		}
		lower, upper := fmt.Append(nil, random.IntN(keyCount)), fmt.Append(nil, random.IntN(keyCount))
		if random.IntN(8) == 0 {
			upper = nil
		}
		expected := slices.DeleteFunc(slices.Clone(added), func(key string) bool { return !isInRange(key, lower, upper) })
		var visited []string
		index.visitRange(lower, upper, func(key string) { visited = append(visited, key) })
		require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(visited)))
		require.Less(t, len(index.keys)-index.sortedCount, 100, "keys that each scan compares")
	}
}

// BenchmarkBufferScan writes one key and scans a short range, in a partition of 200,000 keys.
func BenchmarkBufferScan(b *testing.B) {
	const keyCount = 200_000
	buffer, random := new(writeBuffer), rand.New(rand.NewPCG(1, 0))
	drawKey := func() []byte { return fmt.Appendf(nil, "k%016x", random.Uint64N(2*keyCount)) }
	for range keyCount {
		buffer.addWrite(string(drawKey()), nil)
	}
	for b.Loop() {
		key := drawKey()
		buffer.addWrite(string(key), nil)
		buffer.copyRange(map[string][]byte{}, key, append(key, 0))
	}
}
