// Package heapgrowth limits the garbage in a large heap of pixels and weights. The collector's default lets a heap double, although a
// collection of memory without pointers costs no more when there is much of it.
package heapgrowth

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const minPercent, maxPercent = 15, 100

// Limit lets the heap grow by growthBytes between two collections, within minPercent and maxPercent of its live size, unless GOGC or
// GOMEMLIMIT is set. A collection's cost follows the memory with pointers, so half of that replaces a smaller growthBytes. Call it once.
func Limit(growthBytes uint64) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		adjustCollector(growthBytes, maxPercent)
	}
}

// computePercent returns a multiple of 5, because each change stops the world briefly.
func computePercent(growthBytes, liveBytes uint64) int {
	return int(min(max(20*growthBytes/(liveBytes+1)*5, minPercent), maxPercent))
}

func adjustCollector(minGrowthBytes uint64, previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	growthBytes := max(minGrowthBytes, min(samples[0].Value.Uint64(), samples[1].Value.Uint64())/2)
	percent := computePercent(growthBytes, samples[0].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	// In a large heap, the limit makes the runtime return the gaps between arrays, which it would otherwise keep.
	if liveBytes := samples[0].Value.Uint64(); percent == minPercent {
		debug.SetMemoryLimit(int64(liveBytes + liveBytes*minPercent/100 + growthBytes))
	} else if previousPercent == minPercent {
		debug.SetMemoryLimit(math.MaxInt64)
	}
	// The next collection finds the value unreachable.
	runtime.AddCleanup(new(*byte), func(percent int) { adjustCollector(minGrowthBytes, percent) }, percent)
}
