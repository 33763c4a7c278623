package gan

import (
	"context"
	"errors"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/record"
)

const (
	// generatorRate is the learning rate of a partner's generator, which has only a few hundred steps.
	generatorRate = 0.04
	// frozenCriticWeightFactor is the largest at which the generator does not yet exploit a frozen critic's errors.
	frozenCriticWeightFactor = 1.2
	// shortTrainingDivisor shortens the training of a preview, and that of a warm start.
	shortTrainingDivisor = 4
)

// learnPartnerStyle trains a generator on the requester's photos against the frozen discriminator of member index, and
// fills result.
func (t *trainer) learnPartnerStyle(
	ctx context.Context, task *apiv1.GeneratorTask, index int, result *apiv1.StyleResult,
) (drawer, error) {
	w, style, samples := t.config.acquireWorkspace(task.GetSeed(), uint64(index)), task.GetMembers()[index], t.base.samples
	defer w.releaseTape()
	discriminator, err := w.loadFrozenDiscriminator(task.GetShared(), style.GetRow())
	if err != nil {
		return nil, err
	}
	generator := w.newGenerator()
	isWarm := w.loadWarmStart(generator, style.GetWarmStart(), samples, discriminator)
	student, stepCount := w.planGeneratorTraining(generator, isWarm, task.GetIsPreview())
	if err = w.fitGenerator(ctx, student, samples, discriminator, stepCount); err == nil && !task.GetIsPreview() {
		generator, err = w.learnMissingStripes(ctx, generator, samples, discriminator)
	}
	if err != nil {
		return nil, err
	}
	values := generator.ListParameters().AppendValues(nil)
	if record.CheckValues(values, len(values)) != nil {
		// A head with huge weights makes the training diverge. That is a poor result, and no reason to retry the task.
		generator, values = w.newGenerator(), nil
	}
	measured := w.measurePartnerFit(generator, samples, discriminator)
	result.HeldOutError, result.QualityProblem = measured.Error, measured.describePartnerProblem()
	if isWarm {
		result.WarmStart = style.GetWarmStart() // Training against frozen critics must not accumulate from mix to mix.
	} else if !task.GetIsPreview() {
		result.WarmStart, err = record.Encode(measured, values)
	}
	return generator, err
}

func (c *Config) loadFrozenDiscriminator(trunkValues, headValues []float32) (*network.Discriminator, error) {
	discriminator := network.NewDiscriminator(c.Discriminator)
	trunk, head := discriminator.ListTrunk(), discriminator.ListHead()
	if err := errors.Join(loadParameters(trunk, trunkValues), loadParameters(head, headValues)); err != nil {
		return nil, fmt.Errorf("discriminator: %w", err)
	}
	trunk.SetTrainable(false)
	head.SetTrainable(false)
	return discriminator, nil
}

// planGeneratorTraining returns the trainer of generator and its step count. It initializes generator unless isWarm is set.
func (w *workspace) planGeneratorTraining(generator *network.Generator, isWarm, isPreview bool) (*generatorTrainer, int) {
	stepCount, rate := w.GeneratorStepCount, float32(generatorRate)
	if isWarm {
		rate /= shortTrainingDivisor
	} else {
		generator.Initialize(w.random)
	}
	if isWarm || isPreview {
		stepCount /= shortTrainingDivisor
	}
	return newGeneratorTrainer(generator, rate, frozenCriticTuning), stepCount
}

// loadWarmStart loads the generator of an earlier mix, and reports whether it fits discriminator about as well as it fitted
// that mix's.
func (w *workspace) loadWarmStart(
	generator *network.Generator, warmStart []byte, samples *sampleSet, discriminator *network.Discriminator,
) bool {
	const maxErrorIncrease = 0.05 // Two discriminators of one style differ by less.
	var earlier fit
	values, err := record.Decode(warmStart, &earlier)
	return err == nil && loadParameters(generator.ListParameters(), values) == nil &&
		w.measurePartnerFit(generator, samples, discriminator).Error < earlier.Error+maxErrorIncrease
}

func (w *workspace) fitGenerator(
	ctx context.Context, trainer *generatorTrainer, samples *sampleSet, discriminator *network.Discriminator, stepCount int,
) error {
	goal := objective{variance: discriminator.GetVariance(), critic: discriminator.Critic}
	if !w.HasNoFakes {
		goal.criticWeightFactor = frozenCriticWeightFactor
	}
	cache := targetCaches.Get().(*targetCache)
	defer targetCaches.Put(cache)
	return w.runSteps(ctx, 0, stepCount, func(step int) {
		goal.photos, goal.targets = cache.loadBatch(w, samples, discriminator, step)
		w.runGeneratorStep(trainer, goal, computeRateFactor(step, stepCount))
	})
}
