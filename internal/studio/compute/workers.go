package compute

import apiv1 "github.com/sketchmix/sketchmix/api/v1"

// AddWorker registers a worker and returns its token.
func (e *Engine) AddWorker(name string) (*apiv1.AddWorkerResponse, error) {
	if e.workerListener == nil {
		return nil, apiv1.NewInvalidRequest("the agent has no worker port; restart it with `sketchmix studio run --worker-listen :7461`")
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
