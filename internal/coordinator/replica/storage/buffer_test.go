package storage

import (
	"fmt"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// expandKey puts several keys in each partition.
func expandKey(number byte) []byte { return []byte{number / 3, number % 3} }

func requireSameReads(t *rapid.T, expected, actual kv.Reader) {
	drawKey := func() []byte { return expandKey(rapid.ByteRange(0, 12).Draw(t, "read key")) }
	lower, upper, limit := drawKey(), drawKey(), rapid.IntRange(1, 12).Draw(t, "limit")
	upper[0] += lower[0] + 1
	readAll := func(reader kv.Reader) []string {
		value, err := reader.Get(lower)
		require.NoError(t, err)
		results := []string{fmt.Sprintf("%t %x", value == nil, value)}
		require.NoError(t, reader.Scan(lower, upper, func(key, value []byte) bool {
			results = append(results, fmt.Sprintf("%x %x", key, value))
			return len(results) <= limit
		}))
		return results
	}
	require.Equal(t, readAll(expected), readAll(actual))
}

func TestBufferedStoreMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tested, err := openStore(buildOptions(vfs.NewMem(), "/data"), "/store", true)
		require.NoError(t, err)
		defer tested.closeStore(func(err error) { require.NoError(t, err) })
		batch, pending, committed := &storeBatch{store: tested}, kv.Memory{}, kv.Memory{}
		var checkpoint protocol.Checkpoint
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for key, value := range rapid.MapOf(rapid.ByteRange(0, 12), rapid.SliceOfN(rapid.Byte(), 0, 2)).Draw(t, "writes") {
					for _, target := range []kv.Batch{batch, pending} {
						if len(value) == 0 {
							target.Delete(expandKey(key))
						} else {
							target.Set(expandKey(key), value)
						}
					}
				}
			},
			"commit": func(t *rapid.T) {
				checkpoint.Applied.Index++
				require.NoError(t, tested.commitBatch(batch, checkpoint))
				batch, committed = &storeBatch{store: tested}, maps.Clone(pending)
			},
			"drain": func(t *rapid.T) {
				require.NoError(t, tested.drainBuffer())
				require.Zero(t, tested.active.countBytes()+tested.draining.countBytes())
				stored, _ := readCheckpoint(tested.db)
				require.Equal(t, checkpoint, stored)
			},
			"": func(t *rapid.T) {
				requireSameReads(t, pending, batch)
				requireSameReads(t, committed, tested)
			},
		})
	})
}
