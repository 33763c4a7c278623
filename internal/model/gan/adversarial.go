package gan

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// generatorTuning holds the settings that depend on the length of a generator's training.
type generatorTuning struct {
	momentum float32
	// planeRateFactor is above 1 because each texel of a noise plane gets a gradient from few pixels.
	planeRateFactor float32
	// exactWeight is that of the distance without averaging. A large one breaks up a teacher's hatches.
	exactWeight float32
	// compensation is the strength of compensateTargets.
	compensation float32
}

// frozenCriticTuning reaches the same error in 30% fewer steps, but makes a teacher's random strokes worse.
var (
	liveCriticTuning   = generatorTuning{momentum: 0.85, planeRateFactor: 3, exactWeight: 0.4, compensation: 2}
	frozenCriticTuning = generatorTuning{momentum: 0.75, planeRateFactor: 8, exactWeight: 0.6, compensation: 2}
)

// generatorTrainer trains a generator toward target embeddings and against a critic.
type generatorTrainer struct {
	generatorTuning
	generator *network.Generator
	optimizer optimizer
	// channelMeans holds the running means of the sketches' embeddings, followed by those of the targets.
	channelMeans *nn.Parameter
	// meanDistance is the running mean of the distance from the targets.
	meanDistance float32
	// hasWideStripes applies averageOverStripes to the distance.
	hasWideStripes bool
	// addLoss, if not nil, adds a further loss on the sketches of a step.
	addLoss func(sketches *nn.Tensor)
	// clipper may be nil.
	clipper *outlierClipper
}

// newIdleGeneratorTrainer returns a trainer whose optimizer has no parameters yet.
func newIdleGeneratorTrainer(generator *network.Generator, tuning generatorTuning) *generatorTrainer {
	return &generatorTrainer{
		generatorTuning: tuning, generator: generator, optimizer: newOptimizer(tuning.momentum),
		channelMeans: nn.NewParameter("channel_means", nn.NewShape(1, 1, 2, network.EmbeddingSize)),
	}
}

func newGeneratorTrainer(generator *network.Generator, rate float32, tuning generatorTuning) *generatorTrainer {
	const biasRateFactor = 1.5 // Adam's steps are smaller than Muon's at one rate.
	t := newIdleGeneratorTrainer(generator, tuning)
	layers := slices.DeleteFunc(generator.ListParameters(), func(p *nn.Parameter) bool { return p == generator.Planes })
	t.optimizer.addParameters(layers, rate, biasRateFactor*rate)
	t.optimizer.adam.AddAdam(tuning.planeRateFactor*rate, generator.Planes)
	return t
}

// objective is what a generator's step minimizes on one batch.
type objective struct {
	photos, targets *nn.Tensor
	// variance is the distance of a real sketch from the targets. It is large in a style with random strokes, which an exact
	// match with the targets would make regular. The distance is then averaged more widely, and the critic counts more.
	variance float32
	// The critic's weight is variance times criticWeightFactor, which may be 0.
	critic             *network.Critic
	criticWeightFactor float32
	// criticFeatures, if not nil, replaces photos with their encoding by a frozen critic.
	criticFeatures *nn.Tensor
}

// runGeneratorStep updates t's generator once, and returns its sketches and their embeddings from before the update.
func (w *workspace) runGeneratorStep(t *generatorTrainer, o objective, rateFactor float32) (sketches, embeddings *nn.Tensor) {
	return w.updateGenerator(t, t.generator.Generate(w.tape, o.photos, w.random), nil, o, rateFactor)
}

