package gan

import (
	"context"
	"math"

	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

// learnMissingFolds returns trained, unless it lacks the contrast of soft strokes that the photo does not determine. The exact
// distance prefers their mean tone, so it then trains a new generator with the averaged one, and returns the better of the two.
// A contrast above photoContrast is left to learnMissingStripes.
func (w *workspace) learnMissingFolds(
	ctx context.Context, trained *network.Generator, samples *sampleSet, discriminator *network.Discriminator,
) (*network.Generator, error) {
	// Good generators have 0.8 or more of the estimate, and those that lack their folds up to 0.7. See journal/bug-fineliner-dots.md.
	const minKeptShare = 0.75
	expected := w.estimatePatternContrast(discriminator)
	if !(expected > minFoldContrast && expected <= photoContrast) {
		return trained, nil
	}
	contrast := w.measurePatternContrast(trained, samples)
	if contrast >= minKeptShare*expected || w.hasFineHatch(trained, samples, expected) {
		return trained, nil
	}
	generator, err := w.fitGeneratorFromWave(ctx, w.sampleSmoothNoise(), samples, discriminator)
	if err != nil {
		return nil, err
	}
	// Breaking up a faint hatch would add contrast too, but raises the bias.
	before, after := w.measurePartnerFit(trained, samples, discriminator), w.measurePartnerFit(generator, samples, discriminator)
	isNearer := math.Abs(w.measurePatternContrast(generator, samples)-expected) < expected-contrast
	if isNearer && after.Bias < before.Bias && after.Error <= maxPartnerError {
		return generator, nil
	}
	return trained, nil
}

// sampleSmoothNoise returns a noise plane with a deviation of 1, whose blobs are as wide as folds.
func (w *workspace) sampleSmoothNoise() plane.Plane {
	const sigma = 4
	noise := plane.Generate(w.PlaneSize, w.PlaneSize, func(int, int) float32 { return float32(w.random.NormFloat64()) }).Blur(sigma)
	_, deviation := noise.ComputeWeightedMoments(plane.New(w.PlaneSize, w.PlaneSize).Invert())
	return noise.MapValues(func(value float32) float32 { return value / deviation })
}
