package gan

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// newDeposit returns the public initial trunk with a head of zeros.
func (c *Config) newDeposit() *network.Deposit {
	return network.NewDeposit(c.Discriminator, c.PlaneSize)
}

func exportDeposit(d *network.Deposit) training.Deposit {
	return training.Deposit{Trunk: d.ListTrunk().AppendValues(nil), Head: d.ListHead().AppendValues(nil)}
}

func (c *Config) loadDeposit(exported training.Deposit) (*network.Deposit, error) {
	d := c.newDeposit()
	return d, errors.Join(loadParameters(d.ListTrunk(), exported.Trunk), loadParameters(d.ListHead(), exported.Head))
}

// trainDeposit is the last stage of the one-time training of a model with deposits. It reads only the teacher and its samples.
func (p *pretraining) trainDeposit(ctx context.Context) error {
	p.deposit = p.newDeposit()
	p.deposit.InitializeHead(p.random)
	m, plan := p.newDepositState(p.deposit, p.samples), schedule{p.DepositStepCount, p.countLiveSteps()}
	if _, err := m.trainSteps(ctx, 0, plan.length-plan.liveStepCount, plan); err != nil {
		return err
	}
	if err := p.trainSpectrum(ctx); err != nil {
		return err
	}
	if err := p.trainDepositCritic(ctx); err != nil {
		return err
	}
	const criticRate, generatorRateFactor = 0.003, 0.25 // Both are already trained.
	m.critic = newCriticTrainer(p.deposit.Critic, p.deposit.Critic.ListParameters(), criticRate)
	m.live = newDecoderTrainer(p.generator, frozenCriticTuning, generatorRateFactor)
	_, err := m.trainSteps(ctx, plan.length-plan.liveStepCount, plan.length, plan)
	if err == nil {
		p.generator, err = p.trainPartnerGenerator(ctx, p.fitHead(p.deposit, p.simulateAverage(), p.samples), p.samples)
	}
	return err
}

// simulateAverage returns the trunk of a cohort of the largest size, in which noise stands for the other members' deltas.
func (p *pretraining) simulateAverage() *network.Deposit {
	const memberCount = apiv1.MaxCohortSize
	averaged := p.newDeposit()
	for index, kernel := range averaged.ListTrunk() {
		delta, others := nn.NewFloats(len(kernel.Values)), nn.NewFloats(len(kernel.Values))
		nn.CombineValues(delta, p.deposit.ListTrunk()[index].Values, 1, kernel.Values, -1)
		nn.FillNormal(others, computeRMS(delta)*float32(math.Sqrt(memberCount-1)), p.random)
		nn.AddScaledValues(delta, others, 1)
		nn.AddScaledValues(kernel.Values, delta, 1.0/memberCount)
	}
	return averaged
}

// newDepositState returns the state that trains the distance branch of d.
func (w *workspace) newDepositState(d *network.Deposit, samples *sampleSet) *memberState {
	// Higher rates gain nothing after the averaging, and from 0.08 the result collapses.
	const momentum, spatialRate, headKernelRate, gainRate = 0.9, 0.015, 0.01, 0.05
	selected := *samples
	if w.hasLayout() {
		selected.selector = new(cropSelector)
	}
	m := &memberState{workspace: w, samples: &selected, discriminator: d.Discriminator, optimizer: newOptimizer(momentum)}
	m.optimizer.addParameters(d.ListTrunk(), spatialRate, 0)
	m.optimizer.addParameters(slices.Concat(d.ListPointwiseKernels(), d.ListPhotoHead()), headKernelRate, gainRate)
	return m
}

// trainSpectrum has the teacher draw half of the samples again, and trains the spectral branch on crops of both sketches.
func (p *pretraining) trainSpectrum(ctx context.Context) error {
	const batchesPerSample = 4
	redrawn := *p.samples
	redrawn.sketches = make([]uint8, p.samples.getCount()/2*p.samples.size*p.samples.size)
	err := p.runSteps(ctx, 0, redrawn.getCount(), func(index int) {
		copy(redrawn.getSketch(index), p.teacher.Draw(redrawn.getPhoto(index), p.random.Uint64()))
	})
	if err != nil {
		return err
	}
	original, meter := redrawn, network.NewSpectrumMeter(p.PlaneSize)
	original.sketches = p.samples.sketches[:len(redrawn.sketches)]
	err = p.runSteps(ctx, 0, batchesPerSample*redrawn.getCount(), func(int) {
		seed := p.random.Uint64()
		cropSketches := func(samples *sampleSet) *nn.Tensor {
			return samples.sampleBatch(p.tape, p.DiscriminatorBatchSize, p.CropSize, rand.New(rand.NewPCG(seed, 0))).sketches
		}
		meter.AddSketches(cropSketches(&original), cropSketches(&redrawn), 1)
	})
	p.deposit.Spectrum.Train(meter)
	return err
}

// trainDepositCritic is pretrainCritic for a deposit. It leaves the last generator in p.generator.
func (p *pretraining) trainDepositCritic(ctx context.Context) error {
	const criticRate, criticWeightFactor = 0.02, 0.5
	critic := newCriticTrainer(p.deposit.Critic, p.deposit.Critic.ListParameters(), criticRate)
	var history replayBuffer
	for run := range p.CriticRunCount {
		fraction := float64(p.CriticRunCount+run) / float64(2*p.CriticRunCount)
		p.reportProgress(&apiv1.PretrainProgress{CompletedFraction: teacherShare + (1-teacherShare)*fraction})
		var err error
		p.generator, err = p.trainDecoder(ctx, p.deposit, p.samples, p.planFullTraining(criticWeightFactor), func(step int, current comparison) {
			selected := history.selectComparison(p.workspace, current)
			rateFactor := computeRateFactor(run*p.GeneratorStepCount+step, p.CriticRunCount*p.GeneratorStepCount)
			p.runCriticStep(critic, selected.reals, selected.fakes, rateFactor)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