// updateGenerator is runGeneratorStep after the generator has drawn sketches. If others, the same sketches with other noise,
// is not nil, the gradient comes mostly from its residuals. The distance then hardly prefers gray to random strokes.
func (w *workspace) updateGenerator(
	t *generatorTrainer, sketches, others *nn.Tensor, o objective, rateFactor float32,
) (_, _ *nn.Tensor) {
	const maxCriticWeight, distanceMeanRate, otherShare = 0.3, 0.02, 0.85
	// Styles that follow the photo have variances of 0.02 to 0.04, and dashes or stipple 0.06 to 0.14.
	const maxExactVariance, minLocalWeight = 0.035, 0.1
	tape := w.tape
	embeddings := w.filters.EmbedSketches(tape, sketches)
	if t.addLoss != nil {
		t.addLoss(sketches)
	}
	residuals := tape.Combine(embeddings, 1, t.compensateTargets(tape, o.targets, embeddings), -1)
	if others != nil { // The offset is a constant, so it needs no operation on the tape.
		offsets := w.filters.EmbedSketches(tape, w.detachTensor(others)).Values
		kernel.ApplyFlat(kernel.CombineFour, kernel.Constants{1, otherShare, -otherShare}, residuals.Values, residuals.Values, offsets, embeddings.Values, offsets)
	}
	localWeight := min(max(maxExactVariance*maxExactVariance/(o.variance*o.variance), minLocalWeight), 1)
	if w.isColor() {
		// Here the variance misleads. It is low for a hatch, whose period exceeds the filters and is set by the critic alone, and
		// high for dense fine lines, which a strong critic detaches from the photo.
		const colorVariance = 0.08 // At 0.17, half of the fineliner generators drew mere texture.
		o.variance, localWeight = colorVariance, 1
	}
	if t.hasWideStripes {
		residuals = averageOverStripes(tape, residuals)
	}
	if t.clipper != nil {
		residuals = t.clipper.clipResiduals(tape, residuals)
	}
	t.meanDistance += distanceMeanRate * (w.measureDistance(residuals, neighborTaps, localWeight) - t.meanDistance)
	tape.AddSquaredError(residuals, nil, localWeight*t.exactWeight*network.EmbeddingSize)
	if localWeight < 1 {
		w.measureDistance(residuals, wideTaps, 2*(1-localWeight))
	}
	if weight := min(o.criticWeightFactor*o.variance, maxCriticWeight); weight > 0 {
		judged := w.addInstanceNoise(w.protectBlankPaper(sketches, o.targets))
		if o.criticFeatures == nil {
			o.criticFeatures = o.critic.EncodePhotos(tape, o.photos)
		}
		tape.AddSoftplusLoss(o.critic.ComputeLogitsOfEncoded(tape, judged, o.criticFeatures), -1, weight)
	}
	tape.Backpropagate()
	t.optimizer.applyStep(rateFactor)
	return w.detachTensor(sketches), w.detachTensor(embeddings)
}

// protectBlankPaper returns sketches, except that in a color model no gradient adds ink where targets has none. A frozen critic
// of a dense style rewards texture everywhere, and would fill the blank parts of a garment with gray.
func (w *workspace) protectBlankPaper(sketches, targets *nn.Tensor) *nn.Tensor {
	const fullGradientTone = 0.3 // 15% ink. 0.15 and 0.4 score alike.
	if !w.isColor() {
		return sketches
	}
	judged := w.detachTensor(sketches)
	return w.tape.RecordCustom(judged, func() {
		gradients, reduced := w.tape.GetGradients(judged), w.mapTones(targets, 1/fullGradientTone, 0)
		kernel.ApplyFlat(kernel.Multiply, kernel.Constants{}, reduced, reduced, gradients)
		kernel.ApplyFlat(kernel.Maximum, kernel.Constants{}, reduced, reduced, gradients) // A negative gradient adds ink.
		nn.AddScaledValues(w.tape.GetGradients(sketches), reduced, 1)
	}, sketches)
}

// mapTones returns scale*tone + shift, limited to [0, 1], for each pixel of the sketches whose embeddings are targets.
func (w *workspace) mapTones(targets *nn.Tensor, scale, shift float32) []float32 {
	width := 2 * targets.Width
	tones := w.tape.NewInput(nn.NewShape(targets.BatchSize, 2*targets.Height, width, 1))
	for row := range targets.BatchSize * targets.Height {
		embeddings, upper := targets.Values[row*targets.Width*network.EmbeddingSize:], tones.Values[2*row*width:][:width]
		for x := range upper {
			upper[x] = embeddings[x/2*network.EmbeddingSize]
		}
		copy(tones.Values[(2*row+1)*width:], upper)
	}
	return w.tape.Clamp(w.tape.ApplyAffine(tones, scale, shift), 0, 1).Values
}

