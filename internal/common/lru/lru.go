// Package lru is a cache that evicts the least recently used values by their cost.
package lru

import (
	"container/list"
	"sync"
)

// Cache keeps the most recently used values within a total cost. It is safe for concurrent use. A nil Cache keeps nothing.
type Cache[Key comparable, Value any] struct {
	mutex         sync.Mutex
	remainingCost int
	elements      map[Key]*list.Element
	// entries holds a cacheEntry for each key, the most recently used first.
	entries list.List
}

type cacheEntry[Key comparable, Value any] struct {
	key   Key
	value Value
	cost  int
}

// NewCache returns an empty cache.
func NewCache[Key comparable, Value any](maxCost int) *Cache[Key, Value] {
	return &Cache[Key, Value]{remainingCost: maxCost, elements: map[Key]*list.Element{}}
}

// LoadValue returns the value of key. If it is absent, it calls compute, without a lock.
func (c *Cache[Key, Value]) LoadValue(key Key, compute func() (value Value, cost int, err error)) (Value, error) {
	if c != nil {
		if value, isFound := c.findValue(key); isFound {
			return value, nil
		}
	}
	value, cost, err := compute()
	if c != nil && err == nil {
		c.addEntry(cacheEntry[Key, Value]{key, value, cost})
	}
	return value, err
}

func (c *Cache[Key, Value]) findValue(key Key) (value Value, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return value, false
	}
	c.entries.MoveToFront(element)
	return element.Value.(cacheEntry[Key, Value]).value, true
}

func (c *Cache[Key, Value]) addEntry(entry cacheEntry[Key, Value]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements[entry.key] != nil {
		return
	}
	c.elements[entry.key] = c.entries.PushFront(entry)
	for c.remainingCost -= entry.cost; c.remainingCost < 0; {
		evicted := c.entries.Remove(c.entries.Back()).(cacheEntry[Key, Value])
		delete(c.elements, evicted.key)
		c.remainingCost += evicted.cost
	}
}
