package training

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
)

// SlotLender runs work on another goroutine in an idle slot, with a context derived from ctx, and then calls finish.
// It returns false, and calls neither, if no slot is idle. work returns soon after isSlotNeeded has become true.
type SlotLender func(
	ctx context.Context, work func(ctx context.Context, isSlotNeeded func() bool), finish func(),
) (isStarted bool)

type slotLenderKey struct{}

// WithSlotLender returns a context in which RunParallel borrows slots from lendSlot.
func WithSlotLender(ctx context.Context, lendSlot SlotLender) context.Context {
	return context.WithValue(ctx, slotLenderKey{}, lendSlot)
}

// WithThreadCount returns a context in which RunParallel uses up to threadCount threads. It is for use outside an agent.
func WithThreadCount(ctx context.Context, threadCount int) context.Context {
	borrowed := make(chan struct{}, max(0, threadCount-1))
	return WithSlotLender(ctx, func(ctx context.Context, work func(context.Context, func() bool), finish func()) bool {
		select {
		case borrowed <- struct{}{}:
			go func() {
				work(ctx, func() bool { return false })
				<-borrowed
				finish()
			}()
			return true
		default:
			return false
		}
	})
}

// RunParallel calls process once for each index below count: on the caller's goroutine, and on one more for each idle
// slot of the studio. It returns the first error or panic, after which no further call starts. process must pass its own
// ctx to Yield, and its result must not depend on the number of threads.
func RunParallel(ctx context.Context, count int, process func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	lendSlot, _ := ctx.Value(slotLenderKey{}).(SlotLender)
	var nextIndex atomic.Int64
	var borrowers sync.WaitGroup
	var processIndexes func(context.Context, func() bool)
	processIndexes = func(ctx context.Context, isSlotNeeded func() bool) {
		defer func() {
			if value := recover(); value != nil {
				cancel(fmt.Errorf("the trainer panicked: %v", value))
			}
		}()
		for ctx.Err() == nil && !isSlotNeeded() {
			index := int(nextIndex.Add(1)) - 1
			if index >= count {
				return
			}
			// Every thread tries to start one more before each index, so a slot that becomes idle later is used too.
			if lendSlot != nil && int(nextIndex.Load()) < count {
				if borrowers.Add(1); !lendSlot(ctx, processIndexes, borrowers.Done) {
					borrowers.Done()
				}
			}
			if err := process(ctx, index); err != nil {
				cancel(err)
			}
		}
	}
	processIndexes(ctx, func() bool { return false })
	borrowers.Wait()
	return context.Cause(ctx)
}