// compensateTargets amplifies the channels of targets in which the generator falls short on average. A loss per patch favors
// gray over random strokes, and gray has too little contrast. A factor leaves blank paper blank, which an offset would not.
func (t *generatorTrainer) compensateTargets(tape *nn.Tape, targets, embeddings *nn.Tensor) *nn.Tensor {
	const size, meanRate, maxGain = network.EmbeddingSize, 0.1, 2.0
	means, sums := t.channelMeans.Values, tape.NewInput(t.channelMeans.Shape).Values
	clear(sums)
	nn.AddChannelSums(sums[:size], embeddings.Values)
	nn.AddChannelSums(sums[size:], targets.Values)
	nn.CombineValues(means, means, 1-meanRate, sums, meanRate/float32(targets.CountPixels()))
	gains := tape.NewInput(nn.NewShape(1, 1, 1, size))
	for i, expected := range means[size:] {
		gains.Values[i] = min(max(1+t.compensation*(expected-means[i])/(expected+1e-4), 1/maxGain), maxGain)
	}
	return tape.ScaleChannels(targets, gains)
}

// neighborTaps let a stroke be a pixel off, and wideTaps several.
var neighborTaps, wideTaps = []float32{0.5, 0.5}, []float32{0.2, 0.2, 0.2, 0.2, 0.2}

// measureDistance returns the mean squared norm of residuals after a blur with taps.
// It adds weight times that to the loss, unless residuals is a constant.
func (w *workspace) measureDistance(residuals *nn.Tensor, taps []float32, weight float32) float32 {
	return network.EmbeddingSize * w.tape.AddSquaredError(w.tape.Blur(residuals, taps), nil, weight*network.EmbeddingSize)
}

func (w *workspace) detachTensor(tensor *nn.Tensor) *nn.Tensor {
	return w.tape.WrapValues(tensor.Shape, tensor.Values)
}

var getNoiseTable = sync.OnceValue(func() []float32 {
	table := make([]float32, 1<<14)
	nn.FillNormal(table, 1, rand.New(rand.NewPCG(0, 0)))
	return table
})

// addInstanceNoise keeps the critic from telling sketches apart by invisible differences.
func (w *workspace) addInstanceNoise(sketches *nn.Tensor) *nn.Tensor {
	const deviation = 0.05
	noise, table := w.tape.NewInput(sketches.Shape), getNoiseTable()
	for chunk := range slices.Chunk(noise.Values, len(table)/2) {
		copy(chunk, table[w.random.IntN(len(table)/2):])
	}
	return w.tape.Combine(sketches, 1, noise, deviation)
}

// criticTrainer trains a critic, whose weights are trainable only during its own steps.
type criticTrainer struct {
	critic    *network.Critic
	trainable nn.Parameters
	optimizer optimizer
}

func newCriticTrainer(critic *network.Critic, trainable nn.Parameters, rate float32) *criticTrainer {
	const momentum = 0.8
	t := &criticTrainer{critic: critic, trainable: trainable, optimizer: newOptimizer(momentum)}
	t.optimizer.addParameters(trainable, rate, rate)
	critic.ListParameters().SetTrainable(false)
	return t
}

// runCriticStep updates t's critic once and returns its logistic loss.
func (w *workspace) runCriticStep(t *criticTrainer, reals batch, fakes *nn.Tensor, rateFactor float32) float32 {
	t.trainable.SetTrainable(true)
	defer t.trainable.SetTrainable(false)
	tape, count := w.tape, reals.photos.BatchSize
	sketches := w.addInstanceNoise(tape.ConcatenateBatches(reals.sketches, fakes))
	logits := t.critic.ComputeLogits(tape, sketches, tape.ConcatenateBatches(reals.photos, reals.photos))
	loss := tape.AddSoftplusLoss(tape.SliceBatch(logits, 0, count), -1, 1) +
		tape.AddSoftplusLoss(tape.SliceBatch(logits, count, count), 1, 1)
	tape.Backpropagate()
	t.optimizer.applyStep(rateFactor)
	return loss
}
