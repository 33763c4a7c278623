package compute

// An import or a one-time training always runs in the agent, which alone reads and writes the studio's files. If its slot is a
// trusted worker's, its two heavy and pure functions, importing.ImportImage and training.Model.Pretrain, are leased to that worker.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/span"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

const (
	// maxTransferCount keeps the link busy while the next training's pairs are read.
	maxTransferCount = 2
	// maxRemoteFileBytes bounds the image file that a worker's slot holds in memory.
	maxRemoteFileBytes = 64 << 20
	// inputChunkBytes is the size of a ReadInputResponse.
	inputChunkBytes = 256 << 10
	// The longest times without progress. A one-time training reports none while it receives and registers its pairs.
	importProgressTimeout, pretrainProgressTimeout = time.Minute, 5 * time.Minute
	// offerTimeout is how long a granted task waits for its worker, which is between two polls unless it has left.
	offerTimeout = time.Second
	// maxLostLeaseCount is the number of lost leases after which a one-time training stays in the agent. It bounds the delay from workers
	// that stall, or that the training itself terminates by exhausting their memory.
	maxLostLeaseCount = 3
)

// errWorkerFailed ends the attempt of a job whose worker has left, died or failed.
var errWorkerFailed = errors.New("the task runs again without its worker")

type preparationKey struct{}

// preparationRun is one attempt of an import or a one-time training.
type preparationRun struct {
	taskRun
	mutex sync.Mutex // guards the fields below
	// isTransferring is set while the run holds a part of Engine.transfers.
	isTransferring, hasEnded bool
}

// beginTransfer may be called during a transfer, and by a worker's late call after the run has ended.
func (r *preparationRun) beginTransfer(ctx context.Context) error {
	if err := r.engine.transfers.Acquire(ctx, 1); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isTransferring || r.hasEnded {
		r.engine.transfers.Release(1)
	}
	r.isTransferring = !r.hasEnded
	return nil
}

func (r *preparationRun) endTransfer(hasEnded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isTransferring {
		r.engine.transfers.Release(1)
	}
	r.isTransferring, r.hasEnded = false, hasEnded
}

// runBackgroundWork implements styles.Config.RunInSlot. After a worker's failure it calls work again, which resumes from its checkpoint.
func (e *Engine) runBackgroundWork(ctx context.Context, kind string, isAwaited func() bool, work func(context.Context) error) error {
	job := &scheduler.Job{Kind: scheduler.KindImport, RequestTime: time.Now(), IsAwaited: isAwaited, MinSlotClass: scheduler.SlotTrusted}
	job.IsFingerprinting, job.IgnoresSuspension = kind == apiv1.TaskFingerprint, kind == apiv1.TaskReadPairs
	if kind == apiv1.TaskPretrain {
		job.Kind, job.MinSlotClass = scheduler.KindPretrain, scheduler.SlotTraining
	}
	for lostLeaseCount := 0; ; {
		if job.Kind == scheduler.KindPretrain {
			class := e.selectTrainingClass()
			e.updateScheduler(func(time.Time) { e.scheduler.SetTrainingClass(class) })
		}
		err := e.runWithGrant(ctx, job, func() (string, time.Duration, error) {
			start := time.Now()
			cpuTime, err := e.runPreparation(ctx, job, work)
			span.Log(e.logger, "task", 0, start, "kind", kind, "cpu_us", cpuTime.Microseconds())
			return kind, cpuTime, err
		})
		e.RemoveJob(job)
		if ctx.Err() != nil || !errors.Is(err, errWorkerFailed) {
			return err
		}
		if errors.Is(err, lease.ErrLost) {
			if lostLeaseCount++; lostLeaseCount < maxLostLeaseCount {
				e.logger.Warn("a worker's one-time training resumes in the next free slot", "error", err)
				continue
			}
		}
		e.excludeWorkers(job, err)
	}
}

// excludeWorkers keeps a job in the agent if a worker has taken it, so no number of faulty workers can fail it or delay it twice.
func (e *Engine) excludeWorkers(job *scheduler.Job, workerErr error) {
	if !errors.Is(workerErr, lease.ErrNotLeased) {
		e.logger.Warn("a worker's task runs again in the agent", "error", workerErr)
		job.MinSlotClass = scheduler.SlotLocal
	}
}

func (e *Engine) runPreparation(ctx context.Context, job *scheduler.Job, work func(context.Context) error) (time.Duration, error) {
	run := &preparationRun{taskRun: taskRun{engine: e, job: job}}
	defer run.endTransfer(true)
	if job.Kind == scheduler.KindPretrain && job.GetSlotClass() != scheduler.SlotLocal {
		if err := run.beginTransfer(ctx); err != nil {
			return 0, err
		}
	}
	return run.runOnThread(context.WithValue(ctx, preparationKey{}, run), scheduler.SlotTrusted, work)
}

