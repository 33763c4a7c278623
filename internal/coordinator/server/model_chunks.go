package server

import (
	"sync"
	"weak"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// modelChunkCache avoids encoding a whole model, while Apply waits, for each chunk. Models are immutable, and the garbage
// collector evicts the entries.
type modelChunkCache struct {
	mutex     sync.Mutex // guards the fields below
	loadCount uint64
	chunks    map[string]weak.Pointer[[]*apiv1.Chunk]
}

// getNextChunk returns the chunk that follows held, or the first if held is a part of another message.
func (c *modelChunkCache) getNextChunk(
	name string, loadCount uint64, held *apiv1.ChunkPosition, readModel func() (*apiv1.Model, error),
) (*apiv1.Chunk, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loadCount != loadCount {
		c.loadCount, c.chunks = loadCount, nil
	}
	cached := c.chunks[name].Value()
	if cached == nil {
		stored, err := readModel()
		if err != nil {
			return nil, err
		}
		chunks, err := splitMessage(stored, nil, modelChunkBytes)
		if err != nil {
			return nil, err
		}
		if c.chunks == nil {
			c.chunks = map[string]weak.Pointer[[]*apiv1.Chunk]{}
		}
		cached, c.chunks[name] = &chunks, weak.Make(&chunks)
	}
	chunks, index := *cached, int(held.GetOffsetBytes()/modelChunkBytes)
	if index >= len(chunks) || held.GetChecksum() != chunks[0].GetPosition().GetChecksum() {
		index = 0
	}
	return chunks[index], nil
}
