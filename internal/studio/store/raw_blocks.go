package store

// This file reads a table whose index or footer is damaged. Its data blocks come first, and each has a trailer:
//
//	| payload | compression: 1 byte | masked CRC-32C of payload and compression: 4 |

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/golang/snappy"
)

// visitLeadingBlocks visits the records before the first damaged block. It finds the end of each block by its checksum.
func visitLeadingBlocks(table []byte, visit recordVisitor) {
	const snappyCompression = 1
	start, checksum := 0, uint32(0)
	for end := 0; end+1+crc32.Size <= len(table); end++ {
		checksum = crc32.Update(checksum, castagnoli, table[end:end+1])
		if table[end] > snappyCompression || maskChecksum(checksum) != binary.LittleEndian.Uint32(table[end+1:]) {
			continue
		}
		block := slices.Clone(table[start:end]) // The decoder needs aligned memory.
		if table[end] == snappyCompression {
			block, _ = snappy.Decode(nil, block)
		}
		if !visitDataBlock(block, visit) {
			return
		}
		start, end, checksum = end+1+crc32.Size, end+crc32.Size, 0
	}
}

// visitDataBlock returns false for a block of another kind, for which Pebble's decoder panics.
func visitDataBlock(block []byte, visit recordVisitor) (isDataBlock bool) {
	defer func() { _ = recover() }()
	const prefixBundleSize = 16 // Pebble's default
	var decoder colblk.DataBlockDecoder
	var iterator colblk.DataBlockIter
	schema := colblk.DefaultKeySchema(pebble.DefaultComparer, prefixBundleSize)
	decoder.Init(&schema, block)
	iterator.InitOnce(&schema, pebble.DefaultComparer, nil)
	if iterator.Init(&decoder, sstable.NoTransforms) != nil {
		return false
	}
	for entry := iterator.First(); entry != nil; entry = iterator.NextPrefix(nil) {
		visit(entry.SeqNum(), entry.Kind(), entry.K.UserKey, entry.InPlaceValue())
	}
	return true
}
