// Package executor runs training tasks. Each compute slot of an agent is backed by an Executor.
package executor

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/training"
)

// slowdownYieldInterval stands for one training step while a slowed task sleeps.
const slowdownYieldInterval = 4 * time.Millisecond

// Executor runs a task. Tasks and results are protobuf messages, so an executor may be in another process.
type Executor interface {
	// Execute returns the task's CPU time also when it fails. reportProgress may be nil.
	Execute(ctx context.Context, task *apiv1.TrainingTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.TrainingResult, time.Duration, error)
}

// Model is a model that this process can train.
type Model struct {
	// Definition must equal the model that the coordinator has registered under the same name.
	Definition *apiv1.Model
	// ImageSize is the width and height of the pairs that NewTrainer takes.
	ImageSize  int
	NewTrainer func(*dataset.Pairs) (training.Trainer, error)
}

// Local runs each task on one thread of this process. It is safe for concurrent use.
type Local struct {
	// FindTrainer returns the current trainer of a model.
	FindTrainer func(model string) (training.Trainer, error)
	// Slowdown simulates a slower machine: a task holds its slot for at least this multiple of its CPU time.
	// An aborted task is charged too.
	Slowdown float64
	// Shutdown ends the sleep of a slowed task.
	Shutdown <-chan struct{}
}

// Execute implements Executor.
func (l *Local) Execute(ctx context.Context, task *apiv1.TrainingTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.TrainingResult, time.Duration, error) {
	trainer, err := l.FindTrainer(task.GetModel())
	if err != nil {
		return nil, 0, err
	}
	// start is postponed by the time for which the task holds no slot.
	start := time.Now()
	if preemption, isPreemptible := findPreemption(ctx); isPreemptible {
		ctx = training.WithYield(ctx, func() error {
			if !preemption.Release() {
				return nil
			}
			releaseTime := time.Now()
			defer func() { start = start.Add(time.Since(releaseTime)) }()
			return preemption.Resume()
		})
	}
	runtime.LockOSThread()
	startCPUTime := readThreadCPUTime()
	result, err := runTask(ctx, trainer, task, reportProgress)
	cpuTime := readThreadCPUTime() - startCPUTime
	runtime.UnlockOSThread()
	for {
		remaining := time.Duration(l.Slowdown*float64(cpuTime)) - time.Since(start)
		if remaining <= 0 {
			return result, cpuTime, err
		}
		select {
		case <-time.After(min(remaining, slowdownYieldInterval)):
		case <-l.Shutdown:
			return result, cpuTime, err
		}
		if remaining > slowdownYieldInterval {
			err = cmp.Or(err, training.Yield(ctx))
		}
	}
}

// runTask turns a trainer's panic into an error, because one mix's weights must not stop the studio's other mixes.
func runTask(ctx context.Context, trainer training.Trainer, task *apiv1.TrainingTask, reportProgress func(*apiv1.GeneratorResult)) (result *apiv1.TrainingResult, err error) {
	defer func() {
		if value := recover(); value != nil {
			result, err = nil, fmt.Errorf("the trainer of model %q panicked: %v", task.GetModel(), value)
		}
	}()
	result = &apiv1.TrainingResult{}
	switch {
	case task.GetRound() != nil:
		result.Round, err = trainer.TrainRound(ctx, task.GetRound())
	case task.GetGenerator() != nil:
		result.Generator, err = trainer.TrainGenerator(ctx, task.GetGenerator(), reportProgress)
	default:
		result.Base, err = trainer.Pretrain(ctx, task.GetPretrainSeed())
	}
	return result, err
}
