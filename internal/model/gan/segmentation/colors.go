package segmentation

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// The histogram's bins in CIELAB. Those of lightness are wider, because folds and shadows change it most.
const (
	lightnessBinCount, lightnessBinWidth = 21, 5
	chromaBinCount, chromaBinWidth       = 48, 3
	binCount                             = lightnessBinCount * chromaBinCount * chromaBinCount
)

// colorBins holds the histogram bin of each pixel.
type colorBins []int32

func assignBins(lab []plane.Plane) colorBins {
	bins := make(colorBins, len(lab[0].Values))
	convertChroma := func(value float32) int32 {
		return int32(plane.Clamp(value/chromaBinWidth+chromaBinCount/2, 0, chromaBinCount-1))
	}
	for index, lightness := range lab[0].Values {
		bin := int32(plane.Clamp(lightness/lightnessBinWidth, 0, lightnessBinCount-1))
		bins[index] = (bin*chromaBinCount+convertChroma(lab[1].Values[index]))*chromaBinCount + convertChroma(lab[2].Values[index])
	}
	return bins
}

// estimateDensities returns the probability of each bin among the pixels under weights, smoothed passCount times.
func (b colorBins) estimateDensities(weights plane.Plane, passCount int) []float32 {
	densities, smoothed := make([]float32, binCount), make([]float32, binCount)
	scale := 1 / (weights.ComputeMean()*float32(len(b)) + 1e-9)
	for index, weight := range weights.Values {
		densities[b[index]] += scale * weight
	}
	for range passCount {
		// The ends of two rows are adjacent here, which is harmless: hardly a photo has chroma at both extremes.
		for _, stride := range []int{1, chromaBinCount, chromaBinCount * chromaBinCount} {
			for bin, density := range densities {
				smoothed[bin] = density/2 + (densities[max(bin-stride, 0)]+densities[min(bin+stride, binCount-1)])/4
			}
			densities, smoothed = smoothed, densities
		}
	}
	return densities
}

// computeLogOdds returns how much more frequent each pixel's color is under garment than under backdrop. A color whose
// probability is far below minDensity in both counts for neither.
func (b colorBins) computeLogOdds(garment, backdrop plane.Plane, passCount int, minDensity float32) plane.Plane {
	garmentDensities, backdropDensities := b.estimateDensities(garment, passCount), b.estimateDensities(backdrop, passCount)
	odds := plane.New(garment.Width, garment.Height)
	for index, bin := range b {
		odds.Values[index] = float32(math.Log(float64((garmentDensities[bin] + minDensity) / (backdropDensities[bin] + minDensity))))
	}
	return odds
}
