package compute

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/span"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const (
	// The delay between two attempts doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 15 * time.Second
	// reportedFailureCount is the number of consecutive failures at which the owner and the partners are notified.
	reportedFailureCount = 3
	// maxStatefulFailureCount is the number of a trainer's consecutive errors, about 13 s of them, after which the task's
	// reused state counts as a possible cause. A lost lease is not such an error.
	maxStatefulFailureCount = 7
	// maxFailureCounterCount bounds dispatcher.failureCounters, far above the number of live mixes.
	maxFailureCounterCount = 1 << 14
)

// errDataChanged ends an attempt whose style changed while it waited for a slot. It is not a failure.
var errDataChanged = errors.New("the style's pairs have changed")

// failureKey groups the consecutive tasks of a mix. A task that is aborted, as when its round closes, passes its failures on.
type failureKey struct {
	mix  uint64
	kind scheduler.Kind
}

// failureCounter counts the failures since the last success. errorCount omits the lost leases.
type failureCounter struct{ failureCount, errorCount atomic.Int64 }

// Request is one task of a mix.
type Request struct {
	// Job orders the task. The caller removes it with RemoveJob.
	Job *scheduler.Job
	// Style is the studio's style in the mix. ExtraStyles are the further own styles among a GeneratorTask's members.
	Style       string
	ExtraStyles []string
	// StateSources are the Result.Sources of the local state that the task reuses.
	StateSources []*apiv1.PairSource
	// BuildTask returns a task with a new seed for each attempt, once it has a slot. If isClean is set, the task must have no
	// local state and no warm starts. The engine sets TrainingTask.model and style, and the bases of ExtraStyles.
	BuildTask func(isClean bool) (*apiv1.TrainingTask, error)
	// CheckResult, if set, is called in the slot. An error rejects the result, and the next attempt is clean.
	CheckResult func(*Result) error
	// ReportProgress may be nil.
	ReportProgress func(*apiv1.GeneratorResult)
	// HeadProgress belongs to the local state that the task reuses.
	HeadProgress external.HeadProgress
	// SaveHeadProgress, if set, stores an external trainer's unfinished head. BuildTask then returns a task with localState.
	SaveHeadProgress func(progress external.HeadProgress, localState []byte, sources []*apiv1.PairSource) error
}

// Result is the outcome of a Request.
type Result struct {
	Task   *apiv1.TrainingTask
	Output *apiv1.TrainingResult
	// Revisions holds the revision of Style and of each of ExtraStyles.
	Revisions map[string]uint64
	// Sources are the revisions that shaped what Style learned. They must pass Styles.CheckSources before every upload.
	Sources []*apiv1.PairSource
	// ExtraSources are the revisions that shaped the bases of ExtraStyles.
	ExtraSources []*apiv1.PairSource
	// IsClean is the argument that BuildTask received.
	IsClean bool
	// IsExternal is set if an external trainer ran the task.
	IsExternal bool
	// CPUTime is that of the successful attempt.
	CPUTime time.Duration
}

// Train runs a task. It waits for the pairs, the one-time training, a trainer and a slot, and repeats a failed task with a
// growing delay. It fails only when ctx ends or BuildTask fails.
func (e *Engine) Train(ctx context.Context, request Request) (*Result, error) {
	defer e.setFailure(request.Job, nil)
	counter, _ := e.failureCounters.LoadValue(failureKey{request.Job.Mix, request.Job.Kind},
		func() (*failureCounter, int, error) { return &failureCounter{}, 1, nil })
	wasRejected := false
	for {
		if err := e.waitForInputs(ctx, request); err != nil {
			return nil, err
		}
		if entry := e.findEntry(request.Job.Model); entry.external == nil && (!entry.isBuiltIn || counter.failureCount.Load() > 0) {
			request.Job.MinSlotClass = scheduler.SlotLocal // A worker's result may be what failed.
		}
		current := &attempt{engine: e, request: request}
		isStateSuspect := wasRejected || counter.errorCount.Load() >= maxStatefulFailureCount
		current.result.IsClean = isStateSuspect || e.Styles.CheckSources(ctx, request.Style, request.StateSources) != nil
		err := e.runWithGrant(ctx, request.Job, func() (string, time.Duration, error) {
			start := time.Now()
			cpuTime, err := current.runTask(ctx)
			current.result.CPUTime = cpuTime
			kind := e.getTaskKind(current.result.Task)
			span.Log(e.logger, "task", request.Job.Mix, start, "kind", kind, "cpu_us", cpuTime.Microseconds(),
				"is_reused", current.result.Output.GetPartner().GetIsReused(), "is_local", request.Job.GetSlotClass() == scheduler.SlotLocal)
			return kind, cpuTime, err
		})
		if request = current.request; current.hasProgressed {
			wasRejected = false
			counter.errorCount.Store(0)
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == nil:
			counter.failureCount.Store(0)
			counter.errorCount.Store(0)
			e.failures.recordSuccess(request.Job)
			e.logLosses(ctx, request.Job, &current.result)
			return &current.result, nil
		case current.buildErr != nil:
			counter.errorCount.Store(0) // Otherwise a task that cannot start without its state would never get another attempt.
			return nil, current.buildErr
		case errors.Is(err, errDataChanged) || errors.Is(err, styles.ErrBaseReplaced):
			continue
		}
		if e.RemoveJob(request.Job); errors.Is(err, errWorkerFailed) {
			e.excludeWorkers(request.Job, err)
			continue
		}
		failureCount := counter.failureCount.Add(1)
		if !errors.Is(err, lease.ErrLost) {
			counter.errorCount.Add(1)
		}
		wasRejected = wasRejected || current.isRejected
		e.logger.Warn("training failed and will be retried", "mix", request.Job.Mix, "failure_count", failureCount, "error", err)
		if failureCount >= reportedFailureCount {
			e.setFailure(request.Job, err)
		}
		const maxDoublingCount = 10
		if err := clock.Sleep(ctx, min(maxRetryDelay, minRetryDelay<<min(failureCount-1, maxDoublingCount))); err != nil {
			return nil, err
		}
	}
}

