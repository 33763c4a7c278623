package gan

import (
	"context"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/nn"
	"github.com/sketchmix/sketchmix/internal/training"
)

// workspace is what one thread of a task trains with.
type workspace struct {
	*Config
	tape    *nn.Tape
	random  *rand.Rand
	filters *network.SketchFilters
}

func (c *Config) acquireWorkspace(seed, stream uint64) *workspace {
	w := &workspace{
		Config: c, tape: network.AcquireTape(), random: rand.New(rand.NewPCG(seed, stream)),
		filters: network.NewSketchFilters(c.ToneWindow),
	}
	w.tape.AllowsApproximation = true
	return w
}

func (w *workspace) releaseTape() {
	w.tape.AllowsApproximation = false
	network.ReleaseTape(w.tape)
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

// computeRateFactor rises to 1 in 5 steps, and falls to 0 over the last five sixths of stepCount steps.
func computeRateFactor(step, stepCount int) float32 {
	return min(1, float32(step+1)/5, 1.2*(1-float32(step)/float32(stepCount)))
}
