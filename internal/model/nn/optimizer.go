package nn

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// minSquaredGradient is added to Adam's squared gradients, so that it never divides by zero or a subnormal number.
const minSquaredGradient = 1e-18

// Optimizer updates parameters from their gradients, each with Adam or Muon.
type Optimizer struct {
	// StepCount is the number of steps so far. With Moments, it is the state that resumes a training exactly.
	StepCount int
	// Moments holds the running means of the gradients, and for Adam those of their squares.
	Moments Parameters
	// FLOPCount is the number of floating-point operations in Muon's matrix products so far.
	FLOPCount int64

	momentum, squareMomentum float32
	entries                  []optimizerEntry
}

type optimizerEntry struct {
	parameter      *Parameter
	rate           float32
	means, squares []float32
	orthogonalizer *orthogonalizer // Nil for Adam.
}

// NewOptimizer returns an optimizer without parameters. The arguments are Adam's β₁, which Muon also uses, and β₂.
func NewOptimizer(momentum, squareMomentum float32) *Optimizer {
	return &Optimizer{momentum: momentum, squareMomentum: squareMomentum}
}

func (o *Optimizer) addMoment(parameter *Parameter) []float32 {
	values := NewFloats(len(parameter.Values))
	o.Moments = append(o.Moments, &Parameter{Name: parameter.Name, Tensor: Tensor{Shape: parameter.Shape, Values: values}})
	return values
}

// AddAdam has Adam update parameters. Only the second moment is corrected for its bias, so the first steps are shorter.
func (o *Optimizer) AddAdam(rate float32, parameters ...*Parameter) {
	for _, p := range parameters {
		o.entries = append(o.entries, optimizerEntry{parameter: p, rate: rate, means: o.addMoment(p), squares: o.addMoment(p)})
	}
}

// AddMuon has Muon update convolution kernels: a step is rate times the orthogonalized Nesterov momentum, whose RMS is near 1.
func (o *Optimizer) AddMuon(rate float32, parameters ...*Parameter) {
	for _, p := range parameters {
		entry := optimizerEntry{parameter: p, rate: rate, means: o.addMoment(p)}
		entry.orthogonalizer = getOrthogonalizer(p.CountPixels(), p.ChannelCount)
		o.entries = append(o.entries, entry)
	}
}

// ApplyStep updates the trainable parameters, with every rate multiplied by rateFactor, and clears their gradients.
func (o *Optimizer) ApplyStep(rateFactor float32) {
	scratch := scratchArenas.Get().(*arena)
	defer scratchArenas.Put(scratch)
	correction := o.startStep()
	for index := range o.entries {
		o.updateEntry(scratch, &o.entries[index], rateFactor, correction)
	}
}

// ApplyStepInParallel is ApplyStep, with one index of runParallel for each parameter.
func (o *Optimizer) ApplyStepInParallel(rateFactor float32, runParallel func(count int, process func(index int))) {
	correction := o.startStep()
	runParallel(len(o.entries), func(index int) {
		scratch := scratchArenas.Get().(*arena)
		defer scratchArenas.Put(scratch)
		o.updateEntry(scratch, &o.entries[index], rateFactor, correction)
	})
}

// startStep returns Adam's bias correction.
func (o *Optimizer) startStep() float32 {
	o.StepCount++
	for _, entry := range o.entries {
		if entry.parameter.needsGradients && entry.orthogonalizer != nil {
			o.FLOPCount += entry.orthogonalizer.countFLOPs()
		}
	}
	return float32(math.Sqrt(1 - math.Pow(float64(o.squareMomentum), float64(o.StepCount))))
}

func (o *Optimizer) updateEntry(scratch *arena, entry *optimizerEntry, rateFactor, correction float32) {
	if !entry.parameter.needsGradients {
		return
	}
	values, gradients, rate := entry.parameter.Values, entry.parameter.takeGradients(), rateFactor*entry.rate
	if scratch.restorePosition(arenaPosition{}); gradients == nil {
		gradients = scratch.allocateZeros(len(values))
	}
	if entry.orthogonalizer == nil {
		constants := kernel.Constants{1 - o.momentum, 1 - o.squareMomentum, rate * correction, minSquaredGradient}
		kernel.ApplyFlat(kernel.Adam, constants, values, entry.means, entry.squares, gradients)
	} else {
		kernel.ApplyFlat(kernel.Nesterov, kernel.Constants{o.momentum, 1 - o.momentum}, entry.means, gradients)
		entry.orthogonalizer.addOrthogonalized(scratch, values, gradients, -rate)
	}
}
