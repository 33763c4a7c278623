package executor

import (
	"cmp"
	"context"
	"time"

	"github.com/sketchmix/sketchmix/internal/model/training"
)

// slowdownYieldInterval stands for one training step while slowed work sleeps.
const slowdownYieldInterval = 4 * time.Millisecond

// AddSlowdown simulates a slower machine: work holds its slot for at least factor times its CPU time, also when it is
// aborted. Closing shutdown ends the sleep.
func AddSlowdown(run Runner, factor float64, shutdown <-chan struct{}) Runner {
	return func(ctx context.Context, work Work) (time.Duration, error) {
		// start is postponed by the time for which the work holds no slot.
		start := time.Now()
		yield := func() error {
			defer func(yieldTime time.Time) { start = start.Add(time.Since(yieldTime)) }(time.Now())
			return training.Yield(ctx)
		}
		cpuTime, err := run(training.WithYield(ctx, yield), work)
		for {
			remaining := time.Duration(factor*float64(cpuTime)) - time.Since(start)
			if remaining <= 0 {
				return cpuTime, err
			}
			select {
			case <-time.After(min(remaining, slowdownYieldInterval)):
			case <-shutdown:
				return cpuTime, err
			}
			if remaining > slowdownYieldInterval {
				err = cmp.Or(err, yield())
			}
		}
	}
}
