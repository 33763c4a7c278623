package retired

import (
	"context"
	"fmt"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/retired/nn"
	"github.com/sketchmix/sketchmix/internal/training"
)

const (
	// maxIdleWorkspaceCount bounds the memory that a trainer keeps between tasks: a few MB each at 16 pixels.
	maxIdleWorkspaceCount = 8
	// pixelWeight is that of the squared error per pixel in the fit of a studio's own style.
	pixelWeight = 5
)

// trainer is safe for concurrent use. Each call has its own workspace.
type trainer struct {
	config         *Config
	corpus         *corpus
	idleWorkspaces chan *workspace
}

// NewTrainer returns the trainer of a built-in model. It keeps pairs, which must not change afterwards.
func NewTrainer(modelName string, pairs *dataset.Pairs) (training.Trainer, error) {
	config, isFound := GetConfig(modelName)
	if !isFound {
		return nil, fmt.Errorf("model %q is not built in; use %q or an external trainer", modelName, DefaultModelName)
	}
	return config.NewTrainer(pairs)
}

// NewTrainer is like the function NewTrainer, for a configuration whose plan may differ from the built-in one.
func (c *Config) NewTrainer(pairs *dataset.Pairs) (training.Trainer, error) {
	if pairs.GetCount() < minPairCount {
		return nil, fmt.Errorf("the data set has %d pairs, and training needs at least %d", pairs.GetCount(), minPairCount)
	}
	if pairs.Size != c.ImageSize {
		return nil, fmt.Errorf("the pairs have size %d, and model %s needs size %d", pairs.Size, c.Name, c.ImageSize)
	}
	return &trainer{config: c, corpus: newCorpus(pairs, c.CorpusBatchCount), idleWorkspaces: make(chan *workspace, maxIdleWorkspaceCount)}, nil
}

func (t *trainer) checkModelName(modelName string) error {
	if modelName != t.config.Name {
		return fmt.Errorf("the task is for model %q, and the trainer for model %q", modelName, t.config.Name)
	}
	return nil
}

// Pretrain returns a generator of the studio's own style.
func (t *trainer) Pretrain(ctx context.Context, seed uint64) ([]byte, error) {
	w := t.acquireWorkspace(seed, seed)
	defer t.releaseWorkspace(w)
	w.trunk.initializeWeights(t.config.HasRandomTrunk)
	own, err := w.fitOwnStyle(ctx)
	if err != nil {
		return nil, err
	}
	return encodeGenerator(generatorHeader{Model: t.config.Name, Members: []member{{Weight: 1}}, CorpusChecksum: t.corpus.checksum}, own)
}

// loadBase decodes the result of Pretrain.
func (t *trainer) loadBase(base []byte) (*Generator, error) {
	generator, err := LoadGenerator(base)
	if err == nil {
		err = t.checkModelName(generator.header.Model)
	}
	if err != nil {
		return nil, fmt.Errorf("base: %w", err)
	}
	return generator, nil
}

// fitOwnStyle fits a new style to the studio's pairs: to their statistics, and its base also to their pixels.
func (w *workspace) fitOwnStyle(ctx context.Context) (*style, error) {
	optimizer := newStyleOptimizer(newStyle(w.config.ImageSize))
	return optimizer.style, runSteps(ctx, 0, w.config.PretrainStepCount, func(step int) { w.runOwnStyleStep(optimizer, step) })
}

func (w *workspace) runOwnStyleStep(optimizer *styleOptimizer, step int) {
	w.loadNextBatch()
	w.computeRealHead()
	w.drawFakeBatch(optimizer.style)
	w.computeSketchGradient(w.realHead)
	scale := 2 * pixelWeight / float32(nn.BatchSize*w.config.ImageSize*w.config.ImageSize)
	w.scratch.SetWeightedSum(w.renderer.output, scale, w.batch.sketch, -scale)
	w.renderer.runBackward(optimizer.style, &w.scratch)
	optimizer.runScheduledStep(step, w.config.PretrainStepCount)
}
