// Package parallel spreads the independent steps of one batch over the cores.
package parallel

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
)

// SmallStepCount is the stepsPerWorker for steps of a few microseconds, at which starting a worker pays off.
const SmallStepCount = 32

// RunSteps calls step once for each index below count, with at most one goroutine per stepsPerWorker steps and per
// core. The caller's goroutine is one of them. A goroutine stops at its first error.
func RunSteps(count, stepsPerWorker int, step func(index int) error) error {
	var nextIndex atomic.Int64
	runWorker := func() (err error) {
		for err == nil {
			index := int(nextIndex.Add(1)) - 1
			if index >= count {
				break
			}
			err = step(index)
		}
		return err
	}
	errs := make([]error, max(1, min(count/stepsPerWorker, runtime.GOMAXPROCS(0))))
	var workers sync.WaitGroup
	for i := 1; i < len(errs); i++ {
		workers.Go(func() { errs[i] = runWorker() })
	}
	errs[0] = runWorker()
	workers.Wait()
	return errors.Join(errs...)
}
