package model

import (
	"errors"
	"fmt"
	"math"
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
	// vectorLaneCount is the number of elements past a slice's length that a kernel may access in a levelBuffer.
	vectorLaneCount = 64
)

// levelType is int8 for a block whose magnitudes fit, if the CPU has kernels for that. The encoding is the same.
type levelType interface{ int8 | int32 }

type levelBuffer[Level levelType] [blockSize + vectorLaneCount]Level

type levelBuffers[Level levelType] struct{ front, back levelBuffer[Level] }

// blockCoder is the scratch memory for coding one block at a time.
type blockCoder struct {
	levelBuffers[int32]
	narrow levelBuffers[int8]
	// planes[0] marks the nonzero levels, and planes[i] the quotients of at least i.
	planes    [1 + maxQuotientPlanes]bitmap
	setCounts [1 + maxQuotientPlanes]int
	lowPlanes [maxMagnitudeBits]bitmap
	signs     bitmap
	gaps      gapCode
	// isNarrow is true if the last block was read into narrow.
	isNarrow bool
}

var blockCoderPool = sync.Pool{New: func() any { return new(blockCoder) }}

// writeBlock appends 1 to blockSize levels, each of at most maxMagnitude. levels may be a prefix of c.front.
func (c *blockCoder) writeBlock(writer *bitWriter, levels []int32) {
	if narrow := c.narrow.front[:len(levels)]; kernels.narrow != nil && kernels.narrow.narrowLevels(narrow, levels) {
		c.narrow.writeLevels(c, &kernels.narrow.levelKernels, writer, narrow)
	} else {
		c.writeLevels(c, &kernels.levelKernels, writer, levels)
	}
	writer.writePadding()
}

