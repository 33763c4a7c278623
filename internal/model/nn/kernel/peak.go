package kernel

import (
	"time"
	"unsafe"
)

// MeasurePeakGFLOPS returns the rate of float32 multiply-adds on registers during about 20 ms, or 0 without assembly.
// Benchmarks divide by it.
func MeasurePeakGFLOPS() float64 {
	const iterationCount, flopsPerLane = 10_000_000, 2 * 12
	if active == nil {
		return 0
	}
	start := time.Now()
	callRoutine(active.peak, unsafe.Pointer(&productArguments{termCount: iterationCount}))
	return iterationCount * flopsPerLane * float64(active.laneCount) / float64(time.Since(start).Nanoseconds())
}
