package compute

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

// preemptionInterval is the longest time for which running work does not consult an unchanged scheduler. A training step can
// take 100 µs, which is too short to take the scheduler's lock in each.
const preemptionInterval = 50 * time.Millisecond

// taskRun is the work of one granted job on the agent's threads, with its helpers.
type taskRun struct {
	engine *Engine
	job    *scheduler.Job
	// extraCPUTime is that of the helpers and the workers, in nanoseconds.
	extraCPUTime atomic.Int64
}

// runOnThread runs work, which can be preempted and can borrow slots of at least helperClass. The CPU time includes those.
func (r *taskRun) runOnThread(ctx context.Context, helperClass scheduler.SlotClass, work executor.Work) (time.Duration, error) {
	isCheckDue := r.engine.newCheckLimiter()
	workCtx := training.WithYield(ctx, func() error {
		if !isCheckDue() {
			return nil
		}
		return r.engine.yieldSlot(ctx, r.job)
	})
	cpuTime, err := r.engine.runOnThread(r.withHelpers(r.withImporter(workCtx, r.job), helperClass), work)
	return cpuTime + time.Duration(r.extraCPUTime.Load()), err
}

// newCheckLimiter returns a function, for one goroutine, that reports whether the scheduler may decide otherwise than at its last true result.
func (d *dispatcher) newCheckLimiter() (isCheckDue func() bool) {
	var checkedChangeCount uint64
	var checkTime time.Time
	return func() bool {
		if d.changeCount.Load() == checkedChangeCount && time.Since(checkTime) < preemptionInterval {
			return false
		}
		checkedChangeCount, checkTime = d.changeCount.Load(), time.Now()
		return true
	}
}

// withHelpers returns a context in which parallel work borrows slots of at least minClass.
func (r *taskRun) withHelpers(ctx context.Context, minClass scheduler.SlotClass) context.Context {
	engine := r.engine
	return training.WithSlotLender(ctx, func(ctx context.Context, cancelWait <-chan struct{}, work func(context.Context, func() bool)) {
		helper, grant := r.job.NewHelper(minClass), make(chan struct{})
		engine.updateScheduler(func(now time.Time) {
			engine.grants[helper] = grant
			engine.scheduler.QueueCompute(helper, now)
		})
		defer engine.RemoveJob(helper)
		select {
		case <-grant:
		case <-cancelWait:
			return
		case <-ctx.Done():
			return
		}
		// A helper returns its slot between two indexes and is never preempted, because the job's own thread waits for it.
		isCheckDue := engine.newCheckLimiter()
		cpuTime, _ := engine.runOnThread(r.withImporter(training.WithYield(ctx, ctx.Err), helper), func(ctx context.Context) error {
			work(ctx, func() bool { return isCheckDue() && engine.releaseIfNeeded(helper) })
			return nil
		})
		r.extraCPUTime.Add(int64(cpuTime))
	})
}
