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

// writePlane appends a plane of bitCount bits, of which setCount are set. It overwrites plane.
func writePlane(writer *bitWriter, plane *bitmap, bitCount, setCount int) {
	writer.writeBits(uint64(setCount), bits.Len(uint(bitCount)))
	rareCount := min(setCount, bitCount-setCount)
	if rareCount == 0 {
		return
	}
	riceBits := findRiceBits(bitCount, rareCount)
	if riceBits == 0 {
		writer.writeBitmap(plane[:], bitCount)
		return
	}
	if rareCount != setCount {
		plane.invertBits(bitCount)
	}
	writeGaps(writer, plane[:countWords(bitCount)], riceBits)
}

// writeGaps appends the Rice codes of the number of clear bits before each set bit.
func writeGaps(writer *bitWriter, words []uint64, riceBits int) {
	var unary bitmap
	unaryCount, nextIndex := 0, 0
	for i, word := range words {
		for ; word != 0; word &= word - 1 {
			index := i*64 + bits.TrailingZeros64(word)
			gap := index - nextIndex
			nextIndex = index + 1
			writer.writeBits(uint64(gap&(1<<riceBits-1)), riceBits)
			unaryCount += gap >> riceBits
			unary[unaryCount/64] |= 1 << (unaryCount % 64)
			unaryCount++
		}
	}
	writer.writeBitmap(unary[:], unaryCount)
}

// readPlane decodes a plane of bitCount bits and returns the number of set bits.
func readPlane(reader *bitReader, plane *bitmap, bitCount int) (int, error) {
	setCount := int(reader.readBits(bits.Len(uint(bitCount))))
	if setCount > bitCount {
		return 0, fmt.Errorf("a plane of %d bits declares %d set bits", bitCount, setCount)
	}
	words := plane[:countWords(bitCount)]
	rareCount := min(setCount, bitCount-setCount)
	if rareCount > 0 && findRiceBits(bitCount, rareCount) == 0 {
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
	if rareCount > 0 && !readGaps(reader, plane, bitCount, rareCount) {
		return 0, fmt.Errorf("the gaps of a plane exceed its %d bits", bitCount)
	}
	if rareCount != setCount {
		plane.invertBits(bitCount)
	}
	return setCount, nil
}

// readGaps sets rareCount bits of plane and reports whether all of them are below bitCount.
func readGaps(reader *bitReader, plane *bitmap, bitCount, rareCount int) bool {
	riceBits := findRiceBits(bitCount, rareCount)
	lowReader := *reader
	reader.position += rareCount * riceBits
	index := -1
	for range rareCount {
		word := reader.peekWord(reader.position)
		for ; word<<(64-maxFieldBits) == 0; word = reader.peekWord(reader.position) {
			reader.position += maxFieldBits
			if index += maxFieldBits << riceBits; index >= bitCount {
				return false
			}
		}
		quotient := bits.TrailingZeros64(word)
		reader.position += quotient + 1
		if index += quotient<<riceBits + int(lowReader.readBits(riceBits)) + 1; index >= bitCount {
			return false
		}
		plane[index/64] |= 1 << (index % 64)
	}
	return true
}
