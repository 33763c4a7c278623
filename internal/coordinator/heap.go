package coordinator

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// Between collections, the heap grows by growthPerScannedByte times the memory that a collection scans, within the
	// two limits in bytes, and then within the two limits in percent.
	growthPerScannedByte                   = 10
	minHeapGrowthBytes, maxHeapGrowthBytes = 256 << 20, 1 << 30
	minGCPercent, maxGCPercent             = 40, 400
	heapCheckInterval                      = 50 * time.Millisecond
)

// TuneHeap adjusts the process's garbage collector until ctx ends, unless GOGC is set. The default, which doubles the
// heap, collects a small one too often, and wastes memory on a large one, which is mostly deltas and cheap to scan.
func TuneHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	ticker := time.NewTicker(heapCheckInterval)
	defer ticker.Stop()
	for currentPercent, lastCycle := 100, uint64(0); ; {
		// The scanned size includes garbage, except just after a collection.
		if metrics.Read(samples); samples[0].Value.Uint64() != lastCycle {
			lastCycle = samples[0].Value.Uint64()
			growthBytes := min(max(growthPerScannedByte*samples[2].Value.Uint64(), minHeapGrowthBytes), maxHeapGrowthBytes)
			// Each change stops the world briefly, so the percentage moves in steps of 20.
			if percent := int(min(max(5*growthBytes/(samples[1].Value.Uint64()+1)*20, minGCPercent), maxGCPercent)); percent != currentPercent {
				debug.SetGCPercent(percent)
				currentPercent = percent
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
