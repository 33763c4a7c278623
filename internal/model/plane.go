package model

import (
	"fmt"
	"math/bits"
)

// bitmap holds one bit per level of a block.
type bitmap [blockSize / 64]uint64

func countWords(bitCount int) int { return (bitCount + 63) / 64 }

// invertBits complements the first bitCount bits and keeps the rest of the last word zero.
func (b *bitmap) invertBits(bitCount int) {
	for i := range b[:bitCount/64] {
		b[i] = ^b[i]
	}
	if bitCount%64 != 0 {
		b[bitCount/64] ^= 1<<(bitCount%64) - 1
	}
}

// findRiceBits returns the Rice parameter for the gaps between rareCount of bitCount bits. 0 selects a raw bitmap.
func findRiceBits(bitCount, rareCount int) int {
	return bits.Len(uint(6 * (2*bitCount - rareCount) / (25 * rareCount)))
}

// planeCoding selects the planes that are raw bitmaps. The zero value is that of every payload that leaves a node.
type planeCoding struct{ maxRawRiceBits int }

// residualCoding also leaves the planes raw in which over 11% of the bits are rare. A residual is then up to a fifth larger,
// and spares a node most of an update's gap codes.
var residualCoding = planeCoding{maxRawRiceBits: 2}

// writePlane appends a plane of bitCount bits, of which setCount are set. It overwrites plane.
func (c *gapCode) writePlane(writer *bitWriter, plane *bitmap, bitCount, setCount int) {
	writer.writeBits(uint64(setCount), bits.Len(uint(bitCount)))
	rareCount := min(setCount, bitCount-setCount)
	if rareCount == 0 {
		return
	}
	riceBits := findRiceBits(bitCount, rareCount)
	if riceBits <= writer.maxRawRiceBits {
		writer.writeBitmap(plane[:], bitCount)
		return
	}
	if rareCount != setCount {
		plane.invertBits(bitCount)
	}
	c.riceBits = riceBits
	kernels.encodeGaps(c, plane[:countWords(bitCount)])
	writer.writeBitmap(c.lowBits[:], rareCount*riceBits)
	writer.writeBitmap(c.unary[:], c.unaryCount)
}

// readPlane decodes a plane of bitCount bits and returns the number of set bits.
func (c *gapCode) readPlane(reader *bitReader, plane *bitmap, bitCount int) (int, error) {
	setCount := int(reader.readBits(bits.Len(uint(bitCount))))
	if setCount > bitCount {
		return 0, fmt.Errorf("a plane of %d bits declares %d set bits", bitCount, setCount)
	}
	words := plane[:countWords(bitCount)]
	rareCount := min(setCount, bitCount-setCount)
	isRaw := rareCount > 0 && findRiceBits(bitCount, rareCount) <= reader.maxRawRiceBits
	if reader.skipsPlanes {
		if isRaw {
			reader.position += bitCount
		} else if rareCount > 0 {
			c.readGaps(reader, bitCount, rareCount)
		}
		return setCount, nil
	}
	if isRaw {
		reader.readBitmap(plane, bitCount)
		actualCount := 0
		for _, word := range words {
			actualCount += bits.OnesCount64(word)
		}
		if actualCount != setCount {
			return 0, fmt.Errorf("a plane declares %d set bits and has %d", setCount, actualCount)
		}
		return setCount, nil
	}
	clear(words)
	if rareCount > 0 && (!c.readGaps(reader, bitCount, rareCount) || !kernels.decodeGaps(c, plane, bitCount)) {
		return 0, fmt.Errorf("the gaps of a plane exceed its %d bits", bitCount)
	}
	if rareCount != setCount {
		plane.invertBits(bitCount)
	}
	return setCount, nil
}

// gapCode is the Rice code of the number of clear bits before each set bit of a plane. Neither part fills more than
// three quarters of its bitmap, so a kernel may access a word past its end.
type gapCode struct {
	lowBits, unary       bitmap
	riceBits, unaryCount int
	gaps                 gapBuffer
}

// gapBuffer is scratch memory for the vector encoder. Under 39% of the bits of a plane with a gap code are set.
type gapBuffer [blockSize / 2]uint16

// readGaps reads the code of rareCount gaps, and reports whether its unary part is short enough for bitCount bits.
func (c *gapCode) readGaps(reader *bitReader, bitCount, rareCount int) bool {
	c.riceBits = findRiceBits(bitCount, rareCount)
	reader.readBitmap(&c.lowBits, rareCount*c.riceBits)
	start, maxUnaryCount := reader.position, rareCount+(bitCount-rareCount)>>c.riceBits
	reader.readBitmap(&c.unary, maxUnaryCount)
	for i, word := range c.unary[:countWords(maxUnaryCount)] {
		if rareCount -= bits.OnesCount64(word); rareCount > 0 {
			continue
		}
		// The set bits past the last code belong to the next field.
		for ; rareCount < 0; rareCount++ {
			word &^= 1 << (bits.Len64(word) - 1)
		}
		c.unary[i], c.unaryCount = word, i*64+bits.Len64(word)
		reader.position = start + c.unaryCount
		return true
	}
	return false
}

// encodeGapsPlain sets code to that of plane, with the parameter code.riceBits.
func encodeGapsPlain(code *gapCode, plane []uint64) {
	clear(code.unary[:len(plane)])
	clear(code.lowBits[:len(plane)])
	riceBits := uint(code.riceBits) & 63
	var unaryCount, lowCount, nextIndex uint
	for i, word := range plane {
		for ; word != 0; word &= word - 1 {
			index := uint(i*64 + bits.TrailingZeros64(word))
			gap := index - nextIndex
			low := uint64(gap & (1<<riceBits - 1))
			code.lowBits[lowCount/64] |= low << (lowCount % 64)
			code.lowBits[lowCount/64+1] = low >> 1 >> (63 - lowCount%64)
			unaryCount += gap >> riceBits
			code.unary[unaryCount/64] |= 1 << (unaryCount % 64)
			unaryCount, lowCount, nextIndex = unaryCount+1, lowCount+riceBits, index+1
		}
	}
	code.unaryCount = int(unaryCount)
}

// decodeGapsPlain sets the bits of a zeroed plane, and reports whether all of them are below bitCount.
func decodeGapsPlain(code *gapCode, plane *bitmap, bitCount int) bool {
	riceBits := uint(code.riceBits) & 63
	// Each bit of the unary part stands for 1 << riceBits bits of the plane, less what the low bits take away.
	var lowCount, deficit uint
	for i, word := range code.unary[:countWords(code.unaryCount)] {
		for ; word != 0; word &= word - 1 {
			low := code.lowBits[lowCount/64]>>(lowCount%64) | code.lowBits[lowCount/64+1]<<1<<(63-lowCount%64)
			lowCount += riceBits
			deficit += uint(^low) & (1<<riceBits - 1)
			index := uint(i*64+bits.TrailingZeros64(word)+1)<<riceBits - deficit - 1
			if index >= uint(bitCount) {
				return false
			}
			plane[index/64] |= 1 << (index % 64)
		}
	}
	return true
}
