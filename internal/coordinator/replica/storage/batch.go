package storage

import (
	"bytes"
	"fmt"
	"hash/crc32"

	"github.com/sketchmix/sketchmix/internal/common/parallel"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// Each of these amounts takes about 100 µs to commit, several times the cost of waking another core.
const (
	commandsPerWorker      = 64
	checksumBytesPerWorker = 512 << 10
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
	// checksum is set by computeChecksums.
	checksum uint32
}

// storeBatch implements kv.Batch.
type storeBatch struct {
	store       *store
	commands    [][]byte
	commandEnds []commandEnd
	writeBuffer
	// The suffixes that suffixIndexes names by key take effect after the writeBuffer. hasSuffixes is by partition.
	suffixes      []commandSuffix
	suffixIndexes map[string]int
	hasSuffixes   [partitionCount]bool
	suffixBytes   int
	shortLived    []bufferedWrite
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

// findOwnValue reports false if the batch has not written key.
func (b *storeBatch) findOwnValue(key []byte) (value []byte, isWritten bool) {
	if index, isInserted := b.findSuffix(key); isInserted {
		return b.suffixes[index].value, true
	}
	return b.findWrite(key)
}

func (b *storeBatch) Get(key []byte) ([]byte, error) {
	if value, isWritten := b.findOwnValue(key); isWritten {
		return value, nil
	}
	return b.store.Get(key)
}

func (b *storeBatch) GetDeferred(key []byte) kv.DeferredRead {
	if value, isWritten := b.findOwnValue(key); isWritten {
		return func(*[]byte) ([]byte, error) { return value, nil }
	}
	committed := b.store
	return func(buffer *[]byte) ([]byte, error) { return committed.getBuffered(key, buffer) }
}

func (b *storeBatch) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	writes := map[string][]byte{}
	b.copyRange(writes, lower, upper)
	for key, index := range b.suffixIndexes {
		if isInRange(key, lower, upper) {
			writes[key] = b.suffixes[index].value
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
		b.removeSuffix(key)
		b.addWrite(string(key), value)
	}
}

func (b *storeBatch) SetShortLived(key, value []byte) {
	if b.Set(key, value); int64(len(value)) > b.store.log.segmentBytes/minShortLivedDivisor {
		b.shortLived = append(b.shortLived, bufferedWrite{string(key), value})
	}
}

func (b *storeBatch) InsertFromCommand(key, value []byte, commandIndex int) {
	if !bytes.HasSuffix(b.commands[commandIndex], value) {
		b.Set(key, bytes.Clone(value))
	} else if b.checkSizes(key, value) {
		if b.suffixes == nil {
			b.suffixes, b.suffixIndexes = make([]commandSuffix, 0, len(b.commands)), make(map[string]int, len(b.commands))
		}
		b.suffixIndexes[string(key)], b.hasSuffixes[findPartition(key)] = len(b.suffixes), true
		b.suffixes = append(b.suffixes, commandSuffix{commandEnd: b.commandEnds[commandIndex], value: value})
		b.suffixBytes += len(value)
	}
}

func (b *storeBatch) findSuffix(key []byte) (index int, isInserted bool) {
	if b.hasSuffixes[findPartition(key)] {
		index, isInserted = b.suffixIndexes[string(key)]
	}
	return index, isInserted
}

func (b *storeBatch) removeSuffix(key []byte) (wasInserted bool) {
	if _, wasInserted = b.findSuffix(key); wasInserted {
		delete(b.suffixIndexes, string(key))
	}
	return wasInserted
}

func (b *storeBatch) computeChecksums() {
	_ = parallel.RunRanges(len(b.suffixes), 1+len(b.suffixes)/(1+b.suffixBytes/checksumBytesPerWorker), func(index int) error {
		b.suffixes[index].checksum = crc32.Checksum(b.suffixes[index].value, crcTable)
		return nil
	})
}

func (b *storeBatch) SetDeferred(write kv.DeferredWrite) { b.deferredWrite = write }

func (b *storeBatch) Delete(key []byte) {
	if !b.removeSuffix(key) {
		b.addWrite(string(key), nil)
	}
}

func (b *storeBatch) PurgeDeletedValues() { b.shouldPurge = true }
