package heapgrowth

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	const growthBytes = 96 << 20
	t.Setenv("GOMEMLIMIT", "")
	Limit(growthBytes)
	requirePercent := func(expected uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() == expected
		}, time.Minute, time.Millisecond)
	}
	pixels := make([]byte, 3*growthBytes)
	requirePercent(30)
	runtime.KeepAlive(pixels)
	pixels = make([]byte, 7*growthBytes)
	requirePercent(minPercent)
	require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) < 10*growthBytes }, time.Minute, time.Millisecond)
	runtime.KeepAlive(pixels)
	pointers := make([]*byte, 3*growthBytes/8)
	require.Eventually(t, func() bool {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64() == 45 || samples[0].Value.Uint64() == 50
	}, time.Minute, time.Millisecond)
	runtime.KeepAlive(pointers)
	requirePercent(maxPercent)
	require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) == math.MaxInt64 }, time.Minute, time.Millisecond)
}
