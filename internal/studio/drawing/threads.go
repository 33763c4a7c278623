package drawing

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/sketchmix/sketchmix/internal/common/parallel"
)

const (
	// maxThreadCount bounds one request's threads, and maxPoolThreadCount those of a pool. Each holds a rasterized sketch and a PNG
	// compressor, about 35 MB at the largest size.
	maxThreadCount, maxPoolThreadCount = 8, 16
	// poolCapacity is divided among the threads, whose number follows GOMAXPROCS.
	poolCapacity = 1 << 20
)

// The process's requests take turns for each photo. Further threads would only take memory, and delay the agent's heartbeats. Small requests
// have their own pool, so the page's sliders wait for no batch.
var smallRequestPool, batchPool = semaphore.NewWeighted(poolCapacity), semaphore.NewWeighted(poolCapacity)

func (j drawJob) selectPool() *semaphore.Weighted {
	photoCount, size := len(j.request.GetPhotos())+len(j.request.GetPhotoIds()), int(j.request.GetFormat().GetSize())
	if photoCount <= maxInteractivePhotoCount && photoCount*size*size <= maxInteractivePhotoCount*defaultMaxSketchSize*defaultMaxSketchSize {
		return smallRequestPool
	}
	return batchPool
}

func (j drawJob) runInParallel(ctx context.Context, items []*drawItem, run func(*drawItem) error) error {
	pool, weight := j.selectPool(), int64(poolCapacity/min(runtime.GOMAXPROCS(0), maxPoolThreadCount))
	return parallel.RunUntilError(ctx, len(items), maxThreadCount, func(ctx context.Context, index int) error {
		if err := pool.Acquire(ctx, weight); err != nil {
			return err
		}
		defer pool.Release(weight)
		return run(items[index])
	})
}
