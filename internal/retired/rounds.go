package retired

import (
	"context"
	"fmt"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

const (
	// probeRateFactor scales the learning rates of the probe, which starts from a fitted style.
	probeRateFactor = 0.25
	// variationWeight is that of the variation between real batches, relative to the gap between real and fake.
	variationWeight = 3
	// minSquaredGap bounds the gradient of a channel that responds to nothing.
	minSquaredGap = 1e-3
)

// TrainRound returns the trunk in the first phase, and the studio's head in the second. It keeps no local state.
func (t *trainer) TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	w := t.acquireWorkspace(task.GetSeed(), task.GetMixSeed())
	defer t.releaseWorkspace(w)
	if err := w.loadTrunk(task.GetModel(), task.GetShared()); err != nil {
		return nil, err
	}
	switch task.GetPhase() {
	case trunkPhase:
		return w.trainTrunk(ctx, task.GetBase())
	case headPhase:
		return w.trainHead(ctx)
	default:
		return nil, fmt.Errorf("phase is %d, and model %s has phases 0 and 1", task.GetPhase(), t.config.Name)
	}
}

// trainHead returns the projected statistics of the studio's sketches, less those of the reference drawing.
func (w *workspace) trainHead(ctx context.Context) (*apiv1.RoundResult, error) {
	w.real.clearStatistics()
	w.fake.clearStatistics()
	if err := runSteps(ctx, 0, min(w.config.HeadBatchCount, len(w.corpus.batches)), w.runHeadStep); err != nil {
		return nil, err
	}
	head := w.createHead(w.real)
	shiftHead(head, head, w.createHead(w.fake), -1)
	return &apiv1.RoundResult{Weights: head}, nil
}

// runHeadStep also visits the held-out batches, since a head of more sketches reveals less of each.
func (w *workspace) runHeadStep(step int) {
	w.loadBatchForTrunk(w.corpus.batches[(w.batchIndex+step)%len(w.corpus.batches)]())
	w.real.addBatch(w.batch.sketch)
	w.fake.addBatch(w.batch.reference)
}

// adversary trains the trunk against a probe: a style that learns to match the statistics of the studio's sketches.
type adversary struct {
	*workspace
	probe          *styleOptimizer
	trunkOptimizer *nn.Adam
	// previousMoments are those of the previous batch of real sketches, by layer.
	previousMoments [][]float32
}

func newAdversary(w *workspace, probe *style) *adversary {
	a := &adversary{workspace: w, probe: newStyleOptimizer(probe), trunkOptimizer: newAdam(listParameters(w.trunk.convolutions)...)}
	w.loadNextBatch()
	w.computeRealHead()
	for _, layer := range w.real.layers {
		a.previousMoments = append(a.previousMoments, append([]float32(nil), nn.Flatten(layer.moments)...))
	}
	return a
}

// trainTrunk starts the probe as the studio's pretrained style, so that the trunk learns from the first step what a
// fitted style still gets wrong.
func (w *workspace) trainTrunk(ctx context.Context, base []byte) (*apiv1.RoundResult, error) {
	own, err := w.loadBase(base)
	if err != nil {
		return nil, err
	}
	a := newAdversary(w, own.styles[0])
	if err := runSteps(ctx, 0, w.config.TrunkStepCount, func(step int) { a.runStep(step < w.config.TrunkStepCount-1) }); err != nil {
		return nil, err
	}
	return &apiv1.RoundResult{Weights: w.trunk.getWeights()}, nil
}

// runStep takes simultaneous steps: the probe narrows the gap between the statistics, and the trunk widens it.
func (a *adversary) runStep(trainsProbe bool) {
	a.loadNextBatch()
	a.computeRealHead()
	a.drawFakeBatch(a.probe.style)
	if trainsProbe {
		a.computeSketchGradient(a.realHead)
		a.renderer.runBackward(a.probe.style, nil)
		a.probe.runStep(probeRateFactor, 1)
	}
	a.computeTrunkGradients()
	for index, layer := range a.real.layers {
		copy(a.previousMoments[index], nn.Flatten(layer.moments))
	}
	a.trunkOptimizer.Step(a.config.TrunkRate)
	a.trunk.normalizeFilters()
}

// computeTrunkGradients adds the gradients of the trunk's loss on the current real and fake passes, and returns that loss.
// Each channel seeks a large gap between real and fake sketches of the same photos, and a small one between real sketches
// of different photos. Without the second term, all channels turn into the same measure of ink.
func (a *adversary) computeTrunkGradients() (loss float32) {
	for index, realLayer := range a.real.layers {
		fakeLayer := a.fake.layers[index]
		fakeLayer.computeMoments()
		clear(realLayer.gradients)
		loss += addLogGapLoss(realLayer.statistics, nn.Flatten(fakeLayer.moments), -1)
		fakeGradients := nn.Flatten(fakeLayer.gradients)
		for i, gradient := range nn.Flatten(realLayer.gradients) {
			fakeGradients[i] = -gradient
		}
		loss += addLogGapLoss(realLayer.statistics, a.previousMoments[index], variationWeight)
	}
	a.fake.runBackwardToWeights()
	a.real.runBackwardToWeights()
	return loss
}

// addLogGapLoss returns weight times the sum over channels of the logarithm of the squared gap between the moments of s
// and otherMoments. It adds to the gradients of s.
func addLogGapLoss(s *statistics, otherMoments []float32, weight float32) (loss float32) {
	var squaredGaps [trunkWidth]float32
	moments, gradients, count := nn.Flatten(s.moments), nn.Flatten(s.gradients), len(s.areas)
	for region := range count {
		evidence := s.getEvidence(region)
		for moment := range momentCount {
			gap := moments[moment*count+region] - otherMoments[moment*count+region]
			squaredGaps[moment%trunkWidth] += evidence * gap * gap
		}
	}
	for region := range count {
		scale := 2 * weight * s.getEvidence(region)
		for moment := range momentCount {
			i := moment*count + region
			gradients[i] += scale * (moments[i] - otherMoments[i]) / (squaredGaps[moment%trunkWidth] + minSquaredGap)
		}
	}
	for _, squaredGap := range squaredGaps {
		loss += weight * float32(math.Log(float64(squaredGap+minSquaredGap)))
	}
	return loss
}
