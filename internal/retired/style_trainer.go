package retired

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// styleBatchCount is the number of batches through which style training cycles.
	styleBatchCount = 24
	// stageStepCount is the number of steps between two measurements of the held-out errors.
	stageStepCount = 16
	// extraRateFactor scales the learning rates after the schedule.
	extraRateFactor = 0.2
	// convergedRatio is the lowest ratio of a converged style's held-out error to that of one stage before.
	convergedRatio = 0.88
	// maxWarmStartRatio bounds a warm start's held-out error, relative to that in its own mix. Above it, the member's
	// style is taken to have changed.
	maxWarmStartRatio = 1.5
)

// styleFit is the training state of one member's style.
type styleFit struct {
	*styleOptimizer
	head []float32
	// isNew is set for a style that needs the whole schedule.
	isNew, isConverged bool
	heldOutError       float64
}

// styleTrainer trains the requester's generator. All styles take their steps on the same batches.
type styleTrainer struct {
	*workspace
	members []member
	fits    []*styleFit
	// referenceHeads are by training batch, and computed on first use.
	referenceHeads       [styleBatchCount][]float32
	heldOutReferenceHead []float32
}

// TrainGenerator fits a style to each other member's head. The requester's own style is the pretrained one.
func (t *trainer) TrainGenerator(ctx context.Context, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.GeneratorResult, error) {
	s := &styleTrainer{workspace: t.acquireWorkspace(task.GetSeed(), task.GetMixSeed())}
	defer t.releaseWorkspace(s.workspace)
	if err := s.prepareStyles(ctx, task); err != nil {
		return nil, err
	}
	stepCount := t.config.StyleStepCount
	firstStep, endStep := 0, max(stepCount-stageStepCount, 0)
	for {
		if err := runSteps(ctx, firstStep, endStep, s.runStep); err != nil {
			return nil, err
		}
		s.updateHeldOutErrors(s.listActiveFits(firstStep))
		isConverged := len(s.listActiveFits(stepCount)) == 0
		if isConverged || endStep >= stepCount+t.config.MaxExtraStageCount*stageStepCount {
			return s.createResult(1, isConverged)
		}
		if reportProgress != nil {
			progress, err := s.createResult(float64(endStep)/float64(endStep+stageStepCount), false)
			if err != nil {
				return nil, err
			}
			reportProgress(progress)
		}
		firstStep, endStep = endStep, endStep+stageStepCount
	}
}

// prepareStyles validates the task and selects each style's starting point.
func (s *styleTrainer) prepareStyles(ctx context.Context, task *apiv1.GeneratorTask) (err error) {
	if err := s.loadTrunk(task.GetModel(), task.GetShared()); err != nil {
		return err
	}
	for _, entry := range task.GetMembers() {
		if err := checkValues(entry.GetRow(), s.config.getHeadLength()); err != nil {
			return fmt.Errorf("row of %s: %w", entry.GetStudio(), err)
		}
		s.members = append(s.members, member{Studio: entry.GetStudio(), Weight: entry.GetWeight()})
	}
	if s.members, err = normalizeWeights(s.members); err != nil {
		return err
	}
	own, err := s.getOwnStyle(ctx, task.GetBase())
	if err != nil {
		return err
	}
	s.fits = []*styleFit{{styleOptimizer: newStyleOptimizer(own), head: task.GetMembers()[0].GetRow(), isConverged: true}}
	s.fits[0].heldOutError = s.measureHeldOutError(own, s.fits[0].head)
	for _, entry := range task.GetMembers()[1:] {
		s.fits = append(s.fits, s.createFit(entry))
	}
	return nil
}

// getOwnStyle returns the pretrained style, or a new one if the studio's pairs have changed since pretraining.
func (s *styleTrainer) getOwnStyle(ctx context.Context, base []byte) (*style, error) {
	generator, err := s.loadBase(base)
	if err != nil {
		return nil, err
	}
	if generator.header.CorpusChecksum != s.corpus.checksum {
		return s.fitOwnStyle(ctx)
	}
	return generator.styles[0], nil
}

