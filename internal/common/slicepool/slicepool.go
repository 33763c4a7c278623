// Package slicepool reuses large temporary slices. A new one costs a page fault per 4 KB, and a share of a garbage collection.
package slicepool

import "sync"

// Pool is safe for concurrent use, and its zero value is empty.
type Pool[T any] struct{ slices sync.Pool }

// GetSlice returns length elements of any value.
func (p *Pool[T]) GetSlice(length int) []T {
	if stored, _ := p.slices.Get().(*[]T); stored != nil && cap(*stored) >= length {
		return (*stored)[:length]
	}
	return make([]T, length, length+length/8) // The next request is often slightly longer.
}

// GetZeroedSlice is GetSlice with zero values.
func (p *Pool[T]) GetZeroedSlice(length int) []T {
	values := p.GetSlice(length)
	clear(values)
	return values
}

// PutSlice takes all of the capacity of values, to which the caller must keep no reference.
func (p *Pool[T]) PutSlice(values []T) { p.slices.Put(&values) }
