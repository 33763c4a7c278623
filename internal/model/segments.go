package model

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/parallel"
)

// segmentSize values take about 0.3 ms in each pass of an update. A node processes the segments of a tensor on several cores,
// because a whole batch of commands waits for its largest update. It is a variable for a test.
var segmentSize = 24 * blockSize

func countSegments(valueCount int) int { return (valueCount + segmentSize - 1) / segmentSize }

func sliceSegment(values []int32, index int) []int32 {
	return values[index*segmentSize : min((index+1)*segmentSize, len(values))]
}

// appendBlocks appends the levels that computeLevels gives each block of values.
func appendBlocks(writer bitWriter, values []int32, isParallel bool, computeLevels func(levels, block []int32)) []byte {
	segmentCount := countSegments(len(values))
	if !isParallel || segmentCount == 1 {
		coder := blockCoderPool.Get().(*blockCoder)
		defer blockCoderPool.Put(coder)
		for block := range slices.Chunk(values, blockSize) {
			computeLevels(coder.front[:len(block)], block)
			coder.writeBlock(&writer, coder.front[:len(block)])
		}
		return writer.data
	}
	segments := make([]*[]byte, segmentCount)
	_ = parallel.RunIndexes(segmentCount, segmentCount, func(index int) error {
		segments[index] = payloadBufferPool.Get().(*[]byte)
		empty := bitWriter{data: (*segments[index])[:0], planeCoding: writer.planeCoding}
		*segments[index] = appendBlocks(empty, sliceSegment(values, index), false, computeLevels)
		return nil
	})
	for _, segment := range segments {
		writer.data = append(writer.data, *segment...)
		payloadBufferPool.Put(segment)
	}
	return writer.data
}

// decodeSegments calls decode for each segment of a tensor of valid payloads, with decoders at that segment's start. The
// last call gets decoders itself.
func (s *tensorSet) decodeSegments(
	decoders []payloadDecoder, tensorIndex int, decode func(decoders []payloadDecoder, segmentIndex int) *apiv1.Refusal,
) error {
	positioned := make([][]payloadDecoder, countSegments(s.tensors[tensorIndex].size))
	for index := range len(positioned) - 1 {
		positioned[index] = slices.Clone(decoders)
		for i := range decoders {
			if decoders[i].stepCodes[tensorIndex] != 0 {
				skipBlocks(&decoders[i].reader, segmentSize/blockSize)
			}
		}
	}
	positioned[len(positioned)-1] = decoders
	return parallel.RunIndexes(len(positioned), len(positioned), func(index int) error {
		return hideRefusal(decode(positioned[index], index))
	})
}

// skipBlocks skips whole blocks. It ignores an invalid one, which the decoder of its segment reports.
func skipBlocks(reader *bitReader, blockCount int) {
	coder := blockCoderPool.Get().(*blockCoder)
	defer blockCoderPool.Put(coder)
	for range blockCount {
		start := reader.position
		reader.skipsPlanes = true
		setCounts, lowBitCount, _ := coder.readPlanes(reader, blockSize)
		if reader.skipsPlanes = false; len(setCounts) > maxQuotientPlanes {
			reader.position = start // The lengths of the gamma codes are not known.
			_, _ = coder.readLevels(reader, blockSize, false)
		} else if len(setCounts) > 0 {
			reader.position += setCounts[0] * (lowBitCount + 1)
		}
		reader.skipPadding()
	}
}
