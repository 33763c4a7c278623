package compute

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/training"
)

// RefreshData loads the data set and pretrains, unless the data set is unchanged.
func (e *Engine) RefreshData(ctx context.Context) error {
	snapshot, err := e.config.Data.ScanPairs(ctx)
	if err != nil || snapshot.Fingerprint == e.getData().fingerprint {
		return err
	}
	return e.loadData(ctx, snapshot.Fingerprint, snapshot.LoadPairs)
}

// RunDataLoop follows the data directory. If the data set becomes unusable, training pauses and no mix is left.
func (e *Engine) RunDataLoop(ctx context.Context) error {
	for clock.Sleep(ctx, e.config.DataScanInterval) == nil {
		if err := e.RefreshData(ctx); err != nil && ctx.Err() == nil {
			e.reportDataProblem("", err.Error())
		}
	}
	return nil
}

// loadData replaces the trainers. Running tasks finish with the previous ones.
func (e *Engine) loadData(ctx context.Context, fingerprint string, loadPairs func(size int) (*dataset.Pairs, error)) error {
	data := trainingData{trainers: map[string]training.Trainer{}, fingerprint: fingerprint, isPretrained: e.getData().isPretrained}
	data.source = newPairSource(loadPairs)
	for _, enabled := range e.config.Models {
		pairs, err := data.source.getPairs(enabled.ImageSize)
		if err != nil {
			return err
		}
		if count := pairs.CountDistinctSketches(); count < dataset.MinPairCount {
			e.reportDataProblem(fingerprint, fmt.Sprintf(
				"the data set has %d distinct sketches, and the agent uploads nothing from fewer than %d", count, dataset.MinPairCount))
			return nil
		}
		data.pairCount, data.samples = pairs.GetCount(), cmp.Or(data.samples, selectSamples(pairs))
		if data.trainers[enabled.Definition.GetManifest().GetName()], err = enabled.NewTrainer(pairs); err != nil {
			return err
		}
	}
	e.setData(data)
	e.setSuspended(suspendedForData, false)
	group, groupCtx := errgroup.WithContext(ctx)
	for name := range data.trainers {
		group.Go(func() error { return e.pretrainBase(groupCtx, name) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	data.isPretrained = true
	e.setData(data)
	e.logger.Info("data set loaded", "pair_count", data.pairCount)
	e.config.OnReady()
	return nil
}

func (e *Engine) reportDataProblem(fingerprint, problem string) {
	e.setSuspended(suspendedForData, true)
	data := e.getData()
	if data.problem != problem {
		e.logger.Error("training is paused", "reason", problem)
	}
	data.fingerprint, data.problem = fingerprint, problem
	e.setData(data)
}

// pretrainBase stores the model's base generator, unless the store has one.
func (e *Engine) pretrainBase(ctx context.Context, name string) error {
	if base, err := e.store.GetBase(name); base != nil || err != nil {
		return err
	}
	job := &scheduler.Job{Kind: scheduler.KindPretrain, Model: name}
	defer e.RemoveJob(job)
	var result *apiv1.TrainingResult
	err := e.TrainWithRetry(ctx, job, apiv1.TaskPretrain, func(slot executor.Executor, _ int) (cpuTime time.Duration, err error) {
		result, cpuTime, err = slot.Execute(ctx, &apiv1.TrainingTask{Model: name, PretrainSeed: new(rand.Uint64())}, nil)
		return cpuTime, err
	})
	if err != nil {
		return fmt.Errorf("pretrain model %q: %w", name, err)
	}
	if err := e.store.PutBase(name, result.GetBase()); err != nil {
		return err
	}
	return e.store.Sync()
}
