package consortium

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/lab/sim/process"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// Executors selects the processes that train beside each agent. They reach it without a shaped link, and a fault of the
// studio does not affect them.
type Executors struct {
	// HasWorkers starts one worker process for each of a studio's workstations.
	HasWorkers bool
	// ExternalModel, if not nil, is the model of all mixes. TrainerCommand then runs once for each of a studio's slots.
	ExternalModel  *apiv1.Model
	TrainerCommand []string
}

// reserveWorkerPorts gives each agent a worker port that it can use again after a restart.
func (c *Consortium) reserveWorkerPorts() error {
	for c.config.Executors.HasWorkers && len(c.workerPorts) < len(c.config.Scenario.Studios) {
		block, err := process.ReservePortBlock()
		if err != nil {
			return err
		}
		c.workerPortBlocks, c.workerPorts = append(c.workerPortBlocks, block), append(c.workerPorts, block.Ports...)
	}
	return nil
}

// startExecutors returns once every worker and a trainer of every studio wait for a task. The agents must be ready.
func (c *Consortium) startExecutors(ctx context.Context) error {
	external := c.config.Executors.ExternalModel
	if external != nil {
		c.Manifest = external.GetManifest()
		if err := c.Admin.RegisterModel(ctx, external); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentEnrollments)
	for i, studio := range c.Studios {
		group.Go(func() error {
			agent, err := studio.OpenAgent()
			if err == nil && c.config.Executors.HasWorkers {
				err = c.startWorkers(ctx, studio, agent, c.config.Scenario.Studios[i])
			}
			if err == nil && external != nil {
				err = c.startTrainers(ctx, studio, agent, c.config.Scenario.Studios[i].ComputeSlots)
			}
			if err != nil {
				return fmt.Errorf("start the executors of %s: %w", studio.Target, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// startWorkers gives the workers together at least the studio's slots. The agent limits how many of them run at once.
func (c *Consortium) startWorkers(ctx context.Context, studio *Studio, agent apiv1connect.AgentServiceClient, description scenario.Studio) error {
	for i := range description.Workstations {
		name, slotCount := "worker-"+strconv.Itoa(i), (description.ComputeSlots-1)/description.Workstations+1
		response, err := agent.AddWorker(ctx, connect.NewRequest(&apiv1.WorkerSelector{Name: name}))
		if err != nil {
			return err
		}
		command := []string{
			c.config.Executable, "studio", "worker", "--home", studio.Home + "." + name,
			"--slots", strconv.Itoa(slotCount), "--compute-slowdown", fmt.Sprint(description.ComputeSlowdown),
		}
		worker, err := c.newProcess(studio.Target+" "+name, filepath.Join("workers", studio.Name, name), command,
			"SKETCHMIX_WORKER_TOKEN="+response.Msg.GetToken(), "GOMAXPROCS="+strconv.Itoa(slotCount+1))
		if err != nil {
			return err
		}
		studio.Workers = append(studio.Workers, worker)
		if err := worker.Start(); err != nil {
			return err
		}
	}
	return clock.RetryUntilSuccess(ctx, RetryInterval, func() error {
		workers, err := studio.ListWorkers(ctx)
		if slices.ContainsFunc(workers, func(worker *apiv1.Worker) bool { return worker.GetSlotCount() == 0 }) {
			return errors.New("a worker is not connected")
		}
		return err
	})
}

func (c *Consortium) startTrainers(ctx context.Context, studio *Studio, agent apiv1connect.AgentServiceClient, slotCount int) error {
	enableModel := func() (*connect.Response[apiv1.LocalModel], error) {
		return agent.EnableModel(ctx, connect.NewRequest(&apiv1.ModelSelector{Name: c.Manifest.GetName()}))
	}
	if _, err := enableModel(); err != nil {
		return err
	}
	for i := range slotCount {
		name := "trainer-" + strconv.Itoa(i)
		trainer, err := c.newProcess(studio.Target+" "+name, filepath.Join("trainers", studio.Name, name), c.config.Executors.TrainerCommand,
			"SKETCHMIX_HOME="+studio.Home, "OMP_NUM_THREADS=1")
		if err != nil {
			return err
		}
		studio.trainers = append(studio.trainers, trainer)
		if err := trainer.Start(); err != nil {
			return err
		}
	}
	return clock.RetryUntilSuccess(ctx, RetryInterval, func() error {
		response, err := enableModel()
		if err == nil && !response.Msg.GetIsTrainerAttached() {
			return errors.New("no trainer is attached")
		}
		return err
	})
}

// ListWorkers returns the workers as the agent's current start reports them.
func (s *Studio) ListWorkers(ctx context.Context) ([]*apiv1.Worker, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	agent, err := s.OpenAgent()
	if err != nil {
		return nil, err
	}
	response, err := agent.ListWorkers(ctx, connect.NewRequest(&apiv1.ListWorkersRequest{}))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetWorkers(), nil
}
