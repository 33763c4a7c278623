package gan

import (
	"context"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// workspace is what one thread of a task trains with.
type workspace struct {
	*Config
	tape    *nn.Tape
	random  *rand.Rand
	filters *network.SketchFilters
}

// newWorkspace leaves tape nil.
func (c *Config) newWorkspace(seed, stream uint64) *workspace {
	return &workspace{Config: c, random: rand.New(rand.NewPCG(seed, stream)), filters: network.NewSketchFilters(c.ToneWindow)}
}

func (c *Config) acquireWorkspace(seed, stream uint64) *workspace {
	w := c.newWorkspace(seed, stream)
	w.acquireTape()
	return w
}

func (w *workspace) acquireTape() {
	w.tape = nn.AcquireTape()
	w.tape.AllowsApproximation = true
}

func (w *workspace) releaseTape() {
	nn.ReleaseTape(w.tape)
	w.tape = nil
}

// withTape returns a stage that holds a tape only while it runs, so that the other stages can draw with its memory.
func (w *workspace) withTape(runStage training.Stage) training.Stage {
	return func(ctx context.Context) error {
		w.acquireTape()
		defer w.releaseTape()
		return runStage(ctx)
	}
}

// runSteps calls runStep with a reset tape for each step from first to end - 1.
func (w *workspace) runSteps(ctx context.Context, first, end int, runStep func(step int)) error {
	for step := first; step < end; step++ {
		if err := training.Yield(ctx); err != nil {
			return err
		}
		w.tape.Reset()
		runStep(step)
	}
	return nil
}

// optimizer updates kernels with Muon, and all other weights with Adam.
type optimizer struct{ muon, adam *nn.Optimizer }

func newOptimizer(momentum float32) optimizer {
	const squareMomentum = 0.99
	return optimizer{muon: nn.NewOptimizer(momentum, squareMomentum), adam: nn.NewOptimizer(momentum, squareMomentum)}
}

func (o optimizer) addParameters(parameters nn.Parameters, kernelRate, otherRate float32) {
	for _, parameter := range parameters {
		if network.IsKernel(parameter) && parameter.ChannelCount > 1 {
			o.muon.AddMuon(kernelRate, parameter)
		} else {
			o.adam.AddAdam(otherRate, parameter)
		}
	}
}

func (o optimizer) applyStep(rateFactor float32) {
	o.muon.ApplyStep(rateFactor)
	o.adam.ApplyStep(rateFactor)
}

// applyStepInTeam is applyStep with the same result.
func (o optimizer) applyStepInTeam(team *training.Team, rateFactor float32) {
	o.muon.ApplyStepInParallel(rateFactor, team.Run)
	o.adam.ApplyStep(rateFactor)
}

// computeRateFactor rises to 1 in 5 steps, and falls to 0 over the last five sixths of stepCount steps.
func computeRateFactor(step, stepCount int) float32 {
	return min(1, float32(step+1)/5, 1.2*(1-float32(step)/float32(stepCount)))
}
