package gan

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/gan/record"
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
	discriminator := network.NewDiscriminator(w.Discriminator)
	trunk, head := discriminator.ListTrunk(), discriminator.ListHead()
	if err := errors.Join(loadParameters(trunk, task.GetShared()), loadParameters(head, style.GetRow())); err != nil {
		return nil, fmt.Errorf("discriminator: %w", err)
	}
	trunk.SetTrainable(false)
	head.SetTrainable(false)
	isTeacherPoor, patternContrast := extractVerdictInputs(discriminator)

	generator, stepCount, rate := w.newGenerator(), w.GeneratorStepCount, float32(generatorRate)
	isWarm := w.loadWarmStart(generator, style.GetWarmStart(), samples, discriminator)
	if isWarm {
		rate /= shortTrainingDivisor
	} else {
		generator.Initialize(w.random)
	}
	if isWarm || task.GetIsPreview() {
		stepCount /= shortTrainingDivisor
	}
	student := newGeneratorTrainer(generator, rate, frozenCriticTuning)
	if err := w.fitGenerator(ctx, student, samples, discriminator, stepCount); err != nil {
		return nil, err
	}
	if !task.GetIsPreview() && !isTeacherPoor && w.measurePatternLoss(generator, samples, patternContrast) > maxPatternLoss {
		striped, err := w.retrainWithStripes(ctx, samples, discriminator)
		if err != nil {
			return nil, err
		}
		generator = cmp.Or(striped, generator)
	}
	values := generator.ListParameters().AppendValues(nil)
	if record.CheckValues(values, len(values)) != nil {
		// A head with huge weights makes the training diverge. That is a poor result, and no reason to retry the task.
		generator, values = w.newGenerator(), nil
	}
	measured := w.measurePartnerFit(generator, samples, discriminator, patternContrast)
	measured.PatternLoss = w.measurePatternLoss(generator, samples, patternContrast)
	result.HeldOutError, result.QualityProblem = measured.Error, measured.describePartnerProblem(isTeacherPoor)
	var err error
	if isWarm {
		result.WarmStart = style.GetWarmStart() // Training against frozen critics must not accumulate from mix to mix.
	} else if !task.GetIsPreview() {
		result.WarmStart, err = record.Encode(measured, values)
	}
	return generator, err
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
		w.measurePartnerFit(generator, samples, discriminator, 0).Error < earlier.Error+maxErrorIncrease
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
