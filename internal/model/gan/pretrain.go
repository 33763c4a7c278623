package gan

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/groups"
	"github.com/sketchmix/sketchmix/internal/model/gan/teacher"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// minPairCount is the smallest data set that can be split into training and held-out pairs.
const minPairCount = 8

// pretraining is the state of one call of Pretrain.
type pretraining struct {
	*workspace
	base
	pairs          *dataset.Pairs
	task           *apiv1.PretrainTask
	reportProgress func(*apiv1.PretrainProgress)
	startingBase
	// trained is nil in a gray model.
	trained *teacher.Result
}

// Pretrain runs the one-time training of one style. training.Model documents the arguments.
func (c *Config) Pretrain(
	ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, reportProgress func(*apiv1.PretrainProgress),
) (*apiv1.PretrainResult, error) {
	if pairs.GetCount() < minPairCount {
		return nil, fmt.Errorf("the data set has %d pairs, and training needs at least %d", pairs.GetCount(), minPairCount)
	}
	if pairs.Size != c.ImageSize || pairs.IsColor != c.isColor() {
		return nil, fmt.Errorf("the photos have size %d and %d channels, and model %s needs size %d and %d channels",
			pairs.Size, pairs.GetChannelCount(), c.Name, c.ImageSize, dataset.GetModelChannelCount(c.ImageSize))
	}
	sketches := computeSketchChecksums(pairs)
	start := c.selectStart(task, sketches)
	task = &apiv1.PretrainTask{Seed: task.GetSeed(), Checkpoint: task.GetCheckpoint()} // This releases the encoded bases.
	newPretraining := func(start startingBase) *pretraining {
		p := &pretraining{workspace: c.newWorkspace(task.GetSeed(), 0), pairs: pairs, task: task, reportProgress: reportProgress, startingBase: start}
		if p.Model, p.FirstSketches = c.Name, sketches; start.isUpdate {
			p.FirstSketches = start.start.FirstSketches
		}
		return p
	}
	p := newPretraining(start)
	if start.start == nil {
		pairs = nil // Only a shortened training may need them after drawSamples.
	}
	err := p.runStages(ctx)
	if err == nil && start.mayBeWorseThanFull(&p.baseHeader) {
		p = newPretraining(startingBase{})
		err = p.runStages(ctx)
	}
	if err != nil {
		return nil, err
	}
	encoded, err := p.encodeBase()
	if err != nil {
		return nil, err
	}
	result := &apiv1.PretrainResult{Base: encoded}
	if problem := p.describeSharedProblem(); problem != "" {
		result.Warnings = append(result.Warnings, "The style was learned poorly: "+problem+".")
	}
	return result, nil
}

func (p *pretraining) runStages(ctx context.Context) error {
	trainTeacher := p.withTape(p.trainGrayTeacher)
	if p.isColor() {
		trainTeacher = p.trainColorTeacher
	}
	trainDiscriminator := chainStages(p.withTape(p.pretrainCritic), p.judgeStyle)
	if p.HasDeposits {
		trainDiscriminator = func(ctx context.Context) error {
			return training.RunDepositStage(ctx, chainStages(p.withTape(p.trainDeposit), p.discardSamples, p.judgeStyle))
		}
	}
	return chainStages(trainTeacher, p.drawSamples, trainDiscriminator)(ctx)
}

// discardSamples keeps only the samples that the base stores. The others would be a sixth of the verdict's memory.
func (p *pretraining) discardSamples(context.Context) error {
	p.samples.truncateSamples(cmp.Or(p.KeptSampleCount, p.SampleCount))
	p.samples.photos, p.samples.sketches = slices.Clone(p.samples.photos), slices.Clone(p.samples.sketches)
	return nil
}

func chainStages(stages ...training.Stage) training.Stage {
	return func(ctx context.Context) error {
		for _, runStage := range stages {
			if err := runStage(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

// getWorkDivisor halves the stages after the teacher for a style that has a parent. They would be most of its cost.
func (p *pretraining) getWorkDivisor() int {
	if p.start != nil && !p.isUpdate {
		return 2
	}
	return 1
}

// teacherShare is the teacher's share of the one-time training's CPU time.
const teacherShare = 0.8

func (p *pretraining) trainColorTeacher(ctx context.Context) error {
	options := teacher.Options{
		Seed: p.task.GetSeed(), HasLayout: p.hasLayout(), Checkpoint: p.task.GetCheckpoint(), StepCount: p.TeacherStepCount,
	}
	if p.isUpdate {
		options.Previous = p.start.teacher.(*teacher.Teacher)
	}
	const checkpointInterval = 0.1
	var checkpointFraction float64
	options.Report = func(fraction float64, encodeCheckpoint func() []byte) error {
		progress := &apiv1.PretrainProgress{CompletedFraction: teacherShare * fraction}
		if encodeCheckpoint != nil && fraction >= checkpointFraction+checkpointInterval {
			checkpointFraction, progress.Checkpoint = fraction, encodeCheckpoint()
		}
		p.reportProgress(progress)
		return training.Yield(ctx)
	}
	views, err := teacher.SelectFirstViews(ctx, p.pairs, p.hasLayout())
	if err != nil {
		return err
	}
	trained, err := teacher.Train(ctx, views, options)
	if err != nil {
		return err
	}
	p.preparer, p.teacher, p.Proportions = trained.Finder, trained.Approximate(), trained.Proportions
	reals, err := p.createFitSamples(ctx, trained, min(trained.TestPairs.GetCount(), p.SampleCount/8))
	if err != nil {
		return err
	}
	p.acquireTape()
	defer p.releaseTape()
	p.trained, p.Fit = trained, p.measureTeacherFit(p.teacher, reals, reals.getCount())
	if trained.HasGroups {
		p.Fit.OtherHandShare = groups.MeasureOtherHandShare(views, p.drawWithTeacher)
	}
	return nil
}

// drawWithTeacher takes a photo of the style's pairs, which is not prepared.
func (p *pretraining) drawWithTeacher(photo []uint8, seed uint64) []uint8 {
	return p.teacher.Draw(p.appendLayout(p.preparer.Prepare(photo)), seed)
}

// drawSamples has the teacher draw the photos of the rounds. No later stage reads a real sketch.
func (p *pretraining) drawSamples(ctx context.Context) error {
	// Beyond a few warps per photo, further samples add little.
	const maxSamplesPerPair = 3
	p.samples = p.newSampleSet(min(p.SampleCount/p.getWorkDivisor(), maxSamplesPerPair*p.pairs.GetCount()), p.ImageSize)
	source, seed := newPhotoSource(p.pairs, p.preparer), p.random.Uint64()
	p.pairs = nil // They are a fifth of the training's memory.
	return training.RunParallel(ctx, p.samples.getCount(), func(ctx context.Context, index int) error {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		prepared := p.appendLayout(source.createSamplePhoto(p.HasDeposits, random))
		copy(p.samples.getPhoto(index), prepared)
		copy(p.samples.getSketch(index), p.teacher.Draw(prepared, random.Uint64()))
		return training.Yield(ctx)
	})
}
