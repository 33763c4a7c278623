// Package executor runs training work in this process: on low-priority threads, within a number of slots, and with its CPU
// time measured.
package executor

import (
	"context"
	"fmt"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// TaskVersion must increase in each release that changes the result of an import or a training. The agent stores a worker's results as
// its own, so it refuses a worker with another version. 2f407166 has 0.
const TaskVersion = 1

// Work is a computation that calls training.Yield between its steps.
type Work func(ctx context.Context) error

// Runner runs work and returns its CPU time, also when it fails.
type Runner func(ctx context.Context, work Work) (time.Duration, error)

// RunTask calls the method of trainer that corresponds to task. reportProgress may be nil.
func RunTask(
	ctx context.Context, trainer training.Trainer, task *apiv1.TrainingTask, reportProgress func(*apiv1.GeneratorResult),
) (result *apiv1.TrainingResult, err error) {
	result = &apiv1.TrainingResult{}
	switch {
	case trainer.DepositTrainer != nil:
		return runDepositTask(ctx, trainer.DepositTrainer, task)
	case task.GetRound() != nil:
		result.Round, err = trainer.TrainRound(ctx, task.GetRound())
	case task.GetHead() != nil:
		result.Head, err = trainer.TrainHead(ctx, task.GetHead())
	case task.GetGenerator() != nil:
		result.Generator, err = trainer.TrainGenerator(ctx, task.GetGenerator(), reportProgress)
	default:
		err = fmt.Errorf("the task of model %q is of an unknown kind", task.GetModel())
	}
	return result, err
}
