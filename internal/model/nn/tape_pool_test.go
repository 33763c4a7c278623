package nn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTapePoolKeepsOnlyTheTapesInUse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var pool tapePool
		idle, busy := pool.acquireTape(), pool.acquireTape()
		pool.releaseTape(idle)
		for range 10 {
			busy.AllowsApproximation = true
			busy.Reset()
			pool.releaseTape(busy)
			time.Sleep(tapeIdleTimeout / 3)
			require.Same(t, busy, pool.acquireTape())
			require.True(t, busy.isInference && !busy.AllowsApproximation)
		}
		require.NotSame(t, idle, pool.acquireTape())
		pool.releaseTape(busy)
		time.Sleep(2*tapeIdleTimeout + time.Second)
		require.NotSame(t, busy, pool.acquireTape())
	})
}