// logLosses uses the debug level for the built-in models, which run thousands of rounds a minute at peak.
func (e *Engine) logLosses(ctx context.Context, job *scheduler.Job, result *Result) {
	level, losses, version := slog.LevelInfo, result.Output.GetRound().GetLosses(), result.Task.GetRound().GetVersion()
	if job.Pool == builtInPool {
		level = slog.LevelDebug
	}
	if head := result.Task.GetHead(); head != nil {
		losses, version = result.Output.GetHead().GetLosses(), head.GetVersion()
	}
	if len(losses) > 0 {
		e.logger.Log(ctx, level, "training losses", "mix", job.Mix, "version", version, "losses",
			fmt.Sprintf("%.1000s", fmt.Sprint(losses)))
	}
}

func (e *Engine) getTaskKind(task *apiv1.TrainingTask) string {
	layout, err := e.FindLayout(task.GetModel())
	switch {
	case task.GetPartner() != nil:
		return apiv1.TaskPartner
	case task.GetGenerator() != nil:
		return apiv1.TaskGenerator
	case task.GetHead() != nil || (err == nil && layout.IsPerMember(task.GetRound().GetPhase())):
		return apiv1.TaskPerMemberRound
	}
	return apiv1.TaskAveragedRound
}

func (r Request) listStyles() []string { return append([]string{r.Style}, r.ExtraStyles...) }

func (e *Engine) waitForInputs(ctx context.Context, request Request) (err error) {
	for _, style := range request.listStyles() {
		switch entry := e.findEntry(request.Job.Model); {
		case err != nil:
		case entry.isBuiltIn:
			_, err = e.Styles.WaitForBase(ctx, request.Job.Model, style)
		case entry.external != nil:
			err = e.Styles.WaitUntilUsable(ctx, style)
		}
	}
	return err
}

// attempt is one execution of a Request.
type attempt struct {
	engine  *Engine
	request Request
	result  Result
	// bases is by style. It is empty unless the model is built in.
	bases      map[string]*styles.Base
	buildErr   error
	isRejected bool
	// hasProgressed is set once request has the result of a further round of a head.
	hasProgressed bool
}

func (a *attempt) runTask(ctx context.Context) (cpuTime time.Duration, err error) {
	entry := a.engine.findEntry(a.request.Job.Model)
	listCurrentSources := a.engine.Styles.TrackRevisions(a.request.Style)
	if err := a.prepareTask(entry); err != nil {
		return 0, err
	}
	switch {
	case entry.external != nil:
		cpuTime, err = a.runExternalTask(ctx, entry.external, listCurrentSources)
	case entry.layout == nil:
		_, err = a.engine.FindLayout(a.request.Job.Model)
	default:
		cpuTime, err = a.runBuiltInTask(ctx, entry)
	}
	if err == nil && a.request.CheckResult != nil {
		err = a.request.CheckResult(&a.result)
		a.isRejected = err != nil
	}
	return cpuTime, err
}

func (a *attempt) runExternalTask(
	ctx context.Context, trainer *external.Trainer, listCurrentSources func() []*apiv1.PairSource,
) (cpuTime time.Duration, err error) {
	// The trainer reads the pairs during the task, so it may have used any revision that was current in that time.
	updateSources := func() error {
		if a.engine.Styles.GetRevision(a.request.Style) == 0 {
			return errDataChanged
		}
		a.result.Sources = styles.MergeSources(a.result.Sources, listCurrentSources())
		return nil
	}
	saveProgress := func(progress external.HeadProgress, localState []byte) error {
		if err := updateSources(); err != nil || a.request.SaveHeadProgress == nil {
			return err
		}
		a.request.HeadProgress, a.request.StateSources, a.hasProgressed = progress, a.result.Sources, true
		return a.request.SaveHeadProgress(progress, localState, a.result.Sources)
	}
	checkWait := func() error { return a.engine.yieldExternalJob(ctx, a.request.Job) }
	if a.result.Task.GetHead() != nil {
		a.result.Output, cpuTime, err = trainer.TrainHead(ctx, a.result.Task, a.request.HeadProgress, saveProgress, checkWait)
	} else {
		a.result.Output, cpuTime, err = trainer.Execute(ctx, a.result.Task, a.request.ReportProgress, checkWait)
	}
	if a.isRejected, a.result.IsExternal = errors.Is(err, lease.ErrRejected), true; err != nil {
		return cpuTime, err
	}
	return cpuTime, updateSources()
}

