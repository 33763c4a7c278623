package drawing

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestConcurrentBatchesShareTheThreadsAndDelayNoSmallRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, photoCount = 40, 16
		batch := drawJob{request: &apiv1.DrawRequest{PhotoIds: make([]string, photoCount), Format: &apiv1.SketchFormat{Size: 4096}}}
		var startedCount atomic.Int32
		released := make(chan struct{})
		for range batchCount {
			go func() {
				assert.NoError(t, batch.runInParallel(t.Context(), make([]*drawItem, photoCount), func(*drawItem) error {
					startedCount.Add(1)
					<-released
					return nil
				}))
			}()
		}
		synctest.Wait()
		assert.EqualValues(t, min(runtime.GOMAXPROCS(0), maxPoolThreadCount), startedCount.Load())
		small := drawJob{request: &apiv1.DrawRequest{PhotoIds: make([]string, 6)}}
		assert.NoError(t, small.runInParallel(t.Context(), make([]*drawItem, 6), func(*drawItem) error { return nil }))
		close(released)
		synctest.Wait()
		require.EqualValues(t, batchCount*photoCount, startedCount.Load())
	})
}
