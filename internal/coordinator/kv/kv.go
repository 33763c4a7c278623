// Package kv is the storage interface between the state machine and the replica that persists it.
package kv

// MaxValueBytes is the size of the largest value that a store accepts.
const MaxValueBytes = 256 << 20

// Reader reads an ordered key-value store.
type Reader interface {
	// Get returns the value of key, or nil if it is absent. The caller must not modify the result.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [lower, upper) in ascending order until visit returns false. The slices are valid only
	// during the call, and visit must not write to the store.
	Scan(lower, upper []byte, visit func(key, value []byte) bool) error
}

// DeferredRead returns a value, or nil. The result may use the memory of *buffer, which it grows if necessary.
type DeferredRead func(buffer *[]byte) ([]byte, error)

// DeferredWrite calls set, which is like Batch.Set, for each value that has changed since its last call.
type DeferredWrite func(set func(key, value []byte)) error

// Batch is a set of writes that become visible atomically. Its reads see its own writes, and may be concurrent
// with each other.
type Batch interface {
	Reader
	// Set stores value under key. value must not be empty, and must not be modified afterwards.
	Set(key, value []byte)
	// GetDeferred returns a Get of the present value. It may be concurrent with later writes, and is valid until the commit.
	GetDeferred(key []byte) DeferredRead
	// SetShortLived is Set for a value that is soon replaced, and no larger than the commands that led to it.
	SetShortLived(key, value []byte)
	// InsertFromCommand is Set for a short-lived value with which the batch's command at commandIndex ends. The store may
	// refer to its copy of the command instead of writing the value again. key must be absent.
	InsertFromCommand(key, value []byte, commandIndex int)
	// SetDeferred postpones the writes of values that change often and that only a newly loaded state machine reads. The store
	// calls the latest write between two batches, before it is flushed or copied. Until then, reads may see older values.
	SetDeferred(write DeferredWrite)
	// Delete removes key if it is present.
	Delete(key []byte)
	// PurgeDeletedValues makes every node remove the bytes of all values deleted so far from its files, within minutes. It
	// rewrites the store, so it is for rare events.
	PurgeDeletedValues()
}
