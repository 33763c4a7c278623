package styles

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/model/training"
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
	StageImport      Stage = "import"
	StageFingerprint Stage = "fingerprinting of less shared sketches"
	StageLoad        Stage = "loading of pairs"
	StageTraining    Stage = "one-time training"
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
	cancel context.CancelFunc
	// problem is the error of the latest run, which is not repeated before retryTime.
	problem   string
	retryTime time.Time
	// hasNewInput is set if the input has changed since the latest start, so that a failure of that run delays no other.
	hasNewInput bool
	// isRunOnNewInput is set during a run that has started with hasNewInput. failureScanNumber is that of the first scan after the latest input has failed.
	isRunOnNewInput   bool
	failureScanNumber uint64
	// hasIgnoredFailure is set if the latest run has failed on files that had changed since it was queued.
	hasIgnoredFailure bool
	// meter and isAwaited are common to all views. isAwaited is set while a mix waits for the work.
	meter     *progressMeter
	isAwaited *atomic.Bool
}

func newActivity() activity { return activity{meter: &progressMeter{}, isAwaited: &atomic.Bool{}} }

func (a *activity) canStart() bool {
	return a.cancel == nil && (a.hasNewInput || !time.Now().Before(a.retryTime))
}

// hasFailed reports whether the work has failed on the present files. A file that is renamed or touched during a run only causes another.
func (v *view) hasFailed(work *activity) bool {
	return work.problem != "" && !work.hasNewInput && !work.isRunOnNewInput && v.finishedScanCount >= work.failureScanNumber
}

func (a *activity) getProgress() Progress {
	if a.cancel == nil {
		return Progress{}
	}
	return a.meter.getProgress()
}

// startActivity runs work in a slot. target is part of a view that is not published yet. finish applies the result to a later one,
// and returns that view's copy of target.
func (s *state) startActivity(
	target *activity, stage Stage, kind string, work func(context.Context) error, finish func(next *view, hasSucceeded bool) *activity,
) {
	if s.config.Group.GetContext().Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(s.config.Group.GetContext())
	target.isRunOnNewInput = target.hasNewInput
	target.cancel, target.retryTime, target.hasNewInput = cancel, time.Time{}, false
	target.meter.resetProgress(stage)
	isAwaited := target.isAwaited.Load
	s.config.Group.StartGoroutine(func() {
		defer cancel()
		start := time.Now()
		err := s.config.RunInSlot(ctx, kind, isAwaited, func(ctx context.Context) error {
			start = time.Now()
			return work(ctx)
		})
		s.updateView(func(next *view) {
			isCancelled := ctx.Err() != nil
			target := finish(next, !isCancelled && err == nil)
			isFirstFailure := target.problem == "" || target.isRunOnNewInput
			target.hasIgnoredFailure = err != nil && target.hasNewInput && !target.hasIgnoredFailure
			switch target.cancel, target.isRunOnNewInput = nil, false; {
			case isCancelled, target.hasIgnoredFailure:
			case err != nil:
				if target.problem != err.Error() {
					s.config.Logger.Error("background work failed and will be retried", "stage", stage, "error", err)
				}
				delay := max(min(minScanInterval, s.config.MaxScanInterval), min(maxRetryDelay, retryDelayFactor*time.Since(start)))
				target.problem, target.retryTime = err.Error(), time.Now().Add(delay)
				if scanNumber := s.requestScan(); isFirstFailure {
					target.failureScanNumber = scanNumber
				}
			default:
				target.problem = ""
			}
		})
	})
}

// progressMeter estimates the remaining time of an activity.
type progressMeter struct {
	mutex    sync.Mutex // guards the fields below
	progress Progress
	// The rate of progress is measured from startFraction at startTime.
	startTime     time.Time
	startFraction float64
}

func (m *progressMeter) getProgress() Progress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.progress
}

func (m *progressMeter) resetProgress(stage Stage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.progress, m.startTime = Progress{Stage: stage}, time.Time{}
}

func (m *progressMeter) reportProgress(stage Stage, fraction float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := time.Since(m.startTime)
	if stage != m.progress.Stage || m.startTime.IsZero() {
		m.startTime, elapsed = time.Now(), 0
	}
	m.progress = Progress{Stage: stage, CompletedFraction: min(1, max(0, fraction))}
	// Resumed work passes its cached part at once, so the first interval does not count toward the rate.
	if elapsed < minEstimateDuration {
		m.startFraction = fraction
	} else if elapsed >= 2*minEstimateDuration && fraction > m.startFraction {
		m.progress.Remaining = time.Duration(float64(elapsed-minEstimateDuration) * (1 - fraction) / (fraction - m.startFraction))
	}
}

// buildLoadOptions returns options that decode in the caller's slot and in idle ones. meter, if not nil, shows the progress.
func (s *state) buildLoadOptions(size int, meter *progressMeter, stage Stage) pairfiles.LoadOptions {
	runParallel := func(ctx context.Context, count int, process func(context.Context, int) error) error {
		var completedCount atomic.Int64
		return training.RunParallel(ctx, count, func(ctx context.Context, index int) error {
			if err := process(ctx, index); err != nil {
				return err
			}
			if meter != nil {
				meter.reportProgress(stage, float64(completedCount.Add(1))/float64(count))
			}
			return training.Yield(ctx)
		})
	}
	return pairfiles.LoadOptions{Size: size, ChannelCount: dataset.GetModelChannelCount(size), Cache: s.cache, RunParallel: runParallel}
}
