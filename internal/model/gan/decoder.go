package gan

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// encodedBatch holds the encoder's features and the embeddings of one discriminator for a batch.
type encodedBatch struct {
	// batch is set if the critic is trained, and criticFeatures if it is frozen.
	batch
	encoded, targets, criticFeatures *nn.Tensor
}

// encodeBatch samples a batch, and returns it in tensors of t.storage.
func (t *decoderTraining) encodeBatch() (result encodedBatch) {
	storeTensor := func(tensor *nn.Tensor) *nn.Tensor {
		stored := t.storage.NewInput(tensor.Shape)
		copy(stored.Values, tensor.Values)
		return stored
	}
	t.tape.ResetForInference()
	defer t.tape.Reset()
	reals := t.samples.sampleBatch(t.tape, t.GeneratorBatchSize, t.CropSize, t.random)
	if t.plan.hasLiveCritic {
		result.batch = batch{storeTensor(reals.photos), storeTensor(reals.sketches)}
	} else {
		result.criticFeatures = storeTensor(t.goal.critic.EncodePhotos(t.tape, reals.photos))
	}
	encoded := t.discriminator.EncodePhotos(t.tape, reals.photos)
	result.encoded, result.targets = storeTensor(encoded), storeTensor(t.discriminator.EmbedEncoded(t.tape, encoded))
	return result
}

// decoderRates holds learning rates. The kernels that come from the discriminator have absorbed its gains, so block and gate are
// relative to their RMS.
type decoderRates struct{ block, gate, output, bias, plane float32 }

// newDecoderTrainer returns a trainer of the decoder and the noise planes of a generator that started from a discriminator.
func newDecoderTrainer(generator *network.Generator, plan decoderPlan, rateFactor float32) *generatorTrainer {
	trainer, rates := newIdleGeneratorTrainer(generator, plan.generatorTuning), plan.rates
	addLayer := func(layer nn.Layer, kernelRate float32) {
		trainer.optimizer.addParameters(nn.Parameters{layer.Kernel, layer.Bias}, rateFactor*kernelRate, rateFactor*rates.bias)
	}
	block, gate, output := generator.GetDecoder()
	addLayer(block, rates.block*computeRMS(block.Kernel.Values))
	addLayer(gate, rates.gate*computeRMS(gate.Kernel.Values))
	addLayer(output, rates.output)
	trainer.optimizer.adam.AddAdam(rateFactor*rates.plane, generator.Planes)
	return trainer
}

func computeRMS(values []float32) float32 {
	return float32(math.Sqrt(sumSquares(values) / float64(len(values))))
}

// decoderPlan holds the settings of a decoderTraining.
type decoderPlan struct {
	generatorTuning
	rates decoderRates
	// The stepCount steps are passCount passes over the same batches.
	stepCount, passCount                                 int
	criticWeightFactor, spectrumWeight, blankPaperWeight float32
	// blankMargin is how far below 0 the ink of blank paper is trained to be. At 0, the peaks of a hatch show on the backdrop.
	blankMargin float32
	// isStratified is that of the sampleSet.
	isStratified bool
	// startsFromTone selects network.Generator.CopyTone.
	startsFromTone bool
	// isNoiseless leaves the noise planes at 0, so a step needs no second sketch and no spectrum.
	isNoiseless bool
	// hasLiveCritic is set if the critic changes between the steps.
	hasLiveCritic bool
}

// planFullTraining returns the plan of a gray model's requester, and of the generators against which every critic is trained.
func (c *Config) planFullTraining(criticWeightFactor float32) decoderPlan {
	return decoderPlan{
		generatorTuning: frozenCriticTuning, rates: decoderRates{block: 0.012, gate: 0.02, output: 0.025, bias: 0.04, plane: 0.15},
		stepCount: c.GeneratorStepCount, passCount: targetPassCount,
		criticWeightFactor: criticWeightFactor, spectrumWeight: 6, blankPaperWeight: 0.4, blankMargin: 0.04,
	}
}

// planShortTraining returns the plan of a color model's requester. Its values come from one search, and depend on each other.
// journal/requester-roofline.md has the measurements.
func (c *Config) planShortTraining(spectrum *network.Spectrum) decoderPlan {
	plan := decoderPlan{
		generatorTuning: generatorTuning{momentum: 0.35, exactWeight: 0.68, compensation: 3.2},
		rates:           decoderRates{block: 0.023, gate: 0.015, output: 0.045, bias: 0.05, plane: 0.35},
		stepCount:       c.GeneratorStepCount * 3 / 5, passCount: targetPassCount,
		criticWeightFactor: 0.16, spectrumWeight: 8, blankPaperWeight: 2.6, blankMargin: 0.15,
		isStratified: true, startsFromTone: true,
	}
	const grainContrast = 0.2
	switch contrast := spectrum.ComputeContrast(); {
	case !spectrum.HasRandomStrokes():
		plan.isNoiseless, plan.stepCount, plan.passCount = true, c.GeneratorStepCount*2/5, 4
	case spectrum.IsPeriodic(): // Its planes already have the spectrum. With the full weight, a hatch is 10% further from its style.
		plan.momentum, plan.spectrumWeight = 0.5, plan.spectrumWeight/2
		if spectrum.HasDisplacedLines() { // Their plane is a hatch, whose other lines only the critic removes.
			plan.criticWeightFactor *= 3
		}
	case contrast < grainContrast: // The spectral loss grows with the square of the contrast, so a pencil's grain would fade.
		plan.spectrumWeight *= float32(grainContrast * grainContrast / (contrast * contrast))
	}
	return plan
}

