package compute

import (
	"context"
	"time"

	"github.com/sketchmix/sketchmix/internal/retired"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

// executors holds everything that runs the agent's tasks. Its fields do not change after openExecutors.
type executors struct {
	ownSlots *executor.Slots
	broker   *lease.Broker
	workers  *workerport.Registry
	// workerListener is nil unless Config.WorkerListenAddress is set.
	workerListener *workerport.Listener
}

// openExecutors requires the catalog and the dispatcher.
func (e *Engine) openExecutors() error {
	local := &executor.Local{FindTrainer: e.findTrainer, Slowdown: e.config.ComputeSlowdown, Shutdown: e.config.Group.GetContext().Done()}
	e.ownSlots = executor.NewSlots(local, e.config.SlotCount)
	e.broker = lease.NewBroker(func(queue string, count int) {
		if queue != executor.BuiltInQueue || !e.config.SharesSlots {
			e.updateScheduler(func(time.Time) { e.scheduler.AddSlots(queue, count) })
		}
	}, e.config.Group.GetContext().Done())
	definitions, err := external.ReadModels(e.config.Home)
	if err != nil {
		return err
	}
	for _, definition := range definitions {
		if _, err := e.addExternalModel(definition, e.broker, e.logger); err != nil {
			return err
		}
	}
	if e.workers, err = workerport.OpenRegistry(e.config.Home); err == nil && e.config.WorkerListenAddress != "" {
		e.workerListener, err = workerport.Listen(e.config.Home, e.config.WorkerListenAddress)
	}
	return err
}

// ServeWorkers serves the worker port, if there is one, until ctx ends.
func (e *Engine) ServeWorkers(ctx context.Context) error {
	if e.workerListener == nil {
		return nil
	}
	_, handler := e.NewExecutorHandler()
	return e.workerListener.Serve(ctx, e.workers, handler, e.logger)
}

// GetPool returns the scheduler pool whose slots can run a model's tasks.
func (e *Engine) GetPool(modelName string) string {
	if _, err := e.findExternalTrainer(modelName); err == nil {
		return modelName
	}
	return executor.BuiltInQueue
}

// selectExecutor keeps two kinds of task from workers: a retry, because a worker's result may be what failed, and
// pretraining, whose result is not checked and is kept for all later mixes.
func (e *Engine) selectExecutor(job *scheduler.Job, attempt int) executor.Executor {
	if trainer, err := e.findExternalTrainer(job.Model); err == nil {
		return trainer
	}
	layout, err := e.FindLayout(job.Model)
	if err != nil || attempt > 1 || job.Kind == scheduler.KindPretrain {
		return e.ownSlots
	}
	// Half of the round timeout remains for the task to run again.
	timeout := time.Duration(layout.GetManifest().GetRoundTimeoutMs()) * time.Millisecond / 2
	return &executor.Pool{Own: e.ownSlots, Broker: e.broker, ProgressTimeout: timeout, PrefersWorkers: e.config.SharesSlots, Logger: e.logger}
}

// OpenDrawer loads a built-in model's generator, or passes an external model's to its trainer.
func (e *Engine) OpenDrawer(ctx context.Context, modelName string, stored *storepb.Generator) (drawing.Drawer, error) {
	if _, isBuiltIn := retired.GetImageSize(modelName); isBuiltIn {
		return retired.LoadGenerator(stored.GetGenerator())
	}
	trainer, err := e.findExternalTrainer(modelName)
	if err != nil {
		return nil, err
	}
	return trainer.OpenGenerator(ctx, stored.GetGenerator(), stored.GetInfo().GetStyles())
}

// IsTrainerMissing reports whether modelName is an external model to which no trainer is attached.
func (e *Engine) IsTrainerMissing(modelName string) bool {
	trainer, err := e.findExternalTrainer(modelName)
	return err == nil && !trainer.DescribeModel().GetIsTrainerAttached()
}
