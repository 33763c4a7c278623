package gan

import (
	"context"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// toneGain is the first channel of the embedding of full ink.
const toneGain = 2

var stripeTaps = slices.Repeat([]float32{1.0 / 9}, 9)

// averageOverStripes blurs residuals over 18 pixels, because the distance would prefer a flat tone to stripes of a random phase.
func averageOverStripes(tape *nn.Tape, residuals *nn.Tensor) *nn.Tensor {
	const exactShare = 0.3 // It keeps the outline sharp. 0 and 0.5 score worse.
	return tape.Combine(tape.Blur(residuals, stripeTaps), 1, residuals, exactShare)
}

// learnMissingStripes returns trained, unless it lacks wide stripes that the head describes. Gradient descent rarely forms those
// from noise, so it then trains a new generator that starts from them.
func (w *workspace) learnMissingStripes(
	ctx context.Context, trained *network.Generator, samples *sampleSet, discriminator *network.Discriminator,
) (*network.Generator, error) {
	const amplitude = 1.5 // Twice the RMS of the noise
	if w.measurePatternLoss(trained, samples, w.estimatePatternContrast(discriminator)) <= maxPatternLoss {
		return trained, nil
	}
	wave := w.findStripes(w.computeInteriorEmbedding(samples, discriminator, patternSampleCount))
	if wave.Values == nil {
		return trained, nil
	}
	generator := w.newGenerator()
	generator.Initialize(w.random)
	nn.CombineValues(generator.Planes.Values[len(generator.Planes.Values)-len(wave.Values):], wave.Values, amplitude, wave.Values, 0)
	trainer := newGeneratorTrainer(generator, generatorRate, liveCriticTuning)
	trainer.hasWideStripes = true
	return generator, w.fitGenerator(ctx, trainer, samples, discriminator, w.GeneratorStepCount)
}

// computeInteriorEmbedding returns the mean of the head's targets inside the first garmentCount garments.
func (w *workspace) computeInteriorEmbedding(samples *sampleSet, discriminator *network.Discriminator, garmentCount int) []float32 {
	sums, count := make([]float32, network.EmbeddingSize), float32(1e-9)
	for index := range min(samples.getCount(), garmentCount) {
		w.tape.ResetForInference()
		targets := discriminator.EmbedPhotos(w.tape, samples.loadSample(w.tape, index).photos)
		for position, share := range w.selectInterior(samples.getPhoto(index)).Resize(targets.Width, targets.Height).Values {
			nn.AddScaledValues(sums, targets.Values[position*network.EmbeddingSize:][:network.EmbeddingSize], share)
			count += share
		}
	}
	nn.CombineValues(sums, sums, 1/count, sums, 0)
	return sums
}

// findStripes returns the wave, of a noise plane's size, whose stripes have the nearest mean embedding to expected.
// It returns the zero value if none is near.
func (w *workspace) findStripes(expected []float32) (nearest plane.Plane) {
	const minPeriod, maxPeriod, maxDifference = 8, 32, 0.3
	minDifference, maxCycleCount := float64(maxDifference), w.PlaneSize/minPeriod
	for cyclesY := range maxCycleCount + 1 {
		for cyclesX := -maxCycleCount; cyclesX <= maxCycleCount; cyclesX++ {
			if period := float64(w.PlaneSize) / math.Hypot(float64(cyclesX), float64(cyclesY)); period < minPeriod || period > maxPeriod {
				continue
			}
			wave := plane.Generate(w.PlaneSize, w.PlaneSize, func(x, y int) float32 {
				return float32(math.Cos(2 * math.Pi * float64(cyclesX*x+cyclesY*y) / float64(w.PlaneSize)))
			})
			for _, threshold := range []float32{-0.55, 0.05, 0.55} { // Ink covers two thirds, half or a third of the paper.
				if difference := w.compareStripes(wave.SelectAbove(threshold), expected); difference < minDifference {
					minDifference, nearest = difference, wave
				}
			}
		}
	}
	return nearest
}

// compareStripes gives stripes the mean tone of expected, and returns the relative difference of their mean embedding from it.
func (w *workspace) compareStripes(stripes plane.Plane, expected []float32) float64 {
	scale := expected[0] / toneGain / stripes.ComputeMean()
	residuals := w.subtractMeanEmbedding(stripes.MapValues(func(ink float32) float32 { return scale * ink }), expected)
	return math.Sqrt(sumSquares(residuals) / sumSquares(expected[1:]))
}

// subtractMeanEmbedding returns the mean embedding of ink minus expected.
func (w *workspace) subtractMeanEmbedding(ink plane.Plane, expected []float32) []float32 {
	const margin = 2 // The embedding positions that the border affects
	w.tape.ResetForInference()
	embeddings := w.filters.EmbedSketches(w.tape, w.tape.WrapValues(nn.NewShape(1, ink.Height, ink.Width, 1), ink.Values))
	embeddings = w.tape.Crop(embeddings, margin, margin, embeddings.Height-2*margin, embeddings.Width-2*margin)
	residuals := make([]float32, network.EmbeddingSize)
	nn.AddChannelSums(residuals, embeddings.Values)
	nn.CombineValues(residuals, residuals, 1/float32(embeddings.CountPixels()), expected, -1)
	return residuals
}