// wrapModels returns models whose Pretrain runs where the slot of its runBackgroundWork is.
func wrapModels(models []training.Model) []training.Model {
	wrapped := slices.Clone(models)
	for index, original := range models {
		wrapped[index].Pretrain = func(
			ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, reportProgress func(*apiv1.PretrainProgress),
		) (*apiv1.PretrainResult, error) {
			run := ctx.Value(preparationKey{}).(*preparationRun)
			if run.job.GetSlotClass() != scheduler.SlotLocal {
				return run.pretrainOnWorker(ctx, original, pairs, task, reportProgress)
			}
			run.endTransfer(false)
			return original.Pretrain(run.withHelpers(ctx, scheduler.SlotLocal), pairs, task, reportProgress)
		}
	}
	return wrapped
}

// pretrainOnWorker keeps no reference to pairs and the bases once the worker has them.
func (r *preparationRun) pretrainOnWorker(
	ctx context.Context, model training.Model, pairs *dataset.Pairs, task *apiv1.PretrainTask, reportProgress func(*apiv1.PretrainProgress),
) (*apiv1.PretrainResult, error) {
	prepared := &apiv1.PreparationTask{
		Model: model.GetName(), PreviousBaseBytes: uint64(len(task.GetPreviousBase())), ParentBaseBytes: uint64(len(task.GetParentBase())),
		Pretrain: &apiv1.PretrainTask{Seed: task.GetSeed(), PreviousPairIds: task.GetPreviousPairIds(), Checkpoint: task.GetCheckpoint()},
	}
	var parts []io.Reader
	for _, part := range [][]byte{pairs.Photos, pairs.Sketches, task.GetPreviousBase(), task.GetParentBase()} {
		parts, prepared.InputBytes = append(parts, bytes.NewReader(part)), prepared.GetInputBytes()+uint64(len(part))
	}
	report, err := r.leasePreparation(ctx, r.job, io.MultiReader(parts...), func() { r.endTransfer(false) }, lease.Task{
		Lease: &apiv1.Lease{Preparation: prepared}, ProgressTimeout: pretrainProgressTimeout, ReserveResult: r.beginTransfer, IsAwaited: r.job.IsAwaited,
		ReportProgress: func(progress *apiv1.GeneratorResult) {
			reportProgress(&apiv1.PretrainProgress{CompletedFraction: progress.GetCompletedFraction(), Checkpoint: progress.GetCheckpoint()})
		},
		CheckReport: func(report *apiv1.CompleteTaskRequest) error {
			_, err := model.LoadTrainer(report.GetPretrainResult().GetBase())
			return err
		},
	})
	return report.GetPretrainResult(), err
}

// withImporter returns a context that decodes each file where the slot of holder, the run's job or a helper of it, is at that time.
func (r *taskRun) withImporter(ctx context.Context, holder *scheduler.Job) context.Context {
	return importing.WithImporter(ctx, func(ctx context.Context, request []byte, content *io.SectionReader) ([]byte, error) {
		if holder.GetSlotClass() == scheduler.SlotLocal {
			return nil, importing.ErrNotDelegated
		}
		if content.Size() <= maxRemoteFileBytes {
			report, err := r.leasePreparation(ctx, holder, io.NewSectionReader(content, 0, content.Size()), func() {}, lease.Task{
				Lease:           &apiv1.Lease{Preparation: &apiv1.PreparationTask{ImportRequest: request, InputBytes: uint64(content.Size())}},
				ProgressTimeout: importProgressTimeout,
			})
			if err == nil {
				return report.GetImportResult(), nil
			}
		}
		// A wait for an own slot could be one for the slot of the job that waits for this helper.
		if err := r.engine.fallbacks.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer r.engine.fallbacks.Release(1)
		return importing.ImportImage(ctx, request, content)
	})
}

// leasePreparation runs task in the slot of holder. It reads input only before it returns, and calls onInputEnd when it stops that.
func (r *taskRun) leasePreparation(
	ctx context.Context, holder *scheduler.Job, input io.Reader, onInputEnd func(), task lease.Task,
) (*apiv1.CompleteTaskRequest, error) {
	reader, writer := io.Pipe()
	var copier sync.WaitGroup
	defer copier.Wait()
	defer func() { _ = reader.Close() }()
	copier.Go(func() {
		_, err := io.Copy(writer, input)
		onInputEnd()
		writer.CloseWithError(err)
	})
	task.Queue, task.Input = workerQueues[holder.GetSlotClass()], reader
	report, err := r.engine.leaseToWorker(ctx, task, offerTimeout)
	r.extraCPUTime.Add(int64(lease.GetCPUTime(report)))
	return report, err
}

// leaseToWorker waits up to timeout for a worker. Any error but the end of ctx is an errWorkerFailed.
func (e *Engine) leaseToWorker(ctx context.Context, task lease.Task, timeout time.Duration) (*apiv1.CompleteTaskRequest, error) {
	task.OfferTimeout = time.After(timeout)
	report, err := e.broker.RunTask(ctx, task)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", errWorkerFailed, err)
	}
	return report, err
}
