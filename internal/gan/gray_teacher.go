package gan

import (
	"context"
	"math/rand/v2"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/gan/groups"
	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/gan/teacher"
	"github.com/sketchmix/sketchmix/internal/training"
)

// prepareRealPairs returns a random sample of the pairs, with the photos registered and prepared.
func (p *pretraining) prepareRealPairs(ctx context.Context, maxCount int) (*sampleSet, error) {
	pairs := p.pairs.SelectPairs(p.random.Perm(p.pairs.GetCount())[:min(p.pairs.GetCount(), maxCount)])
	if x("align", 1) == 1 {
		pairs = teacher.AlignPairs(groups.SelectOneHand(pairs))
	}
	reals, source, seed := newSampleSet(pairs.GetCount(), p.ImageSize), newPhotoSource(pairs, p.preparer), p.random.Uint64()
	return reals, training.RunParallel(ctx, pairs.GetCount(), func(ctx context.Context, index int) error {
		copy(reals.getPhoto(index), source.preparePhoto(pairs.GetPhoto(index), rand.New(rand.NewPCG(seed, uint64(index)))))
		copy(reals.getSketch(index), pairs.GetSketch(index))
		return training.Yield(ctx)
	})
}

// trainGrayTeacher trains a generator on the real pairs, against a critic that is then discarded.
func (p *pretraining) trainGrayTeacher(ctx context.Context) error {
	generator, stepCount := network.NewGenerator(p.Teacher, p.PlaneSize), p.TeacherStepCount
	generator.Initialize(p.random)
	p.preparer, p.teacher = grayPreparer{}, generator
	reals, err := p.prepareRealPairs(ctx, p.MaxPairCount)
	if err != nil {
		return err
	}
	privateCritic := network.NewCritic()
	network.InitializeKernels(privateCritic.ListParameters(), p.random)
	trainer := newGeneratorTrainer(generator, x("tRate", 0.012), x("tcWeight", 0.1))
	critic := newCriticTrainer(privateCritic, privateCritic.ListParameters(), x("tcRate", 0.02))
	const reportInterval = 512
	err = p.runSteps(ctx, 0, stepCount, func(step int) {
		if step%reportInterval == 0 {
			p.reportProgress(&apiv1.PretrainProgress{CompletedFraction: teacherShare * float64(step) / float64(stepCount)})
		}
		pairs, rateFactor := reals.sampleBatch(p.tape, int(x("tBatch", 4)), p.CropSize, int(x("tShift", 1)), p.random), computeRateFactor(step, stepCount)
		targets := p.filters.EmbedSketches(p.tape, pairs.sketches)
		fakes, _ := p.runGeneratorStep(trainer, pairs.photos, targets, privateCritic, rateFactor)
		if step%int(x("tcEvery", 1)) == 0 {
			p.runCriticStep(critic, comparison{pairs.photos, pairs.sketches, fakes}, rateFactor)
		}
	})
	if err == nil {
		p.Fit = p.measureTeacherFit(generator, reals, reals.countHeldOut())
	}
	return err
}