// selectTrainedSpectrum returns the spectrum by which a color model's training is planned. It omits faint random strokes that are only
// the trembling edges of bold lines, for which noise gains nothing. See journal/bugs/marker-trained-as-grain.md.
func (c *Config) selectTrainedSpectrum(d fittedDeposit) *network.Spectrum {
	// Both energies are per unit of ink. Markers have 0.55 or more for the tone and 1.4 for the edges. A pencil has up to 0.3 for
	// the tone, and a dark grainy fill 0.5 for the edges.
	const maxContrast, minToneEnergy, minEdgeEnergy = 0.08, 0.45, 1
	if d.Spectrum.ComputeContrast() >= maxContrast || d.Spectrum.IsPeriodic() {
		return d.Spectrum
	}
	var inkSum, toneSum, edgeSum float32
	for embedding := range slices.Chunk(d.embeddings.Values, network.EmbeddingSize) {
		ink := max(embedding[0], 0) / toneGain
		inkSum, toneSum = inkSum+ink, toneSum+ink*ink
		for _, response := range embedding[network.ToneChannelCount:][:network.WideChannelCount] {
			edgeSum += response * response
		}
	}
	if toneSum > minToneEnergy*inkSum && edgeSum > minEdgeEnergy*inkSum {
		return network.NewSpectrum(c.PlaneSize)
	}
	return d.Spectrum
}

// decoderTraining trains a generator against a deposit. The generator keeps the deposit's encoder, so one pass per batch serves both
// networks in all steps.
type decoderTraining struct {
	*workspace
	*generatorTrainer
	plan          decoderPlan
	discriminator *network.Discriminator
	samples       sampleSet
	goal          objective
	hatches       []network.Hatch
	// periodicCount is the number of leading noise planes that hold a hatch or a lattice, or are flat beside one.
	periodicCount int
	// variances are those of the deposit's spectrum, and meter measures the generator's.
	variances []float32
	meter     *network.SpectrumMeter
	// storage holds the tensors of batches.
	storage *nn.Tape
	batches []encodedBatch
}

// startDecoderTraining resets storage, which the training uses until its last step.
func (w *workspace) startDecoderTraining(d *network.Deposit, samples *sampleSet, plan decoderPlan, storage *nn.Tape) *decoderTraining {
	generator := w.newGenerator()
	generator.StartFrom(d.Discriminator, w.random)
	storage.ResetForInference()
	t := &decoderTraining{
		workspace: w, plan: plan, discriminator: d.Discriminator, samples: *samples, storage: storage,
		goal: objective{variance: d.GetVariance(), critic: d.Critic}, batches: make([]encodedBatch, max(1, plan.stepCount/plan.passCount)),
	}
	if plan.isNoiseless {
		generator.FixPlanes(nil)
	} else if lattice, isFound := w.findLattice(d, samples); isFound {
		generator.FixPlanes(lattice.Values) // Training would make round dots lopsided.
		t.periodicCount = 1
	} else {
		t.hatches = d.Spectrum.SamplePlanes(generator.Planes, w.random)
		t.periodicCount = len(t.hatches)
	}
	if !plan.isNoiseless {
		t.variances, t.meter = d.Spectrum.ComputeVariances(), network.NewSpectrumMeter(w.PlaneSize)
	}
	t.generatorTrainer = newDecoderTrainer(generator, plan, 1)
	if plan.startsFromTone {
		generator.CopyTone(d.Discriminator, t.periodicCount)
	}
	t.samples.isStratified = plan.isStratified
	if !w.HasNoFakes {
		t.goal.criticWeightFactor = plan.criticWeightFactor
	}
	if t.periodicCount > 0 && w.isColor() {
		t.goal.criticWeightFactor *= 2 // Only the critic keeps the paper between wide lines free of specks.
	}
	return t
}

// runStep takes the steps in order, each with a reset tape. The fakes of its result belong to that tape.
func (t *decoderTraining) runStep(step int) comparison {
	if step < len(t.batches) {
		t.batches[step] = t.encodeBatch()
	}
	current, tape := t.batches[step%len(t.batches)], t.tape
	encoded := tape.SliceBatch(current.encoded, 0, current.encoded.BatchSize) // A copy reads memory faster than Winograd's tiles do.
	sketches, others := t.generator.GenerateTwice(tape, encoded, t.periodicCount, t.random)
	t.addBlankPaperLoss(tape.Clamp(sketches, -t.plan.blankMargin, 1), current.targets, t.plan.blankPaperWeight)
	if sketches = tape.Clamp(sketches, 0, 1); t.plan.isNoiseless {
		others = nil
	} else {
		others = tape.Clamp(others, 0, 1)
		t.meter.AddLoss(tape, sketches, others, t.variances, t.plan.spectrumWeight)
	}
	t.goal.photos, t.goal.targets, t.goal.criticFeatures = current.photos, current.targets, current.criticFeatures
	fakes, _ := t.updateGenerator(t.generatorTrainer, sketches, others, t.goal, computeRateFactor(step, t.plan.stepCount))
	for _, hatch := range t.hatches {
		hatch.StraightenLines()
	}
	return comparison{current.batch, fakes}
}

// addBlankPaperLoss adds the ink at the positions where targets has none. A squared distance alone leaves a faint gray there.
func (w *workspace) addBlankPaperLoss(sketches, targets *nn.Tensor, weight float32) {
	const maxTone, slope = 0.04, 1e6 // The tone of 2% ink, and a slope that makes a step of it
	nn.AddScaledValues(w.tape.GetGradients(sketches), w.mapTones(targets, -slope, slope*maxTone), weight/float32(len(sketches.Values)))
}