// yieldExternalJob returns a job that is about to be leased to the scheduler while training is suspended or its trainers are
// gone, and waits for its next grant.
func (e *Engine) yieldExternalJob(ctx context.Context, job *scheduler.Job) error {
	if e.isSuspended() || e.IsTrainerMissing(job.Model) {
		return e.yieldSlot(ctx, job)
	}
	return ctx.Err()
}

// prepareTask takes the bases only now, because pairs may have been deleted during the wait for the slot.
func (a *attempt) prepareTask(entry catalogEntry) error {
	request, result := a.request, &a.result
	a.bases, result.Revisions = map[string]*styles.Base{}, map[string]uint64{}
	for _, style := range request.listStyles() {
		if entry.external != nil {
			result.Revisions[style] = a.engine.Styles.GetRevision(style)
		} else if a.bases[style] = a.engine.Styles.FindBase(request.Job.Model, style); a.bases[style] != nil {
			result.Revisions[style] = a.bases[style].GetRevision()
		}
		if result.Revisions[style] == 0 && (entry.isBuiltIn || entry.external != nil) {
			return errDataChanged
		}
	}
	if entry.isBuiltIn {
		result.Sources = a.bases[request.Style].Sources
		for _, style := range request.ExtraStyles {
			result.ExtraSources = styles.MergeSources(result.ExtraSources, a.bases[style].Sources)
		}
	} else if entry.external != nil {
		result.Sources = []*apiv1.PairSource{{Style: request.Style, Revision: result.Revisions[request.Style]}}
	}
	if result.IsClean {
		a.request.HeadProgress = external.HeadProgress{}
	} else {
		result.Sources = styles.MergeSources(result.Sources, request.StateSources)
	}
	if result.Task, a.buildErr = request.BuildTask(result.IsClean); a.buildErr != nil {
		return a.buildErr
	}
	result.Task.Model, result.Task.Style = request.Job.Model, request.Style
	for index, member := range result.Task.GetGenerator().GetMembers() {
		if base := a.bases[member.GetStyle()]; base != nil && index > 0 && member.GetStudio() == a.engine.config.Studio {
			loaded, err := base.LoadContent()
			if err != nil {
				return err
			}
			member.Base = loaded.Result.GetBase()
		}
	}
	return nil
}

// runBuiltInTask runs the task where its slot is. With Config.SharesSlots, a waiting worker takes that of an own slot.
func (a *attempt) runBuiltInTask(ctx context.Context, entry catalogEntry) (time.Duration, error) {
	engine, job, trainer := a.engine, a.request.Job, entry.extraTrainer
	if class := job.GetSlotClass(); class != scheduler.SlotLocal {
		return a.leaseTask(ctx, entry, class, offerTimeout)
	} else if engine.config.SharesSlots && job.MinSlotClass != scheduler.SlotLocal {
		if cpuTime, err := a.leaseTask(ctx, entry, scheduler.SlotRemote, 0); !errors.Is(err, lease.ErrNotLeased) {
			return cpuTime, err
		}
	}
	if entry.isBuiltIn {
		loaded, err := a.bases[a.request.Style].LoadContent()
		if err != nil {
			return 0, err
		}
		trainer = loaded.Trainer
	}
	return (&taskRun{engine: engine, job: job}).runOnThread(ctx, scheduler.SlotLocal, func(ctx context.Context) (err error) {
		a.result.Output, err = executor.RunTask(ctx, trainer, a.result.Task, a.request.ReportProgress)
		return err
	})
}

func (a *attempt) leaseTask(ctx context.Context, entry catalogEntry, class scheduler.SlotClass, timeout time.Duration) (time.Duration, error) {
	report, err := a.engine.leaseToWorker(ctx, lease.Task{
		Queue: workerQueues[class], ReportProgress: a.request.ReportProgress,
		// The caller may change the task for its next attempt while a lost lease is still being sent.
		Lease: &apiv1.Lease{Task: proto.CloneOf(a.result.Task), BaseVersion: a.bases[a.request.Style].Version},
		// Half of the round timeout remains for the task to run again.
		ProgressTimeout: time.Duration(entry.layout.GetManifest().GetRoundTimeoutMs()) * time.Millisecond / 2,
	}, timeout)
	a.result.Output = report.GetResult()
	return lease.GetCPUTime(report), err
}
