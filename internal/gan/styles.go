package gan

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/nn"
)

const (
	stageCount        = 4 // Style training measures the held-out errors after each of this many equal stages.
	heldOutBatchCount = 2
	// convergedImprovement bounds the fall of a converged style's held-out error in the last stage.
	convergedImprovement = 0.03
)

// styleTrainer trains the requester's generator, with one style per member.
type styleTrainer struct {
	*workspace
	members   []member
	heads     [][]float32
	styles    []*nn.Parameter
	optimizer *nn.Adam
}

// TrainGenerator trains a style per member against that member's head, and then refines the blend.
func (t *trainer) TrainGenerator(ctx context.Context, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.GeneratorResult, error) {
	s, err := t.newStyleTrainer(task)
	if err != nil {
		return nil, err
	}
	stepCount := t.config.StyleStepCount
	var previousErrors, heldOutErrors []float64
	for stage := range stageCount {
		endStep := (stage + 1) * stepCount / stageCount
		if err := runSteps(ctx, stage*stepCount/stageCount, endStep, s.runStyleStep); err != nil {
			return nil, err
		}
		previousErrors, heldOutErrors = heldOutErrors, s.measureHeldOutErrors()
		if reportProgress != nil {
			progress, err := s.createResult(s.createMeanStyle(), heldOutErrors, float64(endStep)/float64(stepCount+t.config.BlendStepCount))
			if err != nil {
				return nil, err
			}
			reportProgress(progress)
		}
	}
	blend, runBlendStep := s.prepareBlend()
	if err := runSteps(ctx, 0, t.config.BlendStepCount, runBlendStep); err != nil {
		return nil, err
	}
	result, err := s.createResult(blend, heldOutErrors, 1)
	if err != nil {
		return nil, err
	}
	result.IsConverged = true
	for i, heldOutError := range heldOutErrors {
		result.IsConverged = result.IsConverged && previousErrors[i]-heldOutError < convergedImprovement
	}
	return result, nil
}

func (t *trainer) newStyleTrainer(task *apiv1.GeneratorTask) (*styleTrainer, error) {
	if err := t.checkModelName(task.GetModel()); err != nil {
		return nil, err
	}
	s := &styleTrainer{workspace: t.newWorkspace(task.GetSeed())}
	base, err := LoadGenerator(task.GetBase())
	if err != nil {
		return nil, fmt.Errorf("base: %w", err)
	}
	if err := errors.Join(t.checkModelName(base.config.Name), s.loadTrunk(task.GetMixSeed(), task.GetShared())); err != nil {
		return nil, err
	}
	for _, style := range task.GetMembers() {
		if err := checkValues(style.GetRow(), t.config.getHeadLength()); err != nil {
			return nil, fmt.Errorf("row of %s: %w", style.GetStudio(), err)
		}
		s.members, s.heads = append(s.members, member{Studio: style.GetStudio(), Weight: style.GetWeight()}), append(s.heads, style.GetRow())
		s.styles = append(s.styles, base.createRequestedStyle())
	}
	if s.members, err = normalizeWeights(s.members); err != nil {
		return nil, err
	}
	s.network = base.createNetwork()
	s.optimizer = nn.NewAdam(s.network.listParameters(s.styles...), adamMeanDecay, adamSquareDecay)
	return s, nil
}

// getDecayedRate is constant over the first half of the steps and then falls linearly towards 0.
func getDecayedRate(rate float32, step, stepCount int) float32 {
	return rate * min(1, 2*(1-float32(step)/float32(stepCount)))
}

// runStyleStep gives the images of one batch to the styles in rotation.
func (s *styleTrainer) runStyleStep(step int) {
	var headIndices [nn.BatchSize]int
	for image := range headIndices {
		headIndices[image] = (step*nn.BatchSize + image) % len(s.styles)
		s.network.styles[image] = s.styles[headIndices[image]]
	}
	s.sampleBatch()
	s.computeGeneratorGradients(s.heads, &headIndices, s.config.PixelWeight)
	s.optimizer.Step(getDecayedRate(s.config.StyleRate, step, s.config.StyleStepCount))
}

func (s *styleTrainer) createMeanStyle() *nn.Parameter {
	blend := newStyle(s.config)
	for i, style := range s.styles {
		addScaled(blend.Values, style.Values, float32(s.members[i].Weight))
	}
	return blend
}

// prepareBlend freezes the network. It returns the weighted mean of the styles, and a step that trains that style alone
// against the weighted mean of the heads.
func (s *styleTrainer) prepareBlend() (blend *nn.Parameter, runStep func(step int)) {
	blend = s.createMeanStyle()
	target := [][]float32{make([]float32, s.config.getHeadLength())}
	for i, head := range s.heads {
		addScaled(target[0], head, float32(s.members[i].Weight))
	}
	s.network.setFrozen(true)
	s.network.setStyle(blend)
	optimizer := nn.NewAdam([]*nn.Parameter{blend}, adamMeanDecay, adamSquareDecay)
	return blend, func(step int) {
		s.sampleBatch()
		s.computeGeneratorGradients(target, &[nn.BatchSize]int{}, s.config.PixelWeight)
		optimizer.Step(getDecayedRate(s.config.BlendRate, step, s.config.BlendStepCount))
	}
}

// measureHeldOutErrors returns, per style, the region-weighted distance between the head and the mean statistics of the
// style's sketches of held-out photos, relative to the norm of the head. Every call uses the same photos.
func (s *styleTrainer) measureHeldOutErrors() []float64 {
	s.network.setFrozen(true)
	defer s.network.setFrozen(false)
	heldOutErrors, actual := make([]float64, len(s.styles)), make([]float32, s.config.getHeadLength())
	for index, style := range s.styles {
		s.network.setStyle(style)
		random := rand.New(rand.NewPCG(0, 0))
		for range heldOutBatchCount {
			s.batch.samplePairs(s.pairs, random, sampleHeldOutIndex)
			s.computeFakeStatistics()
			s.mean.addBatch(s.pass.statistics, s.batch)
		}
		regionWeights := s.mean.weights
		s.mean.takeMean(actual)
		var squaredDistance, squaredNorm float32
		for i, expected := range s.heads[index] {
			squaredDistance += regionWeights[i%regionCount] * (actual[i] - expected) * (actual[i] - expected)
			squaredNorm += regionWeights[i%regionCount] * expected * expected
		}
		heldOutErrors[index] = math.Sqrt(float64(squaredDistance / max(squaredNorm, minWeight)))
	}
	return heldOutErrors
}

func (s *styleTrainer) createResult(blend *nn.Parameter, heldOutErrors []float64, completedFraction float64) (*apiv1.GeneratorResult, error) {
	encoded, err := encodeGenerator(s.network, s.members, s.styles, blend)
	if err != nil {
		return nil, err
	}
	result := &apiv1.GeneratorResult{Generator: encoded, CompletedFraction: completedFraction}
	for i, member := range s.members {
		result.Styles = append(result.Styles, &apiv1.StyleResult{Studio: member.Studio, HeldOutError: heldOutErrors[i]})
	}
	return result, nil
}
