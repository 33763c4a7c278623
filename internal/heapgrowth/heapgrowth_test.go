package heapgrowth

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	const growthBytes = 96 << 20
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
	requirePercent(maxPercent)
}
