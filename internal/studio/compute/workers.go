package compute

import (
	"context"
	"errors"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

// workerQueues holds the lease queue of each class of worker. An external model's queue is its name, which has no space.
var workerQueues = [...]string{
	scheduler.SlotRemote: " workers", scheduler.SlotTrusted: " trusted workers", scheduler.SlotTraining: " training workers",
}

func getWorkerHolder(queue, name string) lease.Holder {
	return lease.Holder{Queue: queue, Name: "worker " + name}
}

// addLeaseSlots passes a change of a lease queue's slots to the scheduler.
func (e *Engine) addLeaseSlots(queue string, count int) {
	switch class := slices.Index(workerQueues[:], queue); {
	case class < 0:
		e.addSlots(queue, scheduler.SlotRemote, count)
	case !e.config.SharesSlots:
		e.addSlots(builtInPool, scheduler.SlotClass(class), count)
	}
}

func (e *Engine) openWorkerPort() (err error) {
	e.workers, err = workerport.OpenRegistry(e.config.Records, e.config.KeyFingerprint)
	if err == nil && e.config.WorkerListenAddress != "" {
		e.workerListener, err = workerport.Listen(e.config.Home, e.config.WorkerListenAddress)
	}
	if e.workerListener != nil && e.config.ListRotatedKeySeeds != nil {
		e.workerListener.ListRotatedKeySeeds = e.config.ListRotatedKeySeeds
	}
	return err
}

// serveWorkers serves the worker port, if there is one, until ctx ends.
func (e *Engine) serveWorkers(ctx context.Context) error {
	if e.workerListener == nil {
		return nil
	}
	_, handler := e.NewExecutorHandler()
	e.workerListener.SelectPeerHandler = e.config.SelectPeerHandler
	return e.workerListener.Serve(ctx, e.workers, e.admitTrainers(handler), e.logger)
}

// AddWorker registers a worker and returns its token.
func (e *Engine) AddWorker(name string) (*apiv1.AddWorkerResponse, error) {
	if e.workerListener == nil {
		return nil, apiv1.NewInvalidRequest("the agent has no worker port; " +
			"restart it with `sketchmix studio run --worker-listen :7461`")
	}
	token, err := e.workerListener.NewToken(e.config.Studio, e.listStandbyAddresses())
	if err != nil {
		return nil, err
	}
	return &apiv1.AddWorkerResponse{Token: token.Encode()}, e.workers.AddWorker(name, token)
}

// ListWorkers returns the registered workers by name.
func (e *Engine) ListWorkers() (workers []*apiv1.Worker) {
	for _, registered := range e.workers.ListWorkers() {
		worker := &apiv1.Worker{
			Name: registered.Name, Tasks: &apiv1.TaskCounts{}, AllowsSketches: e.config.Decisions.GetPolicy().AllowsSketches(registered.KeyFingerprint),
		}
		// After a change of the permission, a slot is in two queues for a moment.
		worker.SlotCount = uint32(max(e.countSlots(registered.Name, scheduler.SlotRemote), e.countTrustedSlots(registered.Name)))
		if worker.AllowsSketches && e.relaysTrainer(registered.KeyFingerprint) {
			worker.SlotCount = max(worker.SlotCount, 1)
		}
		for _, queue := range workerQueues {
			activity := e.broker.GetActivity(getWorkerHolder(queue, registered.Name))
			worker.Tasks.CompletedCount += activity.Tasks.GetCompletedCount()
			worker.Tasks.FailedCount += activity.Tasks.GetFailedCount()
			worker.Tasks.LostCount += activity.Tasks.GetLostCount()
			worker.Tasks.CpuSeconds += activity.Tasks.GetCpuSeconds()
		}
		workers = append(workers, worker)
	}
	return workers
}

func (e *Engine) countSlots(name string, class scheduler.SlotClass) int {
	return e.broker.GetActivity(getWorkerHolder(workerQueues[class], name)).SlotCount
}

func (e *Engine) countTrustedSlots(name string) int {
	return e.countSlots(name, scheduler.SlotTrusted) + e.countSlots(name, scheduler.SlotTraining)
}

// SetWorkerPermission records the decision of author. A denial needs no coordinator, and ends the worker's tasks before it returns.
func (e *Engine) SetWorkerPermission(ctx context.Context, author string, permission *apiv1.WorkerPermission) error {
	buildRecord := func(worker workerport.Worker) *policypb.Record {
		record := policy.BuildWorkerDecision(worker.Name, worker.KeyFingerprint, permission.GetAllowsSketches())
		record.Author = author
		return record
	}
	if permission.GetAllowsSketches() {
		worker, err := e.workers.FindNewestWorker(permission.GetName())
		if err != nil {
			return err
		}
		return e.config.Decisions.Widen(ctx, func(*policy.Policy) (*policypb.Record, error) { return buildRecord(worker), nil })
	}
	workers, err := e.workers.FindWorkers(permission.GetName())
	for _, worker := range workers {
		err = errors.Join(err, e.config.Decisions.Restrict(buildRecord(worker)))
		e.workers.CloseConnections(worker.Name)
	}
	return err
}

// selectTrainingClass returns the class of the machine that trains fastest.
func (e *Engine) selectTrainingClass() scheduler.SlotClass {
	bases, _ := e.Styles.ListBases()
	for _, worker := range e.workers.ListWorkers() {
		if prefersWorker(e.countTrustedSlots(worker.Name), int(e.GetLimits().GetSlotCount()), len(bases) == 0) {
			return scheduler.SlotTraining
		}
	}
	return scheduler.SlotLocal
}

// prefersWorker spares the agent's memory and its designers among equals, except in a studio's first training. Everything waits for
// that, and only in the agent does it take its further slots from the imports.
func prefersWorker(workerSlotCount, localSlotCount int, isFirst bool) bool {
	advantage := min(workerSlotCount, training.MaxTeamSize) - min(localSlotCount, training.MaxTeamSize)
	return advantage > 0 || (advantage == 0 && (!isFirst || localSlotCount == 1))
}

// RevokeWorker invalidates a worker's token.
func (e *Engine) RevokeWorker(name string) error { return e.workers.RevokeWorker(name) }

// ReloadWorkers applies the suspensions of package access.
func (e *Engine) ReloadWorkers() error { return e.workers.ReloadWorkers() }

func (e *Engine) listStandbyAddresses() []string {
	if e.config.ListStandbyAddresses == nil {
		return nil
	}
	return e.config.ListStandbyAddresses()
}
