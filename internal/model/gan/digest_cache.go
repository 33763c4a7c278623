package gan

import (
	"crypto/sha256"
	"sync"
)

// maxCacheEntryCount limits the two caches of a color model's trainer to 84 MB together.
const maxCacheEntryCount = 48

// digestCache holds immutable values by the SHA-256 digest of what they were computed from. The zero value is empty.
type digestCache[Value any] struct {
	mutex   sync.Mutex // guards entries
	entries map[[sha256.Size]byte]Value
}

// getValue returns the zero value if the cache lacks key.
func (c *digestCache[Value]) getValue(key [sha256.Size]byte) Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[key]
}

// addValue evicts a random entry if the cache is full and lacks key.
func (c *digestCache[Value]) addValue(key [sha256.Size]byte, value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[[sha256.Size]byte]Value{}
	}
	delete(c.entries, key)
	for evicted := range c.entries {
		if len(c.entries) >= maxCacheEntryCount {
			delete(c.entries, evicted)
		}
	}
	c.entries[key] = value
}
