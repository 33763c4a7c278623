package gan

import (
	"context"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// TrainRound returns the trunk in the first phase, and the studio's head in the second.
func (t *trainer) TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	if err := t.checkModelName(task.GetModel()); err != nil {
		return nil, err
	}
	w := t.newWorkspace(task.GetSeed())
	if err := w.loadTrunk(task.GetMixSeed(), task.GetShared()); err != nil {
		return nil, err
	}
	switch task.GetPhase() {
	case trunkPhase:
		return w.trainTrunk(ctx, task.GetLocalState())
	case headPhase:
		return w.trainHead(ctx, task.GetRow(), task.GetRowCount())
	default:
		return nil, fmt.Errorf("phase is %d, and model %s has phases 0 and 1", task.GetPhase(), t.config.Name)
	}
}

// trainHead returns the running mean of the studio's statistics, of which head holds previousRoundCount rounds.
func (w *workspace) trainHead(ctx context.Context, head []float32, previousRoundCount uint32) (*apiv1.RoundResult, error) {
	if err := checkValues(head, w.config.getHeadLength()); err != nil {
		return nil, fmt.Errorf("row of model %s: %w", w.config.Name, err)
	}
	if err := runSteps(ctx, 0, w.config.HeadBatchCount, func(int) { w.runHeadStep() }); err != nil {
		return nil, err
	}
	updated := make([]float32, len(head))
	w.mean.takeMean(updated)
	for i, previous := range head {
		updated[i] = previous + (updated[i]-previous)/(float32(previousRoundCount)+1)
	}
	return &apiv1.RoundResult{Weights: updated}, nil
}

func (w *workspace) runHeadStep() {
	w.sampleBatch()
	w.trunk.runForward(w.pass, w.batch.sketch, w.batch.regions)
	w.mean.addBatch(w.pass.statistics, w.batch)
}

// adversary trains the trunk against a probe: a generator that sees the studio's sketches only through the statistics.
type adversary struct {
	*workspace
	probeStyle                     *nn.Parameter
	probeOptimizer, trunkOptimizer *nn.Adam
	realPass                       *trunkPass
	realMean, fakeMean             []float32
}

// newAdversary returns an adversary with a random probe.
func newAdversary(w *workspace) *adversary {
	w.network = newNetwork(w.config)
	style := w.network.initializeWeights(w.random)
	w.network.setStyle(style)
	return &adversary{
		workspace: w, probeStyle: style, realPass: w.trunk.newPass(),
		probeOptimizer: nn.NewAdam(w.network.listParameters(style), adamMeanDecay, adamSquareDecay),
		trunkOptimizer: nn.NewAdam(listParameters(w.trunk.convolutions), adamMeanDecay, adamSquareDecay),
		realMean:       make([]float32, w.config.getHeadLength()), fakeMean: make([]float32, w.config.getHeadLength()),
	}
}

// listState returns views of the arrays that persist between the rounds of a mix.
func (a *adversary) listState() [][]float32 {
	return slices.Concat(listValues(a.network.listTensors()), [][]float32{a.probeStyle.Values},
		a.probeOptimizer.Means, a.probeOptimizer.Squares, a.trunkOptimizer.Means, a.trunkOptimizer.Squares)
}

// probeHeader is the metadata of RoundResult.local_state.
type probeHeader struct {
	StepCount int `json:"step_count"`
}

func (w *workspace) trainTrunk(ctx context.Context, localState []byte) (*apiv1.RoundResult, error) {
	a := newAdversary(w)
	if len(localState) > 0 {
		var header probeHeader
		values, err := decodeRecord(localState, probeMagic, &header)
		if err == nil {
			err = scatterValues(a.listState(), values)
		}
		if err != nil {
			return nil, fmt.Errorf("local_state: %w", err)
		}
		a.probeOptimizer.StepCount, a.trunkOptimizer.StepCount = header.StepCount, header.StepCount
	}
	if err := runSteps(ctx, 0, w.config.TrunkStepCount, func(int) { a.runStep() }); err != nil {
		return nil, err
	}
	localState, err := encodeRecord(probeMagic, probeHeader{StepCount: a.probeOptimizer.StepCount}, gatherValues(a.listState()))
	if err != nil {
		return nil, err
	}
	return &apiv1.RoundResult{Weights: w.trunk.getWeights(), LocalState: localState}, nil
}

// runStep takes simultaneous steps: the probe narrows the gap between the statistics, and the trunk widens it.
func (a *adversary) runStep() {
	a.sampleBatch()
	a.computeRealStatistics()
	a.computeGeneratorGradients([][]float32{a.realMean}, &[nn.BatchSize]int{}, 0)
	a.computeTrunkGradients()
	a.probeOptimizer.Step(a.config.ProbeRate)
	a.trunkOptimizer.Step(a.config.TrunkRate)
	a.trunk.normalizeFilters()
}

func (a *adversary) computeRealStatistics() {
	a.trunk.runForward(a.realPass, a.batch.sketch, a.batch.regions)
	a.mean.addBatch(a.realPass.statistics, a.batch)
	a.mean.takeMean(a.realMean)
}

// computeTrunkGradients adds the gradients of the trunk's loss on the current real and fake passes, and returns that loss.
func (a *adversary) computeTrunkGradients() float32 {
	a.mean.addBatch(a.pass.statistics, a.batch)
	a.mean.takeMean(a.fakeMean)
	loss := computeFisherLoss(a.realPass, a.pass, a.realMean, a.fakeMean, a.batch)
	a.trunk.runBackward(nil, a.pass, a.batch.regions)
	a.trunk.runBackward(nil, a.realPass, a.batch.regions)
	return loss
}
