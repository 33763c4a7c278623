package vectorizer

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

const (
	// maxWashCount flat tones are washes, besides a faint one. More are shading.
	maxWashCount = 3
	// maxWashNoise separates the pixels of a wash from those of the lines on it.
	maxWashNoise = 0.09
)

// wash is one flat tone.
type wash struct {
	// level is its mean in the opened sketch. That follows the lower envelope of the noise, so ink is the sketch's own median.
	level, ink float32
}

// histogram counts values from 0 to 1 in 256 bins.
type histogram [256]float32

func (h *histogram) addValue(value float32) { h[quantizeInk(float64(value))]++ }

func (h *histogram) countValues() (total float32) {
	for _, count := range h {
		total += count
	}
	return total
}

func (h *histogram) computeMedian() float32 { return h.computeQuantile(0.5) }

func (h *histogram) computeQuantile(fraction float32) float32 {
	bin, total := 0, h.countValues()
	for sum := h[0]; sum < fraction*total; sum += h[bin] {
		bin++
	}
	return float32(bin) / math.MaxUint8
}

func findNearestLevel(levels []float32, value float32) (nearest int) {
	for nearest+1 < len(levels) && 2*value > levels[nearest]+levels[nearest+1] {
		nearest++
	}
	return nearest
}

// clusterValues returns ascending k-means levels and the RMS error of quantizing to them.
func (h *histogram) clusterValues(levelCount int) (levels []float32, rmsError float64) {
	const iterationCount, outlierShare = 8, 0.01
	low, high := h.computeQuantile(outlierShare), h.computeQuantile(1-outlierShare)
	for i := range levelCount {
		levels = append(levels, low+(high-low)*(float32(i)+0.5)/float32(levelCount))
	}
	var squaredError, total float32
	for range iterationCount {
		sums, weights := make([]float32, levelCount), make([]float32, levelCount)
		squaredError, total = 0, 0
		for bin, count := range h {
			value := float32(bin) / math.MaxUint8
			nearest := findNearestLevel(levels, value)
			sums[nearest], weights[nearest] = sums[nearest]+count*value, weights[nearest]+count
			squaredError, total = squaredError+count*(value-levels[nearest])*(value-levels[nearest]), total+count
		}
		for i := range levels {
			levels[i] = (sums[i] + 1e-3*levels[i]) / (weights[i] + 1e-3)
		}
	}
	return levels, math.Sqrt(float64(squaredError / total))
}

// prependFaintLevel adds a level for the values that are about as near to paper as to levels[0], if they cover a visible area.
// Their RMS error is small, but they would become paper.
func (h *histogram) prependFaintLevel(levels []float32) []float32 {
	const maxLevelShare, minArea = 0.6, 150
	var faint histogram
	copy(faint[:quantizeInk(float64(maxLevelShare*levels[0]))], h[:])
	if faint.countValues() < minArea {
		return levels
	}
	return slices.Insert(levels, 0, faint.computeMedian())
}

// hasUnmatchedTone reports whether a visible area among indexes is far from all levels. A small one hardly raises the RMS error.
func hasUnmatchedTone(tones plane.Plane, levels []float32, indexes []int) bool {
	const maxError = 0.03
	isUnmatched := plane.New(tones.Width, tones.Height)
	for _, index := range indexes {
		difference := tones.Values[index] - levels[findNearestLevel(levels, tones.Values[index])]
		isUnmatched.Values[index] = plane.ConvertBool(max(difference, -difference) > maxError)
	}
	return measureCoreArea(isUnmatched, 3) > maxLostArea
}

// selectWashes returns the fewest washes that quantize tones closely at the given indexes, or isShading if maxWashCount do not.
func selectWashes(tones, ink plane.Plane, indexes []int) (washes []wash, isShading bool) {
	// The limit falls with the count, because any gradient is near one of many levels.
	const maxFlatError = 0.016
	maxErrors := [maxWashCount]float64{0.045, 0.035, 0.025}
	var values histogram
	for _, index := range indexes {
		if ink.Values[index] < tones.Values[index]+3*maxToneNoise { // Under a line, the tone is a guess.
			values.addValue(tones.Values[index])
		}
	}
	for count := 1; count <= maxWashCount && values.countValues() > 0; count++ {
		levels, rmsError := values.clusterValues(count)
		if rmsError > maxErrors[count-1] {
			continue
		}
		if levels = values.prependFaintLevel(levels); hasUnmatchedTone(tones, levels, indexes) {
			// A further wash must be as flat as a drawn one. Otherwise its border would be a false edge in a gradient.
			maxErrors = [maxWashCount]float64{maxFlatError, maxFlatError, maxFlatError}
			continue
		}
		inks := make([]histogram, len(levels))
		for _, index := range indexes {
			if ink.Values[index] < tones.Values[index]+maxWashNoise {
				inks[findNearestLevel(levels, tones.Values[index])].addValue(ink.Values[index])
			}
		}
		for i, level := range levels {
			washes = append(washes, wash{level, inks[i].computeMedian()})
		}
		return slices.DeleteFunc(washes, func(candidate wash) bool { return candidate.ink == 0 }), false
	}
	return nil, values.countValues() > 0
}

// traceWashes returns one shape per wash. Each includes the darker ones, so no gap opens between them. limits scales the tones.
func (r regions) traceWashes(limits plane.Plane) (shapes []curve.Shape) {
	options := fillOptions{minArea: 50, fit: curve.FitOptions{Tolerance: 0.5, SmoothingCount: 2.5, CornerCount: 5}}
	lower := float32(0)
	for _, current := range r.washes {
		// The cap keeps a light wash from extending into the blurred border of a darker one.
		capped := clonePlane(r.tones)
		kernel.ApplyFlat(kernel.Clamp, kernel.Constants{lower, current.level}, capped.Values, capped.Values)
		shapes = appendFill(shapes, multiplyPlanes(capped.Blur(0.8), limits), (lower+current.level)/2, current.ink, options)
		lower = current.level
	}
	return shapes
}
