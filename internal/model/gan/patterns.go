package gan

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

const (
	// Good styles measure up to 0.36, and those whose stripes are missing 0.55 or more.
	maxPatternLoss = 0.45
	// patternSampleCount garments show a pattern that belongs to the style.
	patternSampleCount = 8
)

// estimatePatternContrast predicts measurePatternContrast for a partner's sketches from its trained variance. A photo does not
// determine the phase of a wide pattern, so the head predicts the mean tone, and the pattern remains as its residual.
func (c *Config) estimatePatternContrast(discriminator *network.Discriminator) float64 {
	const variancePerSquaredContrast = 8 // Stripes with periods of 12 to 24 pixels measure 7 to 13. See journal/patterns.md.
	if !c.isColor() {
		return 0
	}
	const maxContrast = 0.5 // That of full ink on half of the paper. A corrupt head can have an infinite variance.
	return min(math.Sqrt(float64(discriminator.GetVariance())/variancePerSquaredContrast), maxContrast)
}

// measurePatternLoss returns the share of expectedContrast that style lacks.
func (w *workspace) measurePatternLoss(style drawer, samples *sampleSet, expectedContrast float64) float64 {
	const photoContrast = 0.08 // Prints and folds cause about this much, so less is no pattern of the style.
	if !w.isColor() || !(expectedContrast > photoContrast) {
		return 0
	}
	return (expectedContrast - w.measurePatternContrast(style, samples)) / (expectedContrast + photoContrast)
}

// measurePatternContrast returns the RMS of the ink inside the garments at periods of about 10 to 30 pixels, in the sketches of
// style. The embeddings span 5 pixels, and cannot tell such stripes from a fine texture.
func (w *workspace) measurePatternContrast(style drawer, samples *sampleSet) float64 {
	const fineSigma, coarseSigma = 2, 6
	energy, area := float32(0), float32(1e-9)
	for index := 0; index < min(samples.getCount(), patternSampleCount); index++ {
		sketch, interior := style.Draw(samples.getPhoto(index), uint64(index)), w.selectInterior(samples.getPhoto(index))
		ink := plane.DecodeBytes(sketch, w.ImageSize)[0].MultiplyValues(interior)
		blurInterior := func(sigma float64) plane.Plane {
			return ink.Blur(sigma).CombineValues(interior.Blur(sigma), func(sum, weight float32) float32 { return sum / (weight + 1e-6) })
		}
		band := blurInterior(fineSigma)
		nn.AddScaledValues(band.Values, blurInterior(coarseSigma).Values, -1)
		energy, area = energy+band.MultiplyValues(band).MultiplyValues(interior).ComputeMean(), area+interior.ComputeMean()
	}
	return math.Sqrt(float64(energy / area))
}

// selectInterior returns the mask of a prepared photo's garment without its outline.
func (c *Config) selectInterior(photo []uint8) plane.Plane {
	const outlineShare = 0.08 // of the image's side, which covers the widest pens
	return plane.DecodeBytes(photo, c.ImageSize)[0].SelectAbove(0.5).Erode(outlineShare * float32(c.ImageSize))
}
