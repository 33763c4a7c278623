package server

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

func TestReloadDiscardsTheCachedRetention(t *testing.T) {
	server := &Server{stateMachine: NewStateMachine()}
	require.NoError(t, server.stateMachine.Load(kv.Memory{}))
	expectedMs, err := server.findMinReceiptRetention()
	require.NoError(t, err)
	server.retentionCache.lastEventNumber, server.retentionCache.minRetentionMs = 7, 1000 // as in a lost history

	require.NoError(t, server.stateMachine.Load(kv.Memory{}))
	retentionMs, err := server.findMinReceiptRetention()
	require.NoError(t, err)
	require.Equal(t, expectedMs, retentionMs)
	require.Zero(t, server.retentionCache.lastEventNumber)
}

func TestReloadDiscardsTheCachedChunksOfAModel(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would evict the entry too.
	var cache modelChunkCache
	getChecksum := func(loadCount uint64, weights string) any {
		chunk, err := cache.getNextChunk("model", loadCount, nil, func() (*apiv1.Model, error) {
			return &apiv1.Model{InitialShared: []byte(weights)}, nil
		})
		require.NoError(t, err)
		return chunk.GetPosition().GetChecksum()
	}
	require.NotEqual(t, getChecksum(1, "lost"), getChecksum(2, "present"))
}
