package storage

import (
	"bytes"
	"fmt"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// commandEnd is where a command ends in the data of a log entry.
type commandEnd struct {
	entry  protocol.Position
	offset int
}

// commandSuffix is a value that ends where a command does.
type commandSuffix struct {
	commandEnd
	value []byte
}

// storeBatch implements kv.Batch.
type storeBatch struct {
	store       *store
	commands    [][]byte
	commandEnds []commandEnd
	writeBuffer
	// suffixes take effect after the writeBuffer.
	suffixes      map[string]commandSuffix
	deferredWrite kv.DeferredWrite
	shouldPurge   bool
	// err is the first error of a write. It fails the commit.
	err error
}

func (b *storeBatch) addCommands(entry protocol.Position, batch protocol.Batch) {
	b.commands = append(b.commands, batch.Commands...)
	for _, offset := range batch.ListCommandEnds() {
		b.commandEnds = append(b.commandEnds, commandEnd{entry: entry, offset: offset})
	}
}

func (b *storeBatch) Get(key []byte) ([]byte, error) {
	if suffix, isInserted := b.suffixes[string(key)]; isInserted {
		return suffix.value, nil
	}
	if value, isWritten := b.findWrite(key); isWritten {
		return value, nil
	}
	return b.store.Get(key)
}

func (b *storeBatch) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	writes := map[string][]byte{}
	b.copyRange(writes, lower, upper)
	for key, suffix := range b.suffixes {
		if isInRange(key, lower, upper) {
			writes[key] = suffix.value
		}
	}
	return mergeScan(writes, func(visit func(key, value []byte) bool) error { return b.store.Scan(lower, upper, visit) }, visit)
}

func (b *storeBatch) checkSizes(key, value []byte) bool {
	isValid := len(key) < maxKeyBytes && len(value) > 0 && len(value) <= maxValueBytes
	if !isValid {
		b.err = fmt.Errorf("a write has a key of %d bytes and a value of %d, expected at most %d and 1 to %d",
			len(key), len(value), maxKeyBytes-1, maxValueBytes)
	}
	return isValid
}

func (b *storeBatch) Set(key, value []byte) {
	if b.checkSizes(key, value) {
		delete(b.suffixes, string(key))
		b.addWrite(string(key), value)
	}
}

func (b *storeBatch) InsertFromCommand(key, value []byte, commandIndex int) {
	if !bytes.HasSuffix(b.commands[commandIndex], value) {
		b.Set(key, bytes.Clone(value))
	} else if b.checkSizes(key, value) {
		if b.suffixes == nil {
			b.suffixes = make(map[string]commandSuffix, len(b.commands))
		}
		b.suffixes[string(key)] = commandSuffix{commandEnd: b.commandEnds[commandIndex], value: value}
	}
}

func (b *storeBatch) SetDeferred(write kv.DeferredWrite) { b.deferredWrite = write }

func (b *storeBatch) Delete(key []byte) {
	if _, isInserted := b.suffixes[string(key)]; isInserted {
		delete(b.suffixes, string(key))
	} else {
		b.addWrite(string(key), nil)
	}
}

func (b *storeBatch) PurgeDeletedValues() { b.shouldPurge = true }
