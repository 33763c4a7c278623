package gan

import (
	"context"
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// encodedBatch is a batch with the encoder's features and the embeddings of one discriminator.
type encodedBatch struct {
	batch
	encoded, targets *nn.Tensor
}

// encodeBatch samples a batch, and returns it in tensors of storage.
func (w *workspace) encodeBatch(storage *nn.Tape, d *network.Deposit, samples *sampleSet) encodedBatch {
	storeTensor := func(tensor *nn.Tensor) *nn.Tensor {
		stored := storage.NewInput(tensor.Shape)
		copy(stored.Values, tensor.Values)
		return stored
	}
	w.tape.ResetForInference()
	defer w.tape.Reset()
	reals := samples.sampleBatch(w.tape, w.GeneratorBatchSize, w.CropSize, w.random)
	encoded := d.EncodePhotos(w.tape, reals.photos)
	return encodedBatch{
		batch:   batch{storeTensor(reals.photos), storeTensor(reals.sketches)},
		encoded: storeTensor(encoded), targets: storeTensor(d.EmbedEncoded(w.tape, encoded)),
	}
}

// newDecoderTrainer returns a trainer of the decoder and the noise planes of a generator that started from a discriminator.
func newDecoderTrainer(generator *network.Generator, tuning generatorTuning, rateFactor float32) *generatorTrainer {
	// The kernels that come from the discriminator have absorbed its gains, so their rates are relative to their RMS.
	const blockRate, gateRate, outputRate, biasRate, planeRate = 0.012, 0.02, 0.025, 0.04, 0.15
	trainer := newIdleGeneratorTrainer(generator, tuning)
	addLayer := func(layer nn.Layer, kernelRate float32) {
		trainer.optimizer.addParameters(nn.Parameters{layer.Kernel, layer.Bias}, rateFactor*kernelRate, rateFactor*biasRate)
	}
	block, gate, output := generator.GetDecoder()
	addLayer(block, blockRate*computeRMS(block.Kernel.Values))
	addLayer(gate, gateRate*computeRMS(gate.Kernel.Values))
	addLayer(output, outputRate)
	trainer.optimizer.adam.AddAdam(rateFactor*planeRate, generator.Planes)
	return trainer
}

func computeRMS(values []float32) float32 {
	return float32(math.Sqrt(sumSquares(values) / float64(len(values))))
}

// decoderPlan holds the settings of trainDecoder.
type decoderPlan struct {
	generatorTuning
	// The stepCount steps are passCount passes over the same batches.
	stepCount, passCount                 int
	criticWeightFactor, blankPaperWeight float32
	// startsFromTone selects network.Generator.CopyTone.
	startsFromTone bool
}

// planFullTraining returns the plan of a gray model's requester, and of the generators against which every critic is trained.
func (c *Config) planFullTraining(criticWeightFactor float32) decoderPlan {
	return decoderPlan{
		generatorTuning: frozenCriticTuning, stepCount: c.GeneratorStepCount, passCount: targetPassCount,
		criticWeightFactor: criticWeightFactor, blankPaperWeight: 0.4,
	}
}

// planShortTraining returns the plan of a color model's requester. Its style distance is 0.002 above that of the full plan, but a
// critic that is trained against its generators adds 0.003. journal/requester-roofline.md has the measurements.
func (c *Config) planShortTraining(criticWeightFactor float32) decoderPlan {
	return decoderPlan{
		generatorTuning: generatorTuning{momentum: 0.6, exactWeight: 0.8}, stepCount: c.GeneratorStepCount / 2, passCount: 2,
		criticWeightFactor: criticWeightFactor, blankPaperWeight: 1, startsFromTone: true,
	}
}

// trainDecoder returns a generator that is trained against d on the photos of samples. The generator keeps the encoder of d, so
// one pass per batch serves both networks in all steps. afterStep may be nil.
func (w *workspace) trainDecoder(
	ctx context.Context, d *network.Deposit, samples *sampleSet, plan decoderPlan, afterStep func(int, comparison),
) (*network.Generator, error) {
	generator := w.newGenerator()
	generator.StartFrom(d.Discriminator, w.random)
	if plan.startsFromTone {
		generator.CopyTone(d.Discriminator)
	}
	hatches, variances := d.Spectrum.SamplePlanes(generator.Planes, w.random), d.Spectrum.ComputeVariances()
	trainer, meter := newDecoderTrainer(generator, plan.generatorTuning, 1), network.NewSpectrumMeter(w.PlaneSize)
	if len(hatches) > 0 && w.isColor() {
		plan.criticWeightFactor *= 2 // Only the critic keeps the paper between wide lines free of specks.
	}
	goal := objective{variance: d.GetVariance(), critic: d.Critic}
	if !w.HasNoFakes {
		goal.criticWeightFactor = plan.criticWeightFactor
	}
	storage := nn.AcquireTape()
	defer nn.ReleaseTape(storage)
	batches := make([]encodedBatch, max(1, plan.stepCount/plan.passCount))
	return generator, w.runSteps(ctx, 0, plan.stepCount, func(step int) {
		if step < len(batches) {
			batches[step] = w.encodeBatch(storage, d, samples)
		}
		current := batches[step%len(batches)]
		sketches, others := generator.GenerateTwice(w.tape, current.encoded, len(hatches), w.random)
		w.addBlankPaperLoss(w.tape.Clamp(sketches, -blankMargin, 1), current.targets, plan.blankPaperWeight)
		sketches, others = w.tape.Clamp(sketches, 0, 1), w.tape.Clamp(others, 0, 1)
		meter.AddLoss(w.tape, sketches, others, variances)
		goal.photos, goal.targets = current.photos, current.targets
		fakes, _ := w.updateGenerator(trainer, sketches, others, goal, computeRateFactor(step, plan.stepCount))
		for _, hatch := range hatches {
			hatch.StraightenLines()
		}
		if afterStep != nil {
			afterStep(step, comparison{current.batch, fakes})
		}
	})
}

// blankMargin is how far below 0 the ink of blank paper is trained to be. At 0, the peaks of a hatch show on the backdrop.
const blankMargin = 0.04

// addBlankPaperLoss adds the ink at the positions where targets has none. A squared distance alone leaves a faint gray there.
func (w *workspace) addBlankPaperLoss(sketches, targets *nn.Tensor, weight float32) {
	const maxTone = 0.04 // The tone of 2% ink
	gradients, gradient := w.tape.GetGradients(sketches), weight/float32(len(sketches.Values))
	for row := range targets.BatchSize * targets.Height {
		tones := targets.Values[row*targets.Width*network.EmbeddingSize:]
		upper, lower := gradients[2*row*sketches.Width:], gradients[(2*row+1)*sketches.Width:]
		for x := range targets.Width {
			if tones[x*network.EmbeddingSize] < maxTone {
				upper[2*x], upper[2*x+1] = upper[2*x]+gradient, upper[2*x+1]+gradient
				lower[2*x], lower[2*x+1] = lower[2*x]+gradient, lower[2*x+1]+gradient
			}
		}
	}
}
