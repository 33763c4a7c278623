// Package slicepool reuses large temporary slices. A new one costs a page fault per 4 KB, and a share of a garbage collection.
package slicepool

import (
	"sync"
	"weak"
)

// Pool is safe for concurrent use, and its zero value is empty. Each garbage collection empties it, whereas a sync.Pool would keep a slice
// per processor alive.
type Pool[T any] struct {
	mutex  sync.Mutex // guards slices
	slices []weak.Pointer[[]T]
}

// GetSlice returns length elements of any value.
func (p *Pool[T]) GetSlice(length int) []T {
	if stored := p.takeSlice(); cap(stored) >= length {
		return stored[:length]
	}
	return make([]T, length, length+length/8) // The next request is often slightly longer.
}

// takeSlice returns nil if the pool is empty.
func (p *Pool[T]) takeSlice() []T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.slices) > 0 {
		stored := p.slices[len(p.slices)-1].Value()
		if p.slices = p.slices[:len(p.slices)-1]; stored != nil {
			return *stored
		}
	}
	return nil
}

// GetZeroedSlice is GetSlice with zero values.
func (p *Pool[T]) GetZeroedSlice(length int) []T {
	values := p.GetSlice(length)
	clear(values)
	return values
}

// PutSlice takes all of the capacity of values, to which the caller must keep no reference.
func (p *Pool[T]) PutSlice(values []T) {
	pointer := weak.Make(&values)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slices = append(p.slices, pointer)
}
