package studio

import (
	"context"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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
func (a *Agent) openExecutors() error {
	local := &executor.Local{FindTrainer: a.catalog.findTrainer, Slowdown: a.config.ComputeSlowdown, Shutdown: a.ctx.Done()}
	a.ownSlots = executor.NewSlots(local, a.config.SlotCount)
	a.broker = lease.NewBroker(func(queue string, count int) {
		if queue != executor.BuiltInQueue || !a.config.SharesSlots {
			a.dispatcher.updateScheduler(func(time.Time) { a.dispatcher.scheduler.AddSlots(queue, count) })
		}
	}, a.ctx.Done())
	definitions, err := external.ReadModels(a.config.Home)
	if err != nil {
		return err
	}
	for _, definition := range definitions {
		if _, err := a.catalog.addExternalModel(definition, a.broker, a.logger); err != nil {
			return err
		}
	}
	if a.workers, err = workerport.OpenRegistry(a.config.Home); err == nil && a.config.WorkerListenAddress != "" {
		a.workerListener, err = workerport.Listen(a.config.Home, a.config.WorkerListenAddress)
	}
	return err
}

func (a *Agent) serveWorkers(ctx context.Context) error {
	if a.workerListener == nil {
		return nil
	}
	_, handler := a.newExecutorHandler()
	return a.workerListener.Serve(ctx, a.workers, handler, a.logger)
}

// getPool returns the scheduler pool whose slots can run a model's tasks.
func (a *Agent) getPool(modelName string) string {
	if _, err := a.catalog.findExternalTrainer(modelName); err == nil {
		return modelName
	}
	return executor.BuiltInQueue
}

// selectExecutor keeps two kinds of task from workers: a retry, because a worker's result may be what failed, and
// pretraining, whose result is not checked and is kept for all later mixes.
func (a *Agent) selectExecutor(job *scheduler.Job, attempt int) executor.Executor {
	if trainer, err := a.catalog.findExternalTrainer(job.Model); err == nil {
		return trainer
	}
	layout, err := a.catalog.findLayout(job.Model)
	if err != nil || attempt > 1 || job.Kind == scheduler.KindPretrain {
		return a.ownSlots
	}
	// Half of the round timeout remains for the task to run again.
	timeout := time.Duration(layout.GetManifest().GetRoundTimeoutMs()) * time.Millisecond / 2
	return &executor.Pool{Own: a.ownSlots, Broker: a.broker, ProgressTimeout: timeout, PrefersWorkers: a.config.SharesSlots, Logger: a.logger}
}

// openDrawer loads a built-in model's generator, or passes an external model's to its trainer.
func (a *Agent) openDrawer(ctx context.Context, modelName string, stored *storepb.Generator) (drawing.Drawer, error) {
	if _, isBuiltIn := retired.GetImageSize(modelName); isBuiltIn {
		return retired.LoadGenerator(stored.GetGenerator())
	}
	trainer, err := a.catalog.findExternalTrainer(modelName)
	if err != nil {
		return nil, err
	}
	return trainer.OpenGenerator(ctx, stored.GetGenerator(), stored.GetInfo().GetStyles())
}

// explainMissingTrainer returns a sentence if the live mix needs work from an external trainer that is not attached.
func (m *liveMix) explainMissingTrainer() string {
	name := m.spec.GetRequest().GetModel()
	trainer, err := m.agent.catalog.findExternalTrainer(name)
	role := m.getMember().GetRole()
	isNeeded := m.workKey.kind != workNone || role == apiv1.MemberRole_MEMBER_ROLE_STANDBY
	if err != nil || !isNeeded || trainer.DescribeModel().GetIsTrainerAttached() {
		return ""
	}
	return " No trainer of model " + name + " is attached at " + m.agent.studio + "; its part resumes when one is started."
}
