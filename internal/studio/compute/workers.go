package compute

import (
	"context"
	"errors"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

func (e *Engine) openWorkerPort() (err error) {
	e.workers, err = workerport.OpenRegistry(e.config.Records, e.config.KeyFingerprint)
	if err == nil && e.config.WorkerListenAddress != "" {
		e.workerListener, err = workerport.Listen(e.config.Home, e.config.WorkerListenAddress)
	}
	return err
}

// serveWorkers serves the worker port, if there is one, until ctx ends.
func (e *Engine) serveWorkers(ctx context.Context) error {
	if e.workerListener == nil {
		return nil
	}
	_, handler := e.NewExecutorHandler()
	return e.workerListener.Serve(ctx, e.workers, handler, e.logger)
}

// AddWorker registers a worker and returns its token.
func (e *Engine) AddWorker(name string) (*apiv1.AddWorkerResponse, error) {
	if e.workerListener == nil {
		return nil, apiv1.NewInvalidRequest("the agent has no worker port; " +
			"restart it with `sketchmix studio run --worker-listen :7461`")
	}
	token := e.workerListener.NewToken(e.config.Studio)
	return &apiv1.AddWorkerResponse{Token: token.Encode()}, e.workers.AddWorker(name, token)
}

// ListWorkers returns the registered workers by name.
func (e *Engine) ListWorkers() (workers []*apiv1.Worker) {
	for _, name := range e.workers.ListNames() {
		activity := e.broker.GetActivity(getWorkerHolder(name))
		workers = append(workers, &apiv1.Worker{Name: name, SlotCount: uint32(activity.SlotCount), Tasks: activity.Tasks})
	}
	return workers
}

// RevokeWorker invalidates a worker's token.
func (e *Engine) RevokeWorker(name string) error { return e.workers.RevokeWorker(name) }

// RevokeAllWorkers invalidates the token of every worker.
func (e *Engine) RevokeAllWorkers() (err error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(e.workers.ListNames()))) {
		err = errors.Join(err, e.RevokeWorker(name))
	}
	return err
}
