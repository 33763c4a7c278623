package training

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// MaxThreadCount is the number of slots that a worker gives one training. Beyond MaxTeamSize, they serve only its loops over pairs,
// in which each thread needs 35 MB.
const MaxThreadCount = 8

// SlotLender waits for a further slot, and calls work in it with a context derived from ctx. It returns without that call once ctx ends
// or cancelWait is closed. work calls isSlotNeeded often, and returns at its first true result.
type SlotLender func(ctx context.Context, cancelWait <-chan struct{}, work func(ctx context.Context, isSlotNeeded func() bool))

type slotLenderKey struct{}

// WithSlotLender returns a context in which RunParallel borrows slots from lendSlot.
func WithSlotLender(ctx context.Context, lendSlot SlotLender) context.Context {
	return context.WithValue(ctx, slotLenderKey{}, lendSlot)
}

// WithThreadCount returns a context in which RunParallel uses up to threadCount threads. It is for use outside an agent.
func WithThreadCount(ctx context.Context, threadCount int) context.Context {
	borrowed := make(chan struct{}, max(0, threadCount-1))
	return WithSlotLender(ctx, func(ctx context.Context, cancelWait <-chan struct{}, work func(context.Context, func() bool)) {
		select {
		case borrowed <- struct{}{}:
			defer func() { <-borrowed }()
			work(ctx, func() bool { return false })
		case <-cancelWait:
		case <-ctx.Done():
		}
	})
}

// helperGroup borrows slots for one function. It has at most one waiting request.
type helperGroup struct {
	ctx      context.Context
	lendSlot SlotLender
	work     func(ctx context.Context, isSlotNeeded func() bool)
	// isEnding is closed once no further helper is of use.
	isEnding   chan struct{}
	isWaiting  atomic.Bool
	goroutines sync.WaitGroup
}

func newHelperGroup(ctx context.Context) *helperGroup {
	lendSlot, _ := ctx.Value(slotLenderKey{}).(SlotLender)
	return &helperGroup{ctx: ctx, lendSlot: lendSlot, isEnding: make(chan struct{})}
}

// requestHelper may be called only by the group's owner before waitForHelpers, and by its helpers.
func (g *helperGroup) requestHelper() {
	if g.lendSlot == nil || g.isWaiting.Swap(true) {
		return
	}
	g.goroutines.Go(func() {
		g.lendSlot(g.ctx, g.isEnding, func(ctx context.Context, isSlotNeeded func() bool) {
			g.isWaiting.Store(false)
			g.work(ctx, isSlotNeeded)
		})
	})
}

// waitForHelpers yields during the wait, because a helper on a worker that has gone to sleep takes seconds.
func (g *helperGroup) waitForHelpers() (err error) {
	const yieldInterval = 50 * time.Millisecond
	close(g.isEnding)
	finished := make(chan struct{})
	go func() {
		g.goroutines.Wait()
		close(finished)
	}()
	for {
		select {
		case <-finished:
			return err
		case <-time.After(yieldInterval):
			err = cmp.Or(err, Yield(g.ctx))
		}
	}
}

// RunParallel calls process once for each index below count: on the caller's goroutine, and on one more for each slot that it can
// borrow. It returns the first error or panic, after which no further call starts. process must pass its own ctx to Yield, and its
// result must not depend on the number of threads.
func RunParallel(ctx context.Context, count int, process func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var nextIndex atomic.Int64
	helpers := newHelperGroup(ctx)
	helpers.work = func(ctx context.Context, isSlotNeeded func() bool) {
		defer func() {
			if value := recover(); value != nil {
				cancel(fmt.Errorf("the trainer panicked: %v", value))
			}
		}()
		for ctx.Err() == nil {
			index := int(nextIndex.Add(1)) - 1
			if index >= count {
				return
			} else if index+1 < count {
				helpers.requestHelper()
			}
			if err := process(ctx, index); err != nil {
				cancel(err)
			}
			if isSlotNeeded() {
				helpers.requestHelper()
				return
			}
		}
	}
	helpers.work(ctx, func() bool { return false })
	err := helpers.waitForHelpers()
	return cmp.Or(context.Cause(ctx), err)
}
