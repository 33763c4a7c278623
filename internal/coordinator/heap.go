package coordinator

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The heap grows by minHeapGrowthBytes or minGCPercent between collections, whichever is more, up to maxGCPercent.
	minHeapGrowthBytes         = 256 << 20
	minGCPercent, maxGCPercent = 40, 300
	heapCheckInterval          = 50 * time.Millisecond
)

// TuneHeap adjusts the process's garbage collector until ctx ends, unless GOGC is set. The default, which doubles the
// heap, collects a small one too often, and wastes memory on a large one, which is mostly deltas and cheap to scan.
func TuneHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(heapCheckInterval)
	defer ticker.Stop()
	for current := 100; ; {
		metrics.Read(sample)
		// Each change stops the world briefly, so the percentage moves in steps of 20.
		if percent := int(min(max(5*minHeapGrowthBytes/(sample[0].Value.Uint64()+1)*20, minGCPercent), maxGCPercent)); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
