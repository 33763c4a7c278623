package studio

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/training"
)

// dataScanInterval is the time between two checks of the data directory for changed files.
var dataScanInterval = 30 * time.Second

// loadInitialData loads the data set and pretrains. An unreadable directory is an error, because the agent would
// otherwise leave every mix when a volume is not mounted yet.
func (a *Agent) loadInitialData(ctx context.Context) error {
	switch drawn := a.config.DrawnData; {
	case a.config.IsSynthetic:
		a.catalog.setData(trainingData{isPretrained: true})
		return nil
	case drawn != nil:
		return a.loadData(ctx, "", func(size int) (*dataset.Pairs, error) {
			return synthetic.NewStudio(drawn.Seed, drawn.StudioIndex).RenderPairs(drawn.PairCount, size), nil
		})
	default:
		return a.loadDirectory(ctx)
	}
}

// runDataLoop follows the data directory. If the data set becomes unusable, training pauses and no mix is left.
func (a *Agent) runDataLoop(ctx context.Context) error {
	if a.config.IsSynthetic || a.config.DrawnData != nil {
		return nil
	}
	for clock.Sleep(ctx, dataScanInterval) == nil {
		if err := a.loadDirectory(ctx); err != nil && ctx.Err() == nil {
			a.reportDataProblem("", err.Error())
		}
	}
	return nil
}

func (a *Agent) loadDirectory(ctx context.Context) error {
	listing, err := dataset.Scan(ctx, a.config.DataDirectory)
	if err != nil {
		return fmt.Errorf("read the data directory %s: %w", a.config.DataDirectory, err)
	}
	if listing.GetFingerprint() == a.catalog.getData().fingerprint {
		return nil
	}
	return a.loadData(ctx, listing.GetFingerprint(), func(size int) (*dataset.Pairs, error) {
		contents, err := listing.Load(ctx, size, filepath.Join(pki.GetStateDirectory(a.config.Home), "images"))
		if err != nil {
			return nil, err
		}
		if len(contents.Problems) > 0 {
			a.logger.Warn("some files are not used; `sketchmix dataset check` lists them", "problem_count", len(contents.Problems))
		}
		return contents.Pairs, nil
	})
}

// loadData replaces the trainers. Running tasks finish with the previous ones.
func (a *Agent) loadData(ctx context.Context, fingerprint string, loadPairs func(size int) (*dataset.Pairs, error)) error {
	data := trainingData{trainers: map[string]training.Trainer{}, fingerprint: fingerprint, isPretrained: a.catalog.getData().isPretrained}
	data.source = newPairSource(loadPairs)
	for _, enabled := range a.config.Models {
		pairs, err := data.source.getPairs(enabled.ImageSize)
		if err != nil {
			return err
		}
		if count := pairs.CountDistinctSketches(); count < dataset.MinPairCount {
			a.reportDataProblem(fingerprint, fmt.Sprintf(
				"the data set has %d distinct sketches, and the agent uploads nothing from fewer than %d", count, dataset.MinPairCount))
			return nil
		}
		data.pairCount, data.samples = pairs.GetCount(), cmp.Or(data.samples, selectSamples(pairs))
		if data.trainers[enabled.Definition.GetManifest().GetName()], err = enabled.NewTrainer(pairs); err != nil {
			return err
		}
	}
	a.catalog.setData(data)
	a.dispatcher.setSuspended(suspendedForData, false)
	group, groupCtx := errgroup.WithContext(ctx)
	for name := range data.trainers {
		group.Go(func() error { return a.pretrainBase(groupCtx, name) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	data.isPretrained = true
	a.catalog.setData(data)
	a.logger.Info("data set loaded", "pair_count", data.pairCount)
	sendTrigger(a.recoveryTrigger)
	return nil
}

func (a *Agent) reportDataProblem(fingerprint, problem string) {
	a.dispatcher.setSuspended(suspendedForData, true)
	data := a.catalog.getData()
	if data.problem != problem {
		a.logger.Error("training is paused", "reason", problem)
	}
	data.fingerprint, data.problem = fingerprint, problem
	a.catalog.setData(data)
}

// pretrainBase stores the model's base generator, unless the store has one.
func (a *Agent) pretrainBase(ctx context.Context, name string) error {
	if base, err := a.store.GetBase(name); base != nil || err != nil {
		return err
	}
	job := &scheduler.Job{Kind: scheduler.KindPretrain, Model: name}
	defer a.dispatcher.removeJob(job)
	var result *apiv1.TrainingResult
	err := a.trainWithRetry(ctx, job, apiv1.TaskPretrain, func(slot executor.Executor, _ int) (cpuTime time.Duration, err error) {
		result, cpuTime, err = slot.Execute(ctx, &apiv1.TrainingTask{Model: name, PretrainSeed: new(rand.Uint64())}, nil)
		return cpuTime, err
	})
	if err != nil {
		return fmt.Errorf("pretrain model %q: %w", name, err)
	}
	if err := a.store.PutBase(name, result.GetBase()); err != nil {
		return err
	}
	return a.store.Sync()
}
