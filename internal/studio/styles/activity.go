package styles

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/training"
)

const (
	// retryDelayFactor keeps work that fails every time below a tenth of one slot.
	retryDelayFactor = 10
	// maxRetryDelay bounds the wait after a long run has failed.
	maxRetryDelay = 5 * time.Minute
	// minEstimateDuration is the time over which progress is measured before it gives a remaining time.
	minEstimateDuration = time.Second
)

// Stage names a kind of background work, as a phrase for the owner.
type Stage string

// The stages of a style's preparation.
const (
	StageImport   Stage = "import"
	StageLoad     Stage = "loading of pairs"
	StageTraining Stage = "one-time training"
)

// Progress describes background work. Its zero value means that there is none.
type Progress struct {
	Stage Stage
	// CompletedFraction is from 0 to 1.
	CompletedFraction float64
	// Remaining is 0 while it is unknown.
	Remaining time.Duration
}

// activity is background work that runs at most once at a time.
type activity struct {
	// cancel is nil unless the work runs. It stays set until cancelled work has returned.
	cancel   context.CancelFunc
	progress Progress
	// The rate of progress is measured from startFraction at startTime.
	startTime     time.Time
	startFraction float64
	// problem is the error of the latest run, which is not repeated before retryTime.
	problem   string
	retryTime time.Time
	// isAwaited is set while a mix waits for the work. The scheduler reads it without the library's mutex.
	isAwaited atomic.Bool
}

func (a *activity) canStart() bool { return a.cancel == nil && !time.Now().Before(a.retryTime) }

// startActivity runs work in a slot. If it succeeds, finish is called with the mutex held. It requires the mutex.
func (l *Library) startActivity(target *activity, stage Stage, kind string, work func(context.Context) error, finish func()) {
	if l.config.Group.GetContext().Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(l.config.Group.GetContext())
	target.cancel, target.progress, target.startTime = cancel, Progress{Stage: stage}, time.Time{}
	l.config.Group.StartGoroutine(func() {
		defer cancel()
		start := time.Now()
		err := l.config.RunInSlot(ctx, kind, target.isAwaited.Load, func(ctx context.Context) error {
			start = time.Now()
			return work(ctx)
		})
		l.applyUpdate(func() {
			target.cancel, target.progress = nil, Progress{}
			switch {
			case ctx.Err() != nil:
			case err != nil:
				if target.problem != err.Error() {
					l.config.Logger.Error("background work failed and will be retried", "stage", stage, "error", err)
				}
				target.problem = err.Error()
				target.retryTime = time.Now().Add(max(l.getMinScanInterval(),
					min(maxRetryDelay, retryDelayFactor*time.Since(start))))
				l.RequestScan()
			default:
				target.problem = ""
				finish()
			}
		})
	})
}

func (l *Library) reportProgress(target *activity, stage Stage, fraction float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elapsed := time.Since(target.startTime)
	if stage != target.progress.Stage || target.startTime.IsZero() {
		target.startTime, elapsed = time.Now(), 0
	}
	target.progress = Progress{Stage: stage, CompletedFraction: min(1, max(0, fraction))}
	// Resumed work passes its cached part at once, so the first interval does not count toward the rate.
	if elapsed < minEstimateDuration {
		target.startFraction = fraction
	} else if elapsed >= 2*minEstimateDuration && fraction > target.startFraction {
		target.progress.Remaining = time.Duration(float64(elapsed-minEstimateDuration) *
			(1 - fraction) / (fraction - target.startFraction))
	}
}

// buildLoadOptions returns options that decode in the caller's slot and in idle ones. target, if not nil, shows the progress.
func (l *Library) buildLoadOptions(size, channelCount int, target *activity, stage Stage) dataset.LoadOptions {
	runParallel := func(ctx context.Context, count int, process func(context.Context, int) error) error {
		var completedCount atomic.Int64
		return training.RunParallel(ctx, count, func(ctx context.Context, index int) error {
			if err := process(ctx, index); err != nil {
				return err
			}
			if target != nil {
				l.reportProgress(target, stage, float64(completedCount.Add(1))/float64(count))
			}
			return training.Yield(ctx)
		})
	}
	return dataset.LoadOptions{Size: size, ChannelCount: channelCount, Cache: l.cache, RunParallel: runParallel}
}
