package gan

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/training"
)

const (
	// generatorRate is the learning rate of a partner's generator, which has only a few hundred steps.
	generatorRate = 0.035
	// criticEmphasis scales the weight of a frozen critic. Well above it, the generator exploits the critic's blind spots.
	criticEmphasis = 1.2
)

// TrainGenerator trains a generator for each partner. The requester's own styles are drawn by their teachers.
func (t *trainer) TrainGenerator(
	ctx context.Context, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult),
) (*apiv1.GeneratorResult, error) {
	if err := t.checkModelName(task.GetModel()); err != nil {
		return nil, err
	}
	members, header := task.GetMembers(), generatorHeader{Model: t.config.Name}
	for index, style := range members {
		isTeacher := index == 0 || len(style.GetBase()) > 0
		header.Members = append(header.Members, member{Label: style.GetLabel(), Weight: style.GetWeight(), IsTeacher: isTeacher})
	}
	if err := header.checkMembers(); err != nil {
		return nil, err
	}
	styles := &styleSet{config: t.config, members: header.Members, preparer: t.base.preparer, drawers: make([]drawer, len(members))}
	result := &apiv1.GeneratorResult{Styles: make([]*apiv1.StyleResult, len(members)), IsConverged: true, CompletedFraction: 1}
	var finishedCount atomic.Int64
	err := training.RunParallel(ctx, len(members), func(ctx context.Context, index int) (err error) {
		if styles.drawers[index], result.Styles[index], err = t.learnStyle(ctx, task, index); err != nil {
			return fmt.Errorf("style %s: %w", members[index].GetLabel(), err)
		}
		if count := int(finishedCount.Add(1)); reportProgress != nil && index > 0 && count < len(members) {
			reportProgress(&apiv1.GeneratorResult{CompletedFraction: float64(count) / float64(len(members))})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, style := range result.GetStyles() {
		result.IsConverged = result.GetIsConverged() && style.GetQualityProblem() == "" && !task.GetIsPreview()
	}
	result.Generator, err = (&Generator{header: header, styles: styles}).encodeGenerator()
	return result, err
}

// learnStyle returns the drawer and the quality verdict of member index.
func (t *trainer) learnStyle(ctx context.Context, task *apiv1.GeneratorTask, index int) (drawer, *apiv1.StyleResult, error) {
	style := task.GetMembers()[index]
	result := &apiv1.StyleResult{Studio: style.GetStudio(), Style: style.GetStyle()}
	if index > 0 && len(style.GetBase()) == 0 {
		generator, measured, err := t.trainPartnerGenerator(ctx, task, index)
		result.HeldOutError, result.QualityProblem = measured.Error, measured.describePartnerProblem()
		return generator, result, err
	}
	own := t.base
	if index > 0 {
		var err error
		if own, err = t.config.decodeBase(style.GetBase()); err != nil {
			return nil, nil, err
		}
	}
	result.HeldOutError, result.QualityProblem = own.Fit.Error, own.Fit.describeTeacherProblem()
	return own.teacher, result, nil
}

// trainPartnerGenerator trains a generator on the requester's photos against the frozen discriminator of member index.
func (t *trainer) trainPartnerGenerator(ctx context.Context, task *apiv1.GeneratorTask, index int) (drawer, fit, error) {
	// previewDivisor shortens a preview's training to the point at which the style is recognizable.
	const previewDivisor = 4
	w := t.config.acquireWorkspace(task.GetSeed(), uint64(index))
	defer w.releaseTape()
	discriminator := network.NewDiscriminator(w.Discriminator)
	trunk, head := discriminator.ListTrunk(), discriminator.ListHead()
	err := errors.Join(loadParameters(trunk, task.GetShared()), loadParameters(head, task.GetMembers()[index].GetRow()))
	if err != nil {
		return nil, fit{}, fmt.Errorf("discriminator: %w", err)
	}
	trunk.SetTrainable(false)
	head.SetTrainable(false)
	generator, critic, stepCount := w.newGenerator(), discriminator.Critic, w.GeneratorStepCount
	copyParameters(generator.ListParameters(), t.base.generator.ListParameters())
	generator.ResetStyle(w.random)
	if task.GetIsPreview() {
		stepCount /= previewDivisor
	}
	if w.HasNoFakes {
		critic = nil
	}
	trainer := newGeneratorTrainer(generator, generatorRate)
	err = w.runSteps(ctx, 0, stepCount, func(step int) {
		photos := t.base.samples.sampleBatch(w.tape, w.GeneratorBatchSize, w.CropSize, w.random).photos
		goal := objective{photos, discriminator.EmbedPhotos(w.tape, photos), critic, criticEmphasis * discriminator.GetVariance()}
		w.runGeneratorStep(trainer, goal, computeRateFactor(step, stepCount))
	})
	if err != nil {
		return nil, fit{}, err
	}
	// A head with huge weights makes the training diverge. That is the partner's poor result, and no reason to retry the task.
	if weights := generator.ListParameters(); loadParameters(weights, weights.AppendValues(nil)) != nil {
		generator = w.newGenerator()
	}
	return generator, w.measurePartnerFit(generator, t.base.samples, discriminator), nil
}
