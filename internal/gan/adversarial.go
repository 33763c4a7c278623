package gan

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// generatorTrainer trains a generator toward target embeddings and against a critic.
type generatorTrainer struct {
	generator    *network.Generator
	optimizer    optimizer
	criticWeight float32
	// meanResidual is the running mean of each embedding channel's difference from its target.
	meanResidual *nn.Parameter
}

func newGeneratorTrainer(generator *network.Generator, rate, criticWeight float32) *generatorTrainer {
	t := &generatorTrainer{
		generator: generator, optimizer: newOptimizer(x("gMom", 0.8)), criticWeight: criticWeight,
		meanResidual: nn.NewParameter("mean_residual", nn.NewShape(1, 1, 1, network.EmbeddingSize)),
	}
	layers := slices.DeleteFunc(generator.ListParameters(), func(p *nn.Parameter) bool { return p == generator.Planes })
	t.optimizer.addParameters(layers, rate, x("gBias", 2)*rate)
	t.optimizer.adam.AddAdam(x("gPlane", 4)*rate, generator.Planes)
	return t
}

var neighborTaps = []float32{0.5, 0.5}

// runGeneratorStep updates t's generator once, and returns its sketches and their embeddings from before the update.
// critic may be nil.
func (w *workspace) runGeneratorStep(
	t *generatorTrainer, photos, targets *nn.Tensor, critic *network.Critic, rateFactor float32,
) (sketches, embeddings *nn.Tensor) {
	tape := w.tape
	sketches = t.generator.Generate(tape, photos, w.random)
	embeddings = w.filters.EmbedSketches(tape, sketches)
	residuals := tape.Combine(embeddings, 1, w.detachTensor(targets), -1)

	// A loss per patch favors gray over random strokes. Gray has too little contrast on average, so the mean counts extra.
	var sums [network.EmbeddingSize]float32
	mean, meanRate := t.meanResidual.Values, x("meanRate", 0.1)
	nn.AddChannelSums(sums[:], residuals.Values)
	nn.CombineValues(mean, mean, 1-meanRate, sums[:], meanRate/float32(residuals.CountPixels()))
	gradients := tape.GetGradients(residuals)
	nn.AddScaledValues(gradients[:len(mean)], mean, 2*x("meanWeight", 3)/float32(residuals.CountPixels()))
	for length := len(mean); length < len(gradients); length *= 2 {
		copy(gradients[length:], gradients[:length])
	}

	taps := neighborTaps
	if n := int(x("taps", 2)); n > 2 {
		taps = [][]float32{3: {0.3, 0.4, 0.3}, 4: {0.17, 0.33, 0.33, 0.17}, 5: {.12, .24, .28, .24, .12}}[n]
	}
	tape.AddSquaredError(tape.Blur(residuals, taps), nil, network.EmbeddingSize)
	tape.AddSquaredError(residuals, nil, x("fine", 0.1)*network.EmbeddingSize)
	if critic != nil {
		tape.AddSoftplusLoss(critic.ComputeLogits(tape, w.addInstanceNoise(sketches), photos), -1, t.criticWeight)
	}
	tape.Backpropagate()
	t.optimizer.applyStep(rateFactor)
	return w.detachTensor(sketches), w.detachTensor(embeddings)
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
	noise, table := w.tape.NewInput(sketches.Shape), getNoiseTable()
	for chunk := range slices.Chunk(noise.Values, len(table)/2) {
		copy(chunk, table[w.random.IntN(len(table)/2):])
	}
	return w.tape.Combine(sketches, 1, noise, x("noise", 0.05))
}

// criticTrainer trains a critic, whose weights are trainable only during its own steps.
type criticTrainer struct {
	critic    *network.Critic
	trainable nn.Parameters
	optimizer optimizer
	// history is a uniform sample of earlier fakes. Replaying them keeps the critic valid for an untrained generator.
	history   []comparison
	stepCount int
}

// comparison holds real and fake sketches of the same photos.
type comparison struct{ photos, reals, fakes *nn.Tensor }

func newCriticTrainer(critic *network.Critic, trainable nn.Parameters, rate float32) *criticTrainer {
	t := &criticTrainer{critic: critic, trainable: trainable, optimizer: newOptimizer(x("cMom", 0.8))}
	t.optimizer.addParameters(trainable, rate, rate)
	critic.ListParameters().SetTrainable(false)
	return t
}

// exchangeWithHistory may store a copy of current, and returns either current or an earlier comparison.
func (t *criticTrainer) exchangeWithHistory(current comparison, random *rand.Rand) comparison {
	const capacity = 128
	cloneTensor := func(tensor *nn.Tensor) *nn.Tensor { return nn.NewConstant(tensor.Shape, slices.Clone(tensor.Values)) }
	t.stepCount++
	if index := random.IntN(t.stepCount); index < capacity {
		if len(t.history) < capacity {
			index, t.history = len(t.history), append(t.history, comparison{})
		}
		t.history[index] = comparison{cloneTensor(current.photos), cloneTensor(current.reals), cloneTensor(current.fakes)}
	}
	if random.Float32() < x("replay", 0.5) {
		return t.history[random.IntN(len(t.history))]
	}
	return current
}

// runCriticStep updates t's critic once and returns its logistic loss.
func (w *workspace) runCriticStep(t *criticTrainer, c comparison, rateFactor float32) float32 {
	t.trainable.SetTrainable(true)
	defer t.trainable.SetTrainable(false)
	tape, count := w.tape, c.photos.BatchSize
	sketches := w.addInstanceNoise(tape.ConcatenateBatches(c.reals, c.fakes))
	logits := t.critic.ComputeLogits(tape, sketches, tape.ConcatenateBatches(c.photos, c.photos))
	loss := tape.AddSoftplusLoss(tape.SliceBatch(logits, 0, count), -1, 1) +
		tape.AddSoftplusLoss(tape.SliceBatch(logits, count, count), 1, 1)
	tape.Backpropagate()
	t.optimizer.applyStep(rateFactor)
	return loss
}
