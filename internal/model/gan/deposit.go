package gan

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"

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
	d := network.NewEmptyDeposit(c.Discriminator, c.PlaneSize)
	return d, errors.Join(loadParameters(d.ListTrunk(), exported.Trunk), loadParameters(d.ListHead(), exported.Head))
}

// trainDeposit is the last stage of the one-time training of a model with deposits. It reads only the teacher and its samples.
func (p *pretraining) trainDeposit(ctx context.Context) error {
	p.deposit = p.initializeDeposit()
	m, plan := p.newDepositState(p.deposit, p.samples), schedule{p.DepositStepCount, p.countLiveSteps()}
	if err := m.trainDistanceBranch(ctx, plan); err != nil {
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
	m.live = newDecoderTrainer(p.generator, p.planFullTraining(0), generatorRateFactor)
	_, err := m.trainSteps(ctx, plan.length-plan.liveStepCount, plan.length, plan)
	if err == nil {
		p.generator, err = p.trainPartnerGenerator(ctx, p.fitHead(p.deposit, p.simulateAverage(), p.samples, nil), p.samples)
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

// trainSpectrum has the teacher draw up to half of the samples again, and trains the spectral branch on crops of each pair of sketches
// of one photo.
func (p *pretraining) trainSpectrum(ctx context.Context) error {
	// A periodic pattern has one phase per sketch. With 2 sketches per photo, the two directions of checks differed by up to a factor of 2.
	const maxPixelCount, periodicSketchCount = 32 * 256 * 256, 4
	original, meter := *p.samples, network.NewSpectrumMeter(p.PlaneSize)
	original.sketches = original.sketches[:min(p.samples.getCount()/2*p.samples.size*p.samples.size, maxPixelCount)]
	sets := []*sampleSet{&original}
	for len(sets) < 2 || len(sets) < periodicSketchCount && p.isColor() && p.deposit.Spectrum.IsPeriodic() {
		redrawn, err := p.redrawSamples(ctx, original)
		if err != nil {
			return err
		}
		for _, earlier := range sets {
			if err := p.measureDifferences(ctx, meter, earlier, redrawn); err != nil {
				return err
			}
		}
		sets = append(sets, redrawn)
		p.deposit.Spectrum.Train(meter)
	}
	return nil
}

// redrawSamples returns samples with other sketches by the teacher.
func (p *pretraining) redrawSamples(ctx context.Context, samples sampleSet) (*sampleSet, error) {
	samples.sketches = make([]uint8, len(samples.sketches))
	firstSeed := p.random.Uint64()
	return &samples, training.RunParallel(ctx, samples.getCount(), func(ctx context.Context, index int) error {
		copy(samples.getSketch(index), p.teacher.Draw(samples.getPhoto(index), firstSeed+uint64(index)))
		return training.Yield(ctx)
	})
}

// measureDifferences adds the same crops of first and second to meter.
func (p *pretraining) measureDifferences(ctx context.Context, meter *network.SpectrumMeter, first, second *sampleSet) error {
	const batchesPerSample = 4
	return p.runSteps(ctx, 0, batchesPerSample*first.getCount(), func(int) {
		seed := p.random.Uint64()
		cropSketches := func(samples *sampleSet) *nn.Tensor {
			return samples.sampleBatch(p.tape, p.DiscriminatorBatchSize, p.CropSize, rand.New(rand.NewPCG(seed, 0))).sketches
		}
		meter.AddSketches(cropSketches(first), cropSketches(second), 1)
	})
}

// trainDepositCritic is pretrainCritic for a deposit. It leaves the last generator in p.generator. The critic learns from one step's
// sketches while the generator takes the next step against a copy of it, so two threads can share the work.
func (p *pretraining) trainDepositCritic(ctx context.Context) error {
	const criticRate, criticWeightFactor = 0.02, 0.5
	critic := newCriticTrainer(p.deposit.Critic, p.deposit.Critic.ListParameters(), criticRate)
	criticWorkspace, storage := p.acquireWorkspace(p.random.Uint64(), 0), nn.AcquireTape()
	defer criticWorkspace.releaseTape()
	defer nn.ReleaseTape(storage)
	criticCopy, plan := network.NewCritic(p.Discriminator.ChannelCount), p.planFullTraining(criticWeightFactor)
	criticCopy.ListParameters().SetTrainable(false)
	plan.hasLiveCritic = true
	var history replayBuffer
	trainCritic := func(latest comparison, step int) {
		rateFactor := computeRateFactor(step, p.CriticRunCount*plan.stepCount)
		criticWorkspace.tape.Reset()
		selected := history.selectComparison(criticWorkspace, latest)
		criticWorkspace.runCriticStep(critic, selected.reals, selected.fakes, rateFactor)
		if p.isColor() { // A second step on earlier sketches is worth a second generator, at a third of its cost.
			criticWorkspace.tape.Reset()
			selected = history.selectStored(criticWorkspace)
			criticWorkspace.runCriticStep(critic, selected.reals, selected.fakes, rateFactor)
		}
	}
	if !p.isColor() { // Its steps are too short to share.
		ctx = training.WithThreadCount(ctx, 1)
	}
	team := training.StartTeam(ctx, 2)
	var err error
	for run := 0; run < p.CriticRunCount && err == nil; run++ {
		fraction := float64(p.CriticRunCount+run) / float64(2*p.CriticRunCount)
		p.reportProgress(&apiv1.PretrainProgress{CompletedFraction: teacherShare + (1-teacherShare)*fraction})
		decoder := p.startDecoderTraining(p.deposit, p.samples, plan, storage)
		p.generator, decoder.goal.critic = decoder.generator, criticCopy
		var latest comparison
		err = p.runSteps(ctx, 0, plan.stepCount+1, func(step int) {
			copyParameters(criticCopy.ListParameters(), p.deposit.Critic.ListParameters())
			previous := latest
			team.Run(2, func(index int) {
				if index == 0 && step < plan.stepCount {
					latest = decoder.runStep(step)
					latest.fakes = latest.fakes.Clone()
				} else if index == 1 && step > 0 {
					trainCritic(previous, run*plan.stepCount+step-1)
				}
			})
		})
	}
	return cmp.Or(err, team.Stop())
}
