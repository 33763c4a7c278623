package model

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// blockTrace is a block's encoding and everything that a decoder reports about it.
type blockTrace struct {
	encoded  []byte
	summary  blockSummary
	position int
	values   []int32
	err      error
}

// traceBlock flips the bit at flippedIndex, modulo the block's size, unless that is negative.
func traceBlock(coder *blockCoder, levels []int32, flippedIndex int) (trace blockTrace) {
	var writer bitWriter
	coder.writeBlock(&writer, levels)
	if trace.encoded = writer.data; flippedIndex >= 0 {
		trace.encoded[flippedIndex/8%len(trace.encoded)] ^= 1 << (flippedIndex % 8)
	}
	reader := bitReader{data: trace.encoded}
	trace.summary, trace.err = coder.readBlock(&reader, len(levels), true)
	// The last element detects a write past the end.
	trace.position, trace.values = reader.position, make([]int32, len(levels)+1)
	if trace.err == nil && trace.summary.squareSum > 0 {
		coder.addLevels(trace.values[:len(levels)], 1)
	}
	return trace
}

// The magnitudes lie on both sides of the limit of the narrow kernels. The test replaces kernels, so it is not parallel.
func TestEveryKernelSetCodesBlocksIdentically(t *testing.T) {
	defer func(original kernelSet) { kernels = original }(kernels)
	random, coder := rand.New(rand.NewPCG(1, 2)), new(blockCoder)
	for caseIndex := range 3000 {
		levels := make([]int32, 1+random.IntN(200))
		if caseIndex%50 == 0 {
			levels = make([]int32, blockSize-random.IntN(2)*random.IntN(70))
		}
		limit := []int32{0, 1, 2, 5, 13, 30, 63, 96, 112, 127, 128, 300}[random.IntN(12)]
		for i := range levels {
			levels[i] = (random.Int32N(2*limit+1) - limit) >> random.IntN(1+caseIndex%4)
		}
		levels[random.IntN(len(levels))] = []int32{0, 0, 0, 0, 12, -13, 127, -127, 128, -128}[random.IntN(10)]
		for _, flippedIndex := range []int{-1, random.IntN(1 << 20)} {
			kernels = plainKernels
			expected := traceBlock(coder, levels, flippedIndex)
			require.True(t, flippedIndex >= 0 || slices.Equal(levels, expected.values[:len(levels)]), "case %d", caseIndex)
			for _, kernels = range supportedKernels[1:] {
				require.Equal(t, expected, traceBlock(coder, levels, flippedIndex), "case %d", caseIndex)
			}
		}
	}
}