// createFit starts from the member's warm start if that still fits its head. An unreadable one only costs time.
func (s *styleTrainer) createFit(entry *apiv1.MemberStyle) *styleFit {
	if warm, err := s.loadBase(entry.GetWarmStart()); err == nil {
		heldOutError := s.measureHeldOutError(warm.styles[0], entry.GetRow())
		if heldOutError <= maxWarmStartRatio*warm.header.HeldOutError {
			return &styleFit{styleOptimizer: newStyleOptimizer(warm.styles[0]), head: entry.GetRow(), heldOutError: heldOutError}
		}
	}
	return &styleFit{styleOptimizer: newStyleOptimizer(newStyle(s.config.ImageSize)), head: entry.GetRow(), isNew: true, heldOutError: math.Inf(1)}
}

// listActiveFits returns the styles that train at a step. A warm start joins for the last stage of the schedule.
func (s *styleTrainer) listActiveFits(step int) []*styleFit {
	return slices.DeleteFunc(slices.Clone(s.fits), func(fit *styleFit) bool {
		return fit.isConverged || (!fit.isNew && step < s.config.StyleStepCount-stageStepCount)
	})
}

func (s *styleTrainer) runStep(step int) {
	fits := s.listActiveFits(step)
	if len(fits) == 0 {
		return
	}
	index := step % styleBatchCount
	s.loadBatch(s.corpus.training[(s.batchIndex+index)%len(s.corpus.training)](), s.random)
	if s.referenceHeads[index] == nil {
		s.real.clearStatistics()
		s.real.addBatch(s.batch.reference)
		s.referenceHeads[index] = s.createHead(s.real)
	}
	for _, fit := range fits {
		s.drawFakeBatch(fit.style)
		shiftHead(s.realHead, fit.head, s.referenceHeads[index], 1)
		s.computeSketchGradient(s.realHead)
		s.renderer.runBackward(fit.style, nil)
		if step < s.config.StyleStepCount {
			fit.runScheduledStep(step, s.config.StyleStepCount)
		} else {
			fit.runStep(extraRateFactor, 1)
		}
	}
}

func (s *styleTrainer) updateHeldOutErrors(fits []*styleFit) {
	for _, fit := range fits {
		heldOutError := s.measureHeldOutError(fit.style, fit.head)
		fit.isConverged, fit.heldOutError = heldOutError >= convergedRatio*fit.heldOutError, heldOutError
	}
}

// measureHeldOutError returns the distance between head and the statistics of a style's sketches of held-out photos,
// relative to the norm of head. Every call uses the same photos and noise.
func (s *styleTrainer) measureHeldOutError(fitted *style, head []float32) float64 {
	random := rand.New(rand.NewPCG(0, 0))
	s.fake.clearStatistics()
	s.real.clearStatistics()
	for _, getBatch := range s.corpus.heldOut {
		s.loadBatch(getBatch(), random)
		s.renderer.runForward(fitted)
		s.fake.addBatch(s.renderer.output)
		if s.heldOutReferenceHead == nil {
			s.real.addBatch(s.batch.reference)
		}
	}
	if s.heldOutReferenceHead == nil {
		s.heldOutReferenceHead = s.createHead(s.real)
	}
	shiftHead(s.realHead, head, s.heldOutReferenceHead, 1)
	energy, squaredNorm := s.projector.computeEnergy(s.fake, s.realHead)
	return math.Sqrt(float64(energy / (squaredNorm + varianceFloor)))
}

func (s *styleTrainer) createResult(completedFraction float64, isConverged bool) (result *apiv1.GeneratorResult, err error) {
	result = &apiv1.GeneratorResult{CompletedFraction: completedFraction, IsConverged: isConverged}
	var styles []*style
	for i, fit := range s.fits {
		entry := &apiv1.StyleResult{Studio: s.members[i].Studio, HeldOutError: fit.heldOutError}
		if i > 0 && isConverged {
			header := generatorHeader{Model: s.config.Name, Members: []member{{Weight: 1}}, HeldOutError: fit.heldOutError}
			if entry.WarmStart, err = encodeGenerator(header, fit.style); err != nil {
				return nil, err
			}
		}
		styles, result.Styles = append(styles, fit.style), append(result.Styles, entry)
	}
	result.Generator, err = encodeGenerator(generatorHeader{Model: s.config.Name, Members: s.members}, styles...)
	return result, err
}
