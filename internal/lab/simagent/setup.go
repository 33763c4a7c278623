package simagent

import (
	"context"
	"os"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
)

func isFilePresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// wrapRunner slows the work that starts after the setup, which is not timed. With IsCold, that includes the deposit stage of a
// one-time training that started earlier.
func (o Options) wrapRunner(run executor.Runner, shutdown <-chan struct{}) executor.Runner {
	runSlowed := executor.AddSlowdown(run, o.ComputeSlowdown, shutdown)
	return func(ctx context.Context, work executor.Work) (time.Duration, error) {
		if !isFilePresent(o.SetupFile) {
			return runSlowed(ctx, work)
		}
		var stageCPUTime time.Duration
		if o.IsCold {
			ctx = training.WithDepositStageRunner(ctx, func(ctx context.Context, stage training.Stage) (err error) {
				if err = o.waitUntilSetupEnds(ctx); err == nil {
					stageCPUTime, err = runSlowed(ctx, executor.Work(stage))
				}
				return err
			})
		}
		cpuTime, err := run(ctx, work)
		return cpuTime + stageCPUTime, err
	}
}

// waitUntilSetupEnds tells the simulation that it waits, by giving SetupFile a size of 1 byte.
func (o Options) waitUntilSetupEnds(ctx context.Context) error {
	if err := os.Truncate(o.SetupFile, 1); err != nil && !os.IsNotExist(err) {
		return err
	}
	for isFilePresent(o.SetupFile) {
		if err := clock.Sleep(ctx, filePollInterval); err != nil {
			return err
		}
	}
	return nil
}
