package gan

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/nn"
	"github.com/sketchmix/sketchmix/internal/training"
)

// trainer is immutable. Each call has its own workspace.
type trainer struct {
	config *Config
	pairs  *dataset.Pairs
}

// NewTrainer returns the trainer of a built-in model. It keeps pairs, which must not change afterwards.
func NewTrainer(modelName string, pairs *dataset.Pairs) (training.Trainer, error) {
	config, isFound := findConfig(modelName)
	if !isFound {
		return nil, fmt.Errorf("model %q is not built in; use %q or an external trainer", modelName, DefaultModelName)
	}
	if pairs.GetCount() < heldOutPeriod {
		return nil, fmt.Errorf("the data set has %d pairs, and training needs at least %d", pairs.GetCount(), heldOutPeriod)
	}
	if pairs.Size != config.ImageSize {
		return nil, fmt.Errorf("the pairs have size %d, and model %s needs size %d", pairs.Size, modelName, config.ImageSize)
	}
	return &trainer{config: config, pairs: pairs}, nil
}

func (t *trainer) checkModelName(modelName string) error {
	if modelName != t.config.Name {
		return fmt.Errorf("the task is for model %q, and the trainer for model %q", modelName, t.config.Name)
	}
	return nil
}

// Pretrain fits the convolutions of a generator to the studio's own pairs. Its style keeps the initial values.
func (t *trainer) Pretrain(ctx context.Context, seed uint64) ([]byte, error) {
	w := t.newWorkspace(seed)
	w.network = newNetwork(t.config)
	style := w.network.initializeWeights(w.random)
	w.network.setStyle(style)
	optimizer := nn.NewAdam(w.network.listParameters(), 0.9, 0.999)
	if err := runSteps(ctx, 0, t.config.PretrainStepCount, func(int) { w.runPretrainStep(optimizer) }); err != nil {
		return nil, err
	}
	return encodeGenerator(w.network, nil, nil, style)
}

// runSteps calls runStep for each step in [firstStep, endStep), until ctx is done.
func runSteps(ctx context.Context, firstStep, endStep int, runStep func(step int)) error {
	for step := firstStep; step < endStep; step++ {
		if err := training.Yield(ctx); err != nil {
			return err
		}
		runStep(step)
	}
	return nil
}

// workspace holds the state of one training call. A call sets only the networks that it uses.
type workspace struct {
	*trainer
	random  *rand.Rand
	batch   *batch
	mean    *statisticsMean
	network *network
	trunk   *trunk
	pass    *trunkPass
	scratch nn.Plane
}

func (t *trainer) newWorkspace(seed uint64) *workspace {
	return &workspace{
		trainer: t, random: rand.New(rand.NewPCG(seed, 1)),
		batch: newBatch(t.config.ImageSize), mean: newStatisticsMean(t.config), scratch: nn.NewPlane(t.config.ImageSize),
	}
}

func (w *workspace) loadTrunk(mixSeed uint64, weights []float32) (err error) {
	if w.trunk, err = loadTrunk(w.config, mixSeed, weights); err == nil {
		w.pass = w.trunk.newPass()
	}
	return err
}

func (w *workspace) sampleBatch() { w.batch.samplePairs(w.pairs, w.random, sampleTrainingIndex) }

func (w *workspace) runPretrainStep(optimizer *nn.Adam) {
	w.sampleBatch()
	w.network.runForward(w.batch)
	w.network.outputGradient.Clear()
	addSquaredErrorLoss(w.network.outputGradient[0], w.scratch, w.network.output[0], w.batch.sketch, 1)
	w.network.runBackward()
	optimizer.Step(w.config.PretrainRate)
}

// computeFakeStatistics draws the batch and sets w.pass to the trunk's pass over the result.
func (w *workspace) computeFakeStatistics() {
	w.network.runForward(w.batch)
	w.trunk.runForward(w.pass, w.network.output[0], w.batch.regions)
}

// computeGeneratorGradients draws the batch, adds the gradients of the generator's loss and returns that loss.
func (w *workspace) computeGeneratorGradients(heads [][]float32, headIndices *[nn.BatchSize]int, pixelWeight float32) float32 {
	w.computeFakeStatistics()
	loss := computeEnergyLoss(w.config, w.pass, w.batch, heads, headIndices)
	w.trunk.runBackward(w.network.outputGradient, w.pass, w.batch.regions)
	fake, gradient := w.network.output[0], w.network.outputGradient[0]
	w.scratch.SetRamp(fake, 0, 1)
	loss += addSquaredErrorLoss(gradient, w.scratch, fake, w.scratch, w.config.RangeWeight)
	loss += addSquaredErrorLoss(gradient, w.scratch, fake, w.batch.sketch, pixelWeight)
	w.network.runBackward()
	return loss
}
