package coordinator

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A collection's duration grows with the live mixes, so the heap's growth between two collections does too.
	baseGrowthBytes, growthBytesPerMix, maxGrowthBytes = 256 << 20, 100 << 10, 1 << 30
	minGCPercent, maxGCPercent                         = 40, 600
	heapCheckInterval                                  = 50 * time.Millisecond
	// It also grows with the connections, however idle they are. The goroutine stacks measure them.
	growthBytesPerStackByte = 48
)

// tuneHeap adjusts the process's garbage collector until ctx ends, unless GOGC is set. The default, which doubles the
// heap, collects a small one too often, and wastes memory on a large one, which is mostly deltas and cheap to scan.
func (n *node) tuneHeap(ctx context.Context) error {
	if !n.config.ShouldTuneHeap || os.Getenv("GOGC") != "" {
		return nil
	}
	// The percentage applies to the sum of these two.
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	ticker := time.NewTicker(heapCheckInterval)
	defer ticker.Stop()
	for currentPercent := 100; ; {
		metrics.Read(samples)
		mixCount, stackBytes := uint64(n.stateMachine.CountLiveMixes()), samples[1].Value.Uint64()
		growthBytes := min(baseGrowthBytes+growthBytesPerMix*mixCount+growthBytesPerStackByte*stackBytes, maxGrowthBytes)
		liveBytes := samples[0].Value.Uint64() + stackBytes + 1
		// Each change stops the world briefly, so the percentage moves in steps of 20.
		if percent := int(min(max(5*growthBytes/liveBytes*20, minGCPercent), maxGCPercent)); percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}
