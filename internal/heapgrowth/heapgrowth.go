// Package heapgrowth limits the garbage in a large heap of pixels and weights. The collector's default lets a heap double, although a
// collection of memory without pointers costs no more when there is much of it.
package heapgrowth

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// A heap grows by growthBytes between two collections, within these percentages of its live size.
const growthBytes, minPercent, maxPercent = 96 << 20, 15, 100

// Limit adjusts the process's collector after each collection from now on, unless GOGC is set. Call it once.
func Limit() {
	if os.Getenv("GOGC") == "" {
		adjustCollector(maxPercent)
	}
}

// computePercent returns a multiple of 5, because each change stops the world briefly.
func computePercent(liveBytes uint64) int {
	return int(min(max(20*growthBytes/(liveBytes+1)*5, minPercent), maxPercent))
}

func adjustCollector(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := computePercent(samples[0].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), adjustCollector, percent) // The next collection finds the value unreachable.
}
