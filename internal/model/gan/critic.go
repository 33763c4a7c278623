package gan

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// pretrainCritic trains the critic's head on the initial trunk, against several generators that are each trained as a
// requester's will be. A frozen critic guides only a generator whose faults it has seen, and that work is the same in every mix.
func (p *pretraining) pretrainCritic(ctx context.Context) error {
	// A live critic has more effect than a frozen one. At half the weight, these generators keep a requester's faults.
	const criticRate, criticWeightFactor = 0.03, 0.5
	p.critic, p.generator = p.newInitialDiscriminator().Critic, p.newGenerator()
	network.InitializeKernels(p.critic.ListHead(), p.random)
	if p.HasNoFakes {
		return nil
	}
	runCount, stepCount := p.CriticRunCount, p.GeneratorStepCount/p.getWorkDivisor()
	if p.start != nil {
		copyParameters(p.critic.ListHead(), p.start.critic.ListHead())
		runCount = 1
	}
	critic := newCriticTrainer(p.critic, p.critic.ListHead(), criticRate)
	var generator *generatorTrainer
	var history replayBuffer
	return p.runSteps(ctx, 0, runCount*stepCount, func(step int) {
		if step%stepCount == 0 {
			fraction := float64(step/stepCount+1) / float64(runCount+1)
			p.reportProgress(&apiv1.PretrainProgress{CompletedFraction: teacherShare + (1-teacherShare)*fraction})
			p.generator.Initialize(p.random)
			generator = newGeneratorTrainer(p.generator, generatorRate, liveCriticTuning)
		}
		reals := p.samples.sampleBatch(p.tape, p.GeneratorBatchSize, p.CropSize, p.random)
		targets := p.filters.EmbedSketches(p.tape, reals.sketches)
		goal := objective{
			photos: reals.photos, targets: targets, variance: generator.meanDistance, critic: p.critic, criticWeightFactor: criticWeightFactor,
		}
		fakes, _ := p.runGeneratorStep(generator, goal, computeRateFactor(step%stepCount, stepCount))
		selected := history.selectComparison(p.workspace, comparison{reals, fakes})
		p.runCriticStep(critic, selected.reals, selected.fakes, computeRateFactor(step, runCount*stepCount))
	})
}

// comparison holds real and fake sketches of the same photos.
type comparison struct {
	reals batch
	fakes *nn.Tensor
}

// replayBuffer is a uniform sample of the comparisons so far.
type replayBuffer struct {
	stored     []comparison
	offerCount int
}

// selectComparison may store a copy of current, and returns the comparison for the critic's next step. Half are earlier ones,
// so that the critic remembers old faults. Half have fakes that are moved toward the reals, so that its gradient leads there.
func (b *replayBuffer) selectComparison(w *workspace, current comparison) comparison {
	const capacity = 160
	b.offerCount++
	if index := w.random.IntN(b.offerCount); index < capacity {
		if len(b.stored) < capacity {
			index, b.stored = len(b.stored), append(b.stored, comparison{})
		}
		reals := batch{current.reals.photos.Clone(), current.reals.sketches.Clone()}
		b.stored[index] = comparison{reals, current.fakes.Clone()}
	}
	if w.random.IntN(2) == 0 {
		return b.selectStored(w)
	}
	return w.moveTowardReals(current)
}

// selectStored is selectComparison without a current comparison. The buffer is not empty.
func (b *replayBuffer) selectStored(w *workspace) comparison {
	return w.moveTowardReals(b.stored[w.random.IntN(len(b.stored))])
}

// moveTowardReals changes the fakes of half of the comparisons.
func (w *workspace) moveTowardReals(current comparison) comparison {
	const maxRealShare = 0.6
	if w.random.IntN(2) == 0 {
		realShare := maxRealShare * w.random.Float32()
		current.fakes = w.tape.Combine(current.fakes, 1-realShare, current.reals.sketches, realShare)
	}
	return current
}
