// Package worker adds a workstation's cores to its studio's agent. A worker writes no file: its token is its whole
// identity, and it holds the data set only in memory.
package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
)

// retryInterval follows a failed call, and a failed task, so that a faulty worker does not take every task.
const retryInterval = time.Second

// Config configures Run.
type Config struct {
	Token pki.WorkerToken
	// Addresses are those of the agent's worker port, and of its standby's. The worker learns of a later standby from the agent.
	Addresses []string
	// ListDiscoveryHosts, if set, returns the hosts to which the worker sends a query when no address answers.
	ListDiscoveryHosts func() []net.IP
	// ActiveHours are those in which the worker takes tasks.
	ActiveHours executor.ActiveHours
	// Models are all models that the worker can train. The agent selects among them.
	Models    []training.Model
	SlotCount int
	// TrainingCount is the number of slots that take one-time trainings. Those borrow the idle slots.
	TrainingCount int
	// WrapRunner, if set, wraps every task.
	WrapRunner func(executor.Runner) executor.Runner
	Logger     *slog.Logger
}

type worker struct {
	dialer    *agentDialer
	transport *agentTransport
	config    Config
	agent     apiv1connect.ExecutorServiceClient
	data      *trainerCache
	slots     *executor.Slots
	// isFailing suppresses repeated warnings while the agent is unreachable.
	isFailing atomic.Bool
	// awaitedTrainingCount is the number of running one-time trainings for which a mix waits.
	awaitedTrainingCount atomic.Int32
}

// Run trains until ctx ends, and then returns nil, or until the agent refuses the worker. It reconnects by itself.
func Run(ctx context.Context, config Config) error {
	if config.SlotCount < 1 || config.SlotCount > executor.MaxSlotCount {
		return fmt.Errorf("--slots is %d, expected 1 to %d", config.SlotCount, executor.MaxSlotCount)
	}
	dialer, err := newAgentDialer(config)
	if err != nil {
		return err
	}
	w := &worker{config: config, dialer: dialer, transport: dialer.newTransport()}
	defer w.transport.CloseIdleConnections()
	w.agent = apiv1connect.NewExecutorServiceClient(&http.Client{Transport: w.transport}, "https://agent")
	if w.data, err = newTrainerCache(w.agent, config.Models, config.Logger); err != nil {
		return err
	}
	defer w.data.downloads.Wait()
	group, ctx := errgroup.WithContext(ctx)
	runOnThread := executor.NewThreadRunner(ctx.Done())
	if config.WrapRunner != nil {
		runOnThread = config.WrapRunner(runOnThread)
	}
	w.slots = executor.NewSlots(config.SlotCount, runOnThread)
	group.Go(func() error {
		watchStandbyAddresses(ctx, w.transport)
		return nil
	})
	for index := range config.SlotCount {
		group.Go(func() error { return w.runSlot(ctx, index) })
	}
	return group.Wait()
}

func (w *worker) runSlot(ctx context.Context, index int) error {
	for {
		err := w.runNextTask(ctx, index)
		agentErr, _ := errors.AsType[*connect.Error](err)
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			w.isFailing.Store(false)
			continue
		case connect.CodeOf(err) == connect.CodeUnauthenticated, rpc.DecodeRefusal(err) != nil:
			return fmt.Errorf("the agent refuses this worker: %s", agentErr.Message())
		case !w.isFailing.Swap(true):
			w.config.Logger.Warn("the worker retries every second", "error", err)
		}
		w.transport.CloseIdleConnections() // The home may no longer act as the agent.
		_ = clock.Sleep(ctx, retryInterval)
	}
}

// isSlotReserved reports whether an awaited training needs the slot as a helper. Any task would take it back, and a new studio has
// thousands of files to fingerprint.
func (w *worker) isSlotReserved(index int) bool {
	helperIndex := index - w.config.TrainingCount
	return helperIndex >= 0 && helperIndex < int(w.awaitedTrainingCount.Load())*(training.MaxTeamSize-1)
}

func (w *worker) runNextTask(ctx context.Context, slotIndex int) error {
	if !w.config.ActiveHours.Contains(time.Now()) || w.isSlotReserved(slotIndex) {
		return clock.Sleep(ctx, retryInterval)
	}
	request := w.data.buildRequest()
	request.TakesPretraining = slotIndex < w.config.TrainingCount
	response, err := w.agent.AcquireTask(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	switch w.dialer.learnAddresses(response.Msg.GetStandbyAddresses()); {
	case response.Msg.GetLease() != nil:
		return w.runTask(ctx, response.Msg.GetLease())
	case response.Msg.GetDataVersion() != request.GetDataVersion():
		w.data.replaceBases(ctx, response.Msg)
	}
	return nil
}

func (w *worker) runTask(ctx context.Context, granted *apiv1.Lease) error {
	// The heartbeats outlive the report, because the agent takes an aborted one for the worker's death.
	leaseCtx, endLease := context.WithCancel(ctx)
	defer endLease()
	taskCtx, cancelTask := context.WithCancel(leaseCtx)
	defer cancelTask()
	var progress atomic.Pointer[apiv1.GeneratorResult]
	go func() {
		defer cancelTask()
		for isAwaited := false; ; {
			request := &apiv1.RenewLeaseRequest{LeaseId: granted.GetId(), Progress: progress.Swap(nil)}
			response, err := w.agent.RenewLease(leaseCtx, connect.NewRequest(request))
			if isAwaited {
				w.awaitedTrainingCount.Add(-1)
			}
			if err != nil || response.Msg.GetHasEnded() {
				return
			}
			if isAwaited = response.Msg.GetIsAwaited(); isAwaited {
				w.awaitedTrainingCount.Add(1)
			}
			if response.Msg.GetIsCancelled() {
				cancelTask()
			}
		}
	}()
	report := &apiv1.CompleteTaskRequest{LeaseId: granted.GetId()}
	cpuTime, taskErr := w.slots.RunTask(taskCtx, granted.GetPreparation().GetPretrain() != nil, func(ctx context.Context) error {
		if granted.GetPreparation() != nil {
			return w.runPreparation(ctx, granted, &progress, report)
		}
		task := granted.GetTask()
		trainer, err := w.data.loadTrainer(ctx,
			&apiv1.BaseSelector{Model: task.GetModel(), Style: task.GetStyle(), Version: granted.GetBaseVersion()})
		if err == nil {
			report.Result, err = executor.RunTask(ctx, trainer, task, progress.Store)
		}
		return err
	})
	report.CpuSeconds = cpuTime.Seconds()
	if taskErr != nil {
		report.Error = strings.ToValidUTF8(taskErr.Error(), "?")
	}
	if taskCtx.Err() != nil {
		taskErr = nil
	}
	_, err := w.agent.CompleteTask(ctx, connect.NewRequest(report))
	return errors.Join(err, taskErr)
}
