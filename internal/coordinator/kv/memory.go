package kv

import (
	"bytes"
	"fmt"
	"slices"
)

// Memory is a Batch without durability, whose writes are visible at once. It is not safe for concurrent use.
type Memory map[string][]byte

// Get implements Reader.
func (m Memory) Get(key []byte) ([]byte, error) { return bytes.Clone(m[string(key)]), nil }

// Scan implements Reader.
func (m Memory) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	var keys []string
	for key := range m {
		if key >= string(lower) && key < string(upper) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if !visit([]byte(key), m[key]) {
			break
		}
	}
	return nil
}

// Set implements Batch.
func (m Memory) Set(key, value []byte) { m[string(key)] = bytes.Clone(value) }

// GetDeferred implements Batch.
func (m Memory) GetDeferred(key []byte) DeferredRead {
	value, err := m.Get(key)
	return func(*[]byte) ([]byte, error) { return value, err }
}

// SetShortLived implements Batch.
func (m Memory) SetShortLived(key, value []byte) { m.Set(key, value) }

// InsertFromCommand implements Batch. It panics if key is present.
func (m Memory) InsertFromCommand(key, value []byte, _ int) {
	if m[string(key)] != nil {
		panic(fmt.Sprintf("InsertFromCommand: key %q is present", key))
	}
	m.Set(key, value)
}

// SetDeferred implements Batch. It writes at once, and panics if write fails.
func (m Memory) SetDeferred(write DeferredWrite) {
	if err := write(m.Set); err != nil {
		panic(err)
	}
}

// Delete implements Batch.
func (m Memory) Delete(key []byte) { delete(m, string(key)) }

// PurgeDeletedValues implements Batch. A Memory keeps no deleted value.
func (Memory) PurgeDeletedValues() {}
