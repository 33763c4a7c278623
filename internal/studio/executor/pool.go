package executor

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
)

// BuiltInQueue is the lease queue and the scheduler pool of all built-in models. An external model's is its name.
const BuiltInQueue = ""

// Slots limits an executor to a number of concurrent tasks.
type Slots struct {
	executor Executor
	// free holds one element for each slot that is not in use.
	free chan struct{}
}

// NewSlots returns slotCount slots of executor.
func NewSlots(executor Executor, slotCount int) *Slots {
	slots := &Slots{executor: executor, free: make(chan struct{}, slotCount)}
	for range slotCount {
		slots.free <- struct{}{}
	}
	return slots
}

// Execute implements Executor.
func (s *Slots) Execute(ctx context.Context, task *apiv1.TrainingTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.TrainingResult, time.Duration, error) {
	select {
	case <-s.free:
		return s.executeAndRelease(ctx, task, reportProgress)
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
}

func (s *Slots) executeAndRelease(ctx context.Context, task *apiv1.TrainingTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.TrainingResult, time.Duration, error) {
	isHeld := true
	releaseSlot := func() {
		if isHeld {
			isHeld = false
			s.free <- struct{}{}
		}
	}
	defer releaseSlot()
	if preemption, isPreemptible := findPreemption(ctx); isPreemptible {
		ctx = WithPreemption(ctx, Preemption{Release: preemption.Release, Resume: func() error {
			releaseSlot()
			if err := preemption.Resume(); err != nil {
				return err
			}
			select {
			case <-s.free:
				isHeld = true
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}})
	}
	return s.executor.Execute(ctx, task, reportProgress)
}

// Pool runs a built-in model's tasks in the agent's own slots and on workers. A task that a worker loses or fails runs
// again in the agent's own slots, so no number of faulty workers can fail it or delay it twice.
type Pool struct {
	Own             *Slots
	Broker          *lease.Broker
	ProgressTimeout time.Duration
	// PrefersWorkers uses an own slot only while no worker is free. Otherwise a worker is used only while no own slot is.
	PrefersWorkers bool
	Logger         *slog.Logger
}

// Execute implements Executor.
func (p *Pool) Execute(ctx context.Context, task *apiv1.TrainingTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.TrainingResult, time.Duration, error) {
	if !p.PrefersWorkers {
		select {
		case <-p.Own.free:
			return p.Own.executeAndRelease(ctx, task, reportProgress)
		default:
		}
	}
	// The caller may change task for its next attempt while a lost lease is still being sent.
	report, err := p.Broker.RunTask(ctx, lease.Task{
		Queue: BuiltInQueue, Lease: &apiv1.Lease{Task: proto.CloneOf(task)}, ProgressTimeout: p.ProgressTimeout,
		Alternative: p.Own.free, ReportProgress: reportProgress,
	})
	switch {
	case errors.Is(err, lease.ErrNotLeased):
		return p.Own.executeAndRelease(ctx, task, reportProgress)
	case err == nil || ctx.Err() != nil:
		return report.GetResult(), lease.GetCPUTime(report), err
	}
	p.Logger.Warn("a worker's task runs again in the agent", "error", err)
	result, cpuTime, err := p.Own.Execute(ctx, task, reportProgress)
	return result, lease.GetCPUTime(report) + cpuTime, err
}
