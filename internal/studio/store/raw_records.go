package store

// This file reads Pebble's tables and logs by their own checksums, for a database whose values have no envelopes. Damage
// costs one block of a table, or one batch of a log.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/wal"
)

// readRawRecords returns the newest value of each key, by Pebble's sequence numbers. The value of a deleted key is nil. It
// ignores range deletions, which only prune the ledger.
func (d *database) readRawRecords(directory string) (newest map[string]envelope, isIntact bool, err error) {
	newest, isIntact = map[string]envelope{}, true
	addRecord := func(sequence pebble.SeqNum, kind pebble.InternalKeyKind, key, value []byte) {
		switch kind {
		case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
			keepNewest(newest, envelope{sequence: uint64(sequence), key: key, value: append([]byte{}, value...)})
		case pebble.InternalKeyKindDelete:
			keepNewest(newest, envelope{sequence: uint64(sequence), key: key})
		default:
		}
	}
	// A compaction sets sequence numbers to 0, so a flushed log that Pebble keeps for reuse would appear newer than the tables.
	var minLogNumber, logNumber uint64
	isUnflushedLog := func(name string) bool {
		number, _, isLog := wal.ParseLogFilename(name)
		logNumber = uint64(number)
		return isLog && logNumber >= minLogNumber
	}
	err = errors.Join(
		d.visitFiles(directory, isManifestFile, func(contents []byte) { minLogNumber = max(minLogNumber, findUnflushedLog(contents)) }),
		d.visitFiles(directory, isTableFile, func(contents []byte) {
			if !visitTable(contents, addRecord) {
				isIntact = false
				visitLeadingBlocks(contents, addRecord)
			}
		}),
		d.visitFiles(directory, isUnflushedLog, func(contents []byte) {
			isIntact = visitLog(contents, logNumber, addRecord) && isIntact
		}))
	return newest, isIntact, err
}

type recordVisitor func(sequence pebble.SeqNum, kind pebble.InternalKeyKind, key, value []byte)

// visitTable reads forward up to a damaged block, and then backward from the end.
func visitTable(contents []byte, visit recordVisitor) (isIntact bool) {
	options := &pebble.Options{}
	options.EnsureDefaults()
	reader, err := sstable.NewMemReader(contents, options.MakeReaderOptions())
	if err != nil {
		return false
	}
	defer reader.Close()
	for _, isReversed := range []bool{false, true} {
		iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return false
		}
		seek, advance := iterator.First, iterator.Next
		if isReversed {
			seek, advance = iterator.Last, iterator.Prev
		}
		for entry := seek(); entry != nil; entry = advance() {
			if value, _, err := entry.Value(nil); err == nil {
				visit(entry.SeqNum(), entry.Kind(), entry.K.UserKey, value)
			}
		}
		if errors.Join(iterator.Error(), iterator.Close()) == nil {
			return !isReversed
		}
	}
	return false
}

// findUnflushedLog returns the number of the first log whose records are in no table, according to a manifest's intact edits.
func findUnflushedLog(manifest []byte) (logNumber uint64) {
	const comparerTag, logNumberTag = 1, 2 // The first two fields of an edit, which are both optional.
	reader := record.NewReader(bytes.NewReader(manifest), 0)
	for next, err := reader.Next(); err == nil; next, err = reader.Next() {
		edit, _ := io.ReadAll(next)
		name := pebble.DefaultComparer.Name
		edit = bytes.TrimPrefix(edit, append([]byte{comparerTag, byte(len(name))}, name...))
		if field, hasField := bytes.CutPrefix(edit, []byte{logNumberTag}); hasField {
			logNumber, _ = binary.Uvarint(field)
		}
	}
	return logNumber
}

// visitLog visits the batches whose chunks are all intact. After a damaged chunk it searches for the next one.
func visitLog(contents []byte, logNumber uint64, visit recordVisitor) (isIntact bool) {
	const fullChunk, firstChunk, lastChunk = 0, 1, 3
	var batch []byte
	var nextSequence pebble.SeqNum
	isIntact = true
	for block := range slices.Chunk(contents, logBlockBytes) {
		for len(block) > 0 {
			position, payload, sizeBytes := decodeLogChunk(block, logNumber)
			switch block = block[max(1, sizeBytes):]; {
			case sizeBytes == 0:
				batch = nil
			case position == fullChunk || position == firstChunk:
				batch = append([]byte{}, payload...)
			case batch != nil:
				batch = append(batch, payload...)
			}
			if batch != nil && (position == fullChunk || position == lastChunk) {
				header, _ := batchrepr.ReadHeader(batch)
				isIntact = isIntact && (nextSequence == 0 || header.SeqNum <= nextSequence)
				nextSequence = max(nextSequence, header.SeqNum+pebble.SeqNum(header.Count))
				visitBatch(batch, visit)
				batch = nil
			}
		}
	}
	return isIntact
}

// decodeLogChunk returns a size of 0 unless data begins with an intact chunk of the log. A recycled file ends with chunks of
// earlier logs. The chunk types 5 to 8 have a header of 11 bytes, and the types 9 to 12 one of 19. Each group is full, first,
// middle, last.
//
//	| masked CRC-32C from type on: 4 bytes | payload size: 2 | type: 1 | log number: 4 | rest of the header | payload |
func decodeLogChunk(data []byte, logNumber uint64) (position byte, payload []byte, sizeBytes int) {
	const typeOffset, recyclableHeaderBytes = 6, 11
	if len(data) <= typeOffset || data[typeOffset] < 5 || data[typeOffset] > 12 {
		return 0, nil, 0
	}
	headerBytes := logChunkHeaderBytes
	if data[typeOffset] <= 8 {
		headerBytes = recyclableHeaderBytes
	}
	sizeBytes = headerBytes + int(binary.LittleEndian.Uint16(data[4:]))
	if sizeBytes > len(data) || binary.LittleEndian.Uint32(data[typeOffset+1:]) != uint32(logNumber) ||
		maskChecksum(crc32.Checksum(data[typeOffset:sizeBytes], castagnoli)) != binary.LittleEndian.Uint32(data) {
		return 0, nil, 0
	}
	return (data[typeOffset] - 1) % 4, data[headerBytes:sizeBytes], sizeBytes
}

func visitBatch(batch []byte, visit recordVisitor) {
	header, isValid := batchrepr.ReadHeader(batch)
	if !isValid {
		return
	}
	reader := batchrepr.Read(batch)
	for sequence := header.SeqNum; ; sequence++ {
		kind, key, value, hasEntry, _ := reader.Next()
		if !hasEntry {
			return
		}
		visit(sequence, kind, key, value)
	}
}

// maskChecksum returns a CRC-32C as Pebble stores it.
func maskChecksum(checksum uint32) uint32 { return bits.RotateLeft32(checksum, 17) + 0xa282ead8 }
