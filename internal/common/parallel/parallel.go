// Package parallel spreads a loop over several cores.
package parallel

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// RunIndexes calls work for each index below count, on at most workerCount cores, and returns one of its errors. It waits for
// the calls and not for the goroutines, because on a busy machine some of them start only after the last call has returned.
func RunIndexes(count, workerCount int, work func(index int) error) error {
	var loop struct {
		takenCount atomic.Int64
		calls      sync.WaitGroup
		err        atomic.Pointer[error]
	}
	loop.calls.Add(count)
	runWorker := func() {
		callCount := 0
		for index := int(loop.takenCount.Add(1)) - 1; index < count; index = int(loop.takenCount.Add(1)) - 1 {
			if err := work(index); err != nil {
				loop.err.Store(new(err))
			}
			callCount++
		}
		if callCount > 0 {
			loop.calls.Add(-callCount)
		}
	}
	for range min(workerCount, count, runtime.GOMAXPROCS(0)) - 1 {
		go runWorker()
	}
	runWorker()
	loop.calls.Wait()
	if err := loop.err.Load(); err != nil {
		return *err
	}
	return nil
}

// RunRanges is RunIndexes for brief calls, of which a core takes rangeSize at a time.
func RunRanges(count, rangeSize int, work func(index int) error) error {
	rangeCount := (count + rangeSize - 1) / rangeSize
	return RunIndexes(rangeCount, rangeCount, func(rangeIndex int) (err error) {
		for index := rangeIndex * rangeSize; index < min((rangeIndex+1)*rangeSize, count) && err == nil; index++ {
			err = work(index)
		}
		return err
	})
}

// RunUntilError is RunIndexes for calls that may be abandoned. The first error cancels the ctx of the running calls, and no call
// starts after it or after the end of ctx. It returns that error, or ctx.Err() if ctx has ended.
func RunUntilError(ctx context.Context, count, workerCount int, work func(ctx context.Context, index int) error) error {
	workCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_ = RunIndexes(count, workerCount, func(index int) error {
		if workCtx.Err() == nil {
			if err := work(workCtx, index); err != nil {
				cancel(err)
			}
		}
		return nil
	})
	return cmp.Or(ctx.Err(), context.Cause(workCtx))
}
