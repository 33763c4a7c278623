package model

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// bitReader reads bit fields from the least significant bit. Bits past the end read as zero; see isOverrun.
type bitReader struct {
	data     []byte
	position int // in bits
	// skipsPlanes makes readPlane find only the count and the end of a plane.
	skipsPlanes bool
	planeCoding
}

// peekWord returns at least 57 bits, starting at position.
func (r *bitReader) peekWord(position int) uint64 {
	offset := position >> 3
	if offset+8 <= len(r.data) {
		return binary.LittleEndian.Uint64(r.data[offset:]) >> (position & 7)
	}
	var word uint64
	for i := len(r.data) - 1; i >= offset; i-- {
		word = word<<8 | uint64(r.data[i])
	}
	return word >> (position & 7)
}

func (r *bitReader) readBits(bitCount int) uint64 {
	value := r.peekWord(r.position) & (1<<bitCount - 1)
	r.position += bitCount
	return value
}

// readBitmap fills the first countWords(bitCount) words of target. Bits past bitCount become zero.
func (r *bitReader) readBitmap(target *bitmap, bitCount int) {
	source := r.data[min(r.position>>3, len(r.data)):]
	wordCount := countWords(bitCount)
	copiedCount := min(wordCount, max(0, len(source)-1)/8)
	kernels.copyShifted(target[:copiedCount], source, uint(r.position&7))
	for i := copiedCount; i < wordCount; i++ {
		target[i] = r.peekWord(r.position+i*64) | r.peekWord(r.position+i*64+8)<<8
	}
	if bitCount%64 != 0 {
		target[bitCount/64] &= 1<<(bitCount%64) - 1
	}
	r.position += bitCount
}

// skipPadding advances to a byte boundary and reports whether the skipped bits are zero.
func (r *bitReader) skipPadding() bool { return r.readBits(-r.position&7) == 0 }

func (r *bitReader) isOverrun() bool { return r.position > len(r.data)*8 }

// bitWriter appends bit fields from the least significant bit.
type bitWriter struct {
	data         []byte
	pending      uint64
	pendingCount uint // below 64
	planeCoding
}

// writeBits appends value, which must be below 1 << bitCount. bitCount is at most 64.
func (w *bitWriter) writeBits(value uint64, bitCount int) {
	w.pending |= value << (w.pendingCount & 63)
	total := w.pendingCount + uint(bitCount)
	if total >= 64 {
		w.data = binary.LittleEndian.AppendUint64(w.data, w.pending)
		w.pending = value >> (64 - w.pendingCount)
	}
	w.pendingCount = total & 63
}

// writeBitmap appends the first bitCount bits of source. The rest of the last word must be zero.
func (w *bitWriter) writeBitmap(source []uint64, bitCount int) {
	start, pending, shift := len(w.data), w.pending, int(w.pendingCount&63)
	w.data = slices.Grow(w.data, bitCount/64*8)[:start+bitCount/64*8]
	target, carryMask := w.data[start:], uint64(1)<<shift-1
	for i, word := range source[:bitCount/64] {
		word = bits.RotateLeft64(word, shift)
		binary.LittleEndian.PutUint64(target[8*i:8*i+8:8*i+8], pending|word&^carryMask)
		pending = word & carryMask
	}
	w.pending = pending
	if bitCount%64 != 0 {
		w.writeBits(source[bitCount/64], bitCount%64)
	}
}

// writePadding advances to a byte boundary, after which data holds everything written.
func (w *bitWriter) writePadding() {
	length := len(w.data) + int(w.pendingCount+7)/8
	w.data = binary.LittleEndian.AppendUint64(w.data, w.pending)[:length]
	w.pending, w.pendingCount = 0, 0
}
