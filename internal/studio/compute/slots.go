package compute

import (
	"context"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/training"
)

// Work in the agent's process needs two permits. The scheduler's grant decides the order and counts the workers' slots too,
// and a slot of Engine.ownSlots bounds the agent's own threads.

// preemptionInterval is the longest time for which running work does not consult an unchanged scheduler. A training step can
// take 100 µs, which is too short to take the scheduler's lock in each.
const preemptionInterval = 50 * time.Millisecond

// runBackgroundWork implements styles.Config.RunInSlot.
func (e *Engine) runBackgroundWork(
	ctx context.Context, kind string, isAwaited func() bool, work func(context.Context) error,
) error {
	job := &scheduler.Job{Kind: scheduler.KindPretrain, RequestTime: time.Now(), IsAwaited: isAwaited}
	if kind != apiv1.TaskPretrain {
		job.Kind = scheduler.KindImport
	}
	defer e.RemoveJob(job)
	return e.runWithGrant(ctx, job, func() (string, time.Duration, error) {
		if err := e.ownSlots.Acquire(ctx); err != nil {
			return kind, 0, err
		}
		cpuTime, err := e.runInOwnSlot(ctx, job, work)
		return kind, cpuTime, err
	})
}

// runInOwnSlot runs the work of a granted job in an acquired slot, and releases that slot. The work can be preempted and can
// borrow idle slots. The CPU time includes those.
func (e *Engine) runInOwnSlot(ctx context.Context, job *scheduler.Job, work executor.Work) (time.Duration, error) {
	isHeld := true
	defer func() {
		if isHeld {
			e.ownSlots.Release()
		}
	}()
	var checkedChangeCount uint64
	var checkTime time.Time
	workCtx := training.WithYield(ctx, func() (err error) {
		if e.changeCount.Load() == checkedChangeCount && time.Since(checkTime) < preemptionInterval {
			return nil
		}
		defer func() { checkedChangeCount, checkTime = e.changeCount.Load(), time.Now() }()
		grant := e.preemptJob(job, e.ownSlots.Release)
		if grant == nil {
			return nil
		}
		if err = e.waitForGrant(ctx, job, grant); err == nil {
			err = e.ownSlots.Acquire(ctx)
		}
		isHeld = err == nil
		return err
	})
	var borrowedCPUTime atomic.Int64
	workCtx = training.WithSlotLender(workCtx,
		func(ctx context.Context, work func(context.Context, func() bool), finish func()) bool {
			borrowed := e.borrowSlot(job, e.ownSlots.TryAcquire)
			if borrowed == nil {
				return false
			}
			go func() {
				// A borrowed slot is returned between two indexes and never preempted, because the job's own thread waits for it.
				cpuTime, _ := e.runOnThread(training.WithYield(ctx, ctx.Err), func(ctx context.Context) error {
					work(ctx, func() bool { return e.isSlotNeeded(borrowed) })
					return nil
				})
				borrowedCPUTime.Add(int64(cpuTime))
				e.ownSlots.Release()
				e.RemoveJob(borrowed)
				finish()
			}()
			return true
		})
	cpuTime, err := e.runOnThread(workCtx, work)
	return cpuTime + time.Duration(borrowedCPUTime.Load()), err
}
