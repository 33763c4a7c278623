package retired

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/retired/nn"
	"github.com/sketchmix/sketchmix/internal/training"
)

// workspace holds the memory of one training call.
type workspace struct {
	*trainer
	random    *rand.Rand
	renderer  *renderer
	trunk     *trunk
	projector *projector
	// reducedRegions are the current batch's, at one pixel per frame unit. Only a larger model uses fullRegions.
	reducedRegions, fullRegions pooledRegions
	// real and fake are the passes over the studio's sketches and over the renderer's.
	real, fake *trunkPass
	realHead   []float32
	scratch    nn.Plane

	batch      *batch
	batchIndex int
}

func newWorkspace(t *trainer) *workspace {
	size := t.config.ImageSize
	w := &workspace{
		trainer: t, renderer: newRenderer(size), trunk: newTrunk(t.config),
		realHead: make([]float32, t.config.getHeadLength()), scratch: nn.NewPlane(size),
	}
	regionsBySize := map[int]*pooledRegions{size: &w.fullRegions}
	regionsBySize[frameUnits] = &w.reducedRegions
	w.real, w.fake = w.trunk.newPass(size, regionsBySize), w.trunk.newPass(size, regionsBySize)
	return w
}

// acquireWorkspace returns a workspace whose trunk is undefined.
func (t *trainer) acquireWorkspace(seed, mixSeed uint64) (w *workspace) {
	select {
	case w = <-t.idleWorkspaces:
	default:
		w = newWorkspace(t)
	}
	w.random, w.projector = rand.New(rand.NewPCG(seed, 1)), newProjector(len(w.trunk.layers), mixSeed)
	w.batchIndex = w.random.IntN(len(t.corpus.training))
	return w
}

func (t *trainer) releaseWorkspace(w *workspace) {
	select {
	case t.idleWorkspaces <- w:
	default:
	}
}

// loadTrunk sets the trunk's weights, which are in manifest order.
func (w *workspace) loadTrunk(modelName string, weights []float32) error {
	if err := w.checkModelName(modelName); err != nil {
		return err
	}
	if err := scatterValues(listValues(w.trunk.listTensors()), weights); err != nil {
		return fmt.Errorf("shared weights of model %s: %w", modelName, err)
	}
	return nil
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

// loadNextBatch visits the training batches in turn, so that a task sees as many distinct sketches as it can.
func (w *workspace) loadNextBatch() {
	w.batchIndex = (w.batchIndex + 1) % len(w.corpus.training)
	w.loadBatch(w.corpus.training[w.batchIndex](), w.random)
}

// loadBatch computes the regions of b, and draws the renderer's noise from random.
func (w *workspace) loadBatch(b *batch, random *rand.Rand) {
	var seeds [nn.BatchSize]uint64
	for image := range seeds {
		seeds[image] = random.Uint64()
	}
	w.renderer.setBatch(b.geometry, &seeds)
	w.setPooledRegions(b)
}

// loadBatchForTrunk is loadBatch for a step that draws nothing.
func (w *workspace) loadBatchForTrunk(b *batch) {
	if w.config.ImageSize > frameUnits {
		w.renderer.regions.setGeometry(b.geometry)
	}
	w.setPooledRegions(b)
}

func (w *workspace) setPooledRegions(b *batch) {
	w.batch, w.reducedRegions = b, b.pooled
	if w.config.ImageSize > frameUnits {
		w.fullRegions.setMasks(w.renderer.regions.masks[:coarseRegionCount])
	}
}

// computeRealHead sets realHead from the sketches of the current batch.
func (w *workspace) computeRealHead() {
	w.real.clearStatistics()
	w.real.addBatch(w.batch.sketch)
	w.projector.computeHead(w.realHead, w.real)
}

// drawFakeBatch draws the current batch in a style, and sets the statistics of fake to those of the result.
func (w *workspace) drawFakeBatch(s *style) {
	w.renderer.runForward(s)
	w.fake.clearStatistics()
	w.fake.addBatch(w.renderer.output)
}

// computeSketchGradient returns the energy of the last drawFakeBatch under head, and sets renderer.outputGradient.
func (w *workspace) computeSketchGradient(head []float32) float32 {
	energy, _ := w.projector.computeEnergy(w.fake, head)
	w.fake.runBackwardToSketch(w.renderer.outputGradient)
	return energy
}