func (b *levelBuffers[Level]) writeLevels(c *blockCoder, kernels *levelKernels[Level], writer *bitWriter, levels []Level) {
	values := b.back[:kernels.compactNonzero(&b.back, &c.planes[0], levels, 0)]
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
		values = b.back[:kernels.compactNonzero(&b.back, &c.planes[1], values, 1)]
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

// blockSummary is what validation needs to know of a block's levels.
type blockSummary struct {
	// squareSum saturates at maxSquareSum.
	squareSum uint64
	// magnitudeBound is at least every magnitude, and for a block of writeBlock at most twice the largest.
	magnitudeBound int64
}

// readBlock validates a block of levelCount levels. If needsLevels is set and any is nonzero, addLevels may follow.
func (c *blockCoder) readBlock(reader *bitReader, levelCount int, needsLevels bool) (summary blockSummary, err error) {
	summary, err = c.readLevels(reader, levelCount, needsLevels)
	isPaddingZero := reader.skipPadding()
	switch {
	case reader.isOverrun():
		return summary, fmt.Errorf("the payload is truncated after %d bytes", len(reader.data))
	case err == nil && !isPaddingZero:
		return summary, errors.New("the padding of a block is not zero")
	}
	return summary, err
}

func (c *blockCoder) readLevels(reader *bitReader, levelCount int, needsLevels bool) (summary blockSummary, err error) {
	setCounts, lowBitCount, err := c.readPlanes(reader, levelCount)
	if err != nil || len(setCounts) == 0 {
		return summary, err
	}
	// If the planes hold the whole magnitudes, their counts give the squares, as m * m = 1 + 3 + ... + (2m - 1).
	hasOnlyPlanes := lowBitCount == 0 && len(setCounts) <= maxQuotientPlanes
	for i, setCount := range setCounts {
		summary.squareSum += uint64((2*i + 1) * setCount)
	}
	if hasOnlyPlanes && !needsLevels {
		reader.position += setCounts[0] // the signs
		summary.magnitudeBound = int64(len(setCounts))
		return summary, nil
	}
	header := blockHeader{levelCount, lowBitCount, setCounts, needsLevels, hasOnlyPlanes}
	c.isNarrow = kernels.narrow != nil && len(setCounts) <= maxQuotientPlanes && int64(len(setCounts))<<lowBitCount <= math.MaxInt8
	if c.isNarrow {
		return c.narrow.readValues(c, &kernels.narrow.levelKernels, reader, header, summary)
	}
	return c.readValues(c, &kernels.levelKernels, reader, header, summary)
}

// addLevels adds the levels of the last block that was read, times step, to target.
func (c *blockCoder) addLevels(target []int32, step int32) {
	if c.isNarrow {
		kernels.narrow.addScaled(target, c.narrow.front[:len(target)], step)
	} else {
		kernels.addScaled(target, c.front[:len(target)], step)
	}
}

// blockHeader describes a block whose planes have been read.
type blockHeader struct {
	levelCount, lowBitCount    int
	setCounts                  []int
	needsLevels, hasOnlyPlanes bool
}

// readValues reads the rest of a block, and completes the summary of its planes.
func (b *levelBuffers[Level]) readValues(
	c *blockCoder, kernels *levelKernels[Level], reader *bitReader, header blockHeader, summary blockSummary,
) (blockSummary, error) {
	lowBitCount := header.lowBitCount
	values, maxQuotient := b.readQuotients(c, kernels, reader, header.setCounts)
	if maxQuotient >= maxMagnitude>>lowBitCount {
		return summary, fmt.Errorf("quotient %d with %d low bits overflows the largest level, %d",
			maxQuotient, lowBitCount, maxMagnitude)
	}
	summary.magnitudeBound = (maxQuotient + 1) << lowBitCount
	for range lowBitCount {
		reader.readBitmap(&c.lowPlanes[0], len(values))
		kernels.shiftInBits(values, &c.lowPlanes[0])
	}
	reader.readBitmap(&c.signs, len(values))
	kernels.mergeSigns(values, &c.signs)
	if !header.hasOnlyPlanes {
		summary.squareSum = kernels.sumSquares(values)
	}
	if header.needsLevels {
		kernels.expandNonzero(b.front[:header.levelCount], &c.planes[0], values, 0)
	}
	return summary, nil
}

// readPlanes fills c.planes and returns the set bit count of each plane that has a set bit.
func (c *blockCoder) readPlanes(reader *bitReader, levelCount int) (setCounts []int, lowBitCount int, err error) {
	setCounts = c.setCounts[:0]
	for bitCount := levelCount; len(setCounts) < len(c.planes); setCounts = append(setCounts, bitCount) {
		if bitCount, err = c.gaps.readPlane(reader, &c.planes[len(setCounts)], bitCount); err != nil || bitCount == 0 {
			break
		}
		if len(setCounts) == 0 {
			lowBitCount = int(reader.readBits(lowBitCountBits))
		}
	}
	return setCounts, lowBitCount, err
}

// readQuotients returns the quotients of a block, as a prefix of b.back, and the largest of them.
func (b *levelBuffers[Level]) readQuotients(
	c *blockCoder, kernels *levelKernels[Level], reader *bitReader, setCounts []int,
) (quotients []Level, maxQuotient int64) {
	depth := len(setCounts) - 1
	buffers := [2]*levelBuffer[Level]{&b.back, &b.front}
	quotients = buffers[depth%2][:setCounts[depth]]
	clear(quotients)
	maxQuotient = int64(depth)
	if depth == maxQuotientPlanes {
		for i := range quotients {
			width := bits.TrailingZeros64(reader.peekWord(reader.position) | 1<<(maxMagnitudeBits+1))
			reader.position += width + 1
			excess := 1<<width + int64(reader.readBits(width)) - 1
			maxQuotient = max(maxQuotient, maxQuotientPlanes+excess)
			quotients[i] = Level(excess)
		}
	}
	for ; depth > 0; depth-- {
		expanded := buffers[(depth-1)%2][:setCounts[depth-1]]
		kernels.expandNonzero(expanded, &c.planes[depth], quotients, 1)
		quotients = expanded
	}
	return quotients, maxQuotient
}
