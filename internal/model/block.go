package model

import (
	"errors"
	"fmt"
	"math/bits"
	"sync"
)

const (
	blockSize = 8192
	// maxQuotientPlanes bounds the work per level. A larger quotient continues in an Elias gamma code.
	maxQuotientPlanes = 12
	lowBitCountBits   = 5
	// maxMagnitudeBits leaves one bit of headroom, so that adding an update to a weight cannot overflow an int32.
	maxMagnitudeBits = 30
	maxMagnitude     = 1 << maxMagnitudeBits
	// vectorLaneCount is the number of elements past a slice's length that a kernel may overwrite in a levelBuffer.
	vectorLaneCount = 16
)

type levelBuffer [blockSize + vectorLaneCount]int32

// blockCoder is the scratch memory for coding one block at a time.
type blockCoder struct {
	front, back levelBuffer
	// planes[0] marks the nonzero levels, and planes[i] the quotients of at least i.
	planes    [1 + maxQuotientPlanes]bitmap
	lowPlanes [maxMagnitudeBits]bitmap
	signs     bitmap
	gaps      gapCode
}

var blockCoderPool = sync.Pool{New: func() any { return new(blockCoder) }}

// writeBlock appends 1 to blockSize levels, each of at most maxMagnitude. levels may be a prefix of c.front.
func (c *blockCoder) writeBlock(writer *bitWriter, levels []int32) {
	defer writer.writePadding()
	values := c.back[:kernels.compactNonzero(&c.back, &c.planes[0], levels, 0)]
	nonzeroCount := len(values)
	c.gaps.writePlane(writer, &c.planes[0], len(levels), nonzeroCount)
	if nonzeroCount == 0 {
		return
	}
	// The mean quotient is then below 2.
	lowBitCount := bits.Len64(kernels.splitSigns(values, &c.signs) / uint64(2*nonzeroCount))
	writer.writeBits(uint64(lowBitCount), lowBitCountBits)
	for i := range lowBitCount {
		kernels.shiftOutBits(values, &c.lowPlanes[i])
	}
	for range maxQuotientPlanes {
		bitCount := len(values)
		values = c.back[:kernels.compactNonzero(&c.back, &c.planes[1], values, 1)]
		c.gaps.writePlane(writer, &c.planes[1], bitCount, len(values))
		if len(values) == 0 {
			break
		}
	}
	for _, excess := range values {
		width := bits.Len32(uint32(excess+1)) - 1
		writer.writeBits(1<<width, width+1)
		writer.writeBits(uint64(excess+1)-1<<width, width)
	}
	for i := lowBitCount - 1; i >= 0; i-- {
		writer.writeBitmap(c.lowPlanes[i][:], nonzeroCount)
	}
	writer.writeBitmap(c.signs[:], nonzeroCount)
}

// readBlock decodes a block of levelCount levels and returns the nonzero ones. expandBlock then restores their indices.
func (c *blockCoder) readBlock(reader *bitReader, levelCount int) ([]int32, error) {
	values, err := c.readNonzeroLevels(reader, levelCount)
	isPaddingZero := reader.skipPadding()
	switch {
	case reader.isOverrun():
		return nil, fmt.Errorf("the payload is truncated after %d bytes", len(reader.data))
	case err == nil && !isPaddingZero:
		return nil, errors.New("the padding of a block is not zero")
	}
	return values, err
}

func (c *blockCoder) readNonzeroLevels(reader *bitReader, levelCount int) ([]int32, error) {
	nonzeroCount, err := c.gaps.readPlane(reader, &c.planes[0], levelCount)
	if err != nil || nonzeroCount == 0 {
		return nil, err
	}
	lowBitCount := int(reader.readBits(lowBitCountBits))
	values, maxQuotient, err := c.readQuotients(reader, nonzeroCount)
	if err != nil {
		return nil, err
	}
	if maxQuotient >= maxMagnitude>>lowBitCount {
		return nil, fmt.Errorf("quotient %d with %d low bits overflows the largest level, %d", maxQuotient, lowBitCount, maxMagnitude)
	}
	for range lowBitCount {
		reader.readBitmap(&c.lowPlanes[0], nonzeroCount)
		kernels.shiftInBits(values, &c.lowPlanes[0])
	}
	reader.readBitmap(&c.signs, nonzeroCount)
	kernels.mergeSigns(values, &c.signs)
	return values, nil
}

// readQuotients returns the quotients of a block, as a prefix of c.back, and the largest of them.
func (c *blockCoder) readQuotients(reader *bitReader, nonzeroCount int) (quotients []int32, maxQuotient int64, err error) {
	setCounts := [1 + maxQuotientPlanes]int{nonzeroCount}
	depth := 0 // index of the last plane that has a set bit
	for ; depth < maxQuotientPlanes; depth++ {
		if setCounts[depth+1], err = c.gaps.readPlane(reader, &c.planes[depth+1], setCounts[depth]); err != nil {
			return nil, 0, err
		}
		if setCounts[depth+1] == 0 {
			break
		}
	}
	buffers := [2]*levelBuffer{&c.back, &c.front}
	quotients = buffers[depth%2][:setCounts[depth]]
	clear(quotients)
	maxQuotient = int64(depth)
	if depth == maxQuotientPlanes {
		for i := range quotients {
			width := bits.TrailingZeros64(reader.peekWord(reader.position) | 1<<(maxMagnitudeBits+1))
			reader.position += width + 1
			excess := 1<<width + int64(reader.readBits(width)) - 1
			maxQuotient = max(maxQuotient, maxQuotientPlanes+excess)
			quotients[i] = int32(excess)
		}
	}
	for ; depth > 0; depth-- {
		expanded := buffers[(depth-1)%2][:setCounts[depth-1]]
		kernels.expandNonzero(expanded, &c.planes[depth], quotients, 1)
		quotients = expanded
	}
	return quotients, maxQuotient, nil
}

// expandBlock returns all levels of the block for which readBlock has just returned nonzeroLevels.
func (c *blockCoder) expandBlock(nonzeroLevels []int32, levelCount int) []int32 {
	kernels.expandNonzero(c.front[:levelCount], &c.planes[0], nonzeroLevels, 0)
	return c.front[:levelCount]
}
