package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEarlierDiskStallCountsOnlyWithinTheStallMemory(t *testing.T) {
	const firstEndTick = 100
	for gapTicks, isSingle := range map[uint64]bool{stallMemoryTicks - 1: false, stallMemoryTicks: true} {
		core := &Core{tick: firstEndTick + gapTicks}
		core.health.stallEndTicks = [2]uint64{firstEndTick, core.tick}
		require.Equal(t, isSingle, core.isSingleDiskStall(), "gap of %d ticks", gapTicks)
	}
}
