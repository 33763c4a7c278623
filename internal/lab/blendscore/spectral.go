package blendscore

import (
	"math"
	"math/cmplx"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

// The spectral metric describes each garment category as a whole: mean ink by distance and direction, local Fourier
// amplitudes, and the amplitude spectrum of the interior. Averaging over a category removes the noise of random
// textures, but the blend error then cannot tell a blend from a shuffle of pure styles. BlendedFraction can.

const (
	// spectralPrior is added to the area of a category's region.
	spectralPrior = 8
	windowSize    = 4
)

// windowFrequencies are the 9 distinct nonzero frequencies of a 4×4 window, in cycles per window.
var windowFrequencies = [...][2]int{{0, 1}, {0, 2}, {1, 0}, {2, 0}, {1, 1}, {1, 3}, {1, 2}, {2, 1}, {2, 2}}

// spectralSums holds the additive terms of a descriptor, for one sketch or for a category.
type spectralSums struct {
	// Feature i is totals[i] / (areas[i] + spectralPrior). The last cellCount features are powers.
	totals, areas []float64
}

func (s *spectralSums) addFeature(total float64, area int) {
	s.totals, s.areas = append(s.totals, total), append(s.areas, float64(area))
}

func (s *spectralSums) computeDescriptor() []float64 {
	const spectrumGain = 1.5
	descriptor := make([]float64, len(s.totals))
	for index, total := range s.totals {
		descriptor[index] = total / (s.areas[index] + spectralPrior)
		if index >= len(descriptor)-cellCount {
			descriptor[index] = spectrumGain * math.Sqrt(descriptor[index]/cellCount)
		}
	}
	return descriptor
}

// spectralRegions holds the regions of one garment.
type spectralRegions struct {
	half, full []region // regions whose mean ink has weight 1/2 and 1
	windows    []region // cells whose 4×4 window is inside, on and outside the outline
	interior   region
}

func newSpectralRegions(geometry *frame) *spectralRegions {
	regions := &spectralRegions{
		interior: geometry.selectBand(math.Inf(-1), -1),
		full:     []region{geometry.selectBand(math.Inf(-1), -2.5), geometry.selectBand(2.5, math.Inf(1))},
		windows:  make([]region, 3),
	}
	smooth := blurPlane(blurPlane(&geometry.mask))
	for low := -2.5; low < 2; low++ {
		var byDirection [4]region
		for _, index := range geometry.selectBand(low, low+1) {
			direction := findSlopeDirection(smooth, index%gridSize, index/gridSize)
			byDirection[direction] = append(byDirection[direction], index)
		}
		regions.half = append(regions.half, byDirection[:]...)
	}
	meanTone := regions.interior.averagePlane(&geometry.tone)
	for _, contains := range []func(index int) bool{
		func(index int) bool { return math.Abs(float64(index%gridSize)+0.5-geometry.centerX) < 0.6 },
		func(index int) bool { return geometry.tone[index] > meanTone+0.1 },
		func(index int) bool { return geometry.tone[index] < meanTone-0.1 },
	} {
		regions.half = append(regions.half, selectRegion(func(index int) bool {
			return geometry.distance[index] < -1 && contains(index)
		}))
	}
	for index := range cellCount {
		var centerDistance float64
		for corner := range 4 {
			x, y := min(index%gridSize+corner%2, gridSize-1), min(index/gridSize+corner/2, gridSize-1)
			centerDistance += geometry.distance.getCell(x, y) / 4
		}
		zone := 1
		if centerDistance < -1.5 {
			zone = 0
		} else if centerDistance > 1.5 {
			zone = 2
		}
		regions.windows[zone] = append(regions.windows[zone], index)
	}
	return regions
}

// findSlopeDirection returns 0, 1, 2 or 3 as values rises most to the right, left, bottom or top.
func findSlopeDirection(values *plane, x, y int) (direction int) {
	slopeX, slopeY := values.getCell(x+1, y)-values.getCell(x-1, y), values.getCell(x, y+1)-values.getCell(x, y-1)
	slopes := [4]float64{slopeX, -slopeX, slopeY, -slopeY}
	for index, slope := range slopes {
		if slope > slopes[direction] {
			direction = index
		}
	}
	return direction
}

func (r *spectralRegions) sumFeatures(ink *plane) *spectralSums {
	sums := &spectralSums{}
	for _, cells := range r.half {
		sums.addFeature(cells.sumPlane(ink)/2, len(cells))
	}
	for _, cells := range r.full {
		sums.addFeature(cells.sumPlane(ink), len(cells))
	}
	amplitudes := measureWindowAmplitudes(ink)
	for _, cells := range r.windows {
		for frequency := range amplitudes {
			sums.addFeature(2*cells.sumPlane(&amplitudes[frequency]), len(cells))
		}
	}
	for _, coefficient := range transformInterior(ink, r.interior) {
		sums.addFeature(real(coefficient)*real(coefficient)+imag(coefficient)*imag(coefficient), len(r.interior))
	}
	return sums
}

// measureWindowAmplitudes returns, per frequency and cell (x, y), the Fourier amplitude of the window
// from (x-1, y-1) to (x+2, y+2).
func measureWindowAmplitudes(ink *plane) *[len(windowFrequencies)]plane {
	// rows[frequency][y+1][x] is the transform of row y of the window at x, with zero padding.
	var rows [3][gridSize + windowSize - 1][gridSize]complex128
	for index := range cellCount {
		x, y := index%gridSize, index/gridSize
		a, b, c, d := ink.getCell(x-1, y), ink[index], ink.getCell(x+1, y), ink.getCell(x+2, y)
		rows[0][y+1][x], rows[1][y+1][x], rows[2][y+1][x] = complex(a+b+c+d, 0), complex(a-c, b-d), complex(a-b+c-d, 0)
	}
	quarterTurns := [windowSize]complex128{1, 1i, -1, -1i}
	var amplitudes [len(windowFrequencies)]plane
	for frequencyIndex, frequency := range windowFrequencies {
		for index := range cellCount {
			var sum complex128
			for tap := range windowSize {
				sum += rows[frequency[0]][index/gridSize+tap][index%gridSize] * quarterTurns[tap*frequency[1]%windowSize]
			}
			amplitudes[frequencyIndex][index] = math.Sqrt(real(sum)*real(sum)+imag(sum)*imag(sum)) / (windowSize * windowSize)
		}
	}
	return &amplitudes
}

var gridTurns = func() (turns [gridSize]complex128) {
	for index := range turns {
		turns[index] = cmplx.Rect(1, 2*math.Pi*float64(index)/gridSize)
	}
	return turns
}()

// transformInterior returns the discrete Fourier transform of the interior's ink minus its mean.
func transformInterior(ink *plane, interior region) *[cellCount]complex128 {
	mean := interior.averagePlane(ink)
	var rows, spectrum [cellCount]complex128
	for _, index := range interior {
		x, y := index%gridSize, index/gridSize
		for frequency := range gridSize {
			rows[y*gridSize+frequency] += complex(ink[index]-mean, 0) * gridTurns[x*frequency%gridSize]
		}
	}
	for index := range spectrum {
		for y := range gridSize {
			spectrum[index] += rows[y*gridSize+index%gridSize] * gridTurns[y*(index/gridSize)%gridSize]
		}
	}
	return &spectrum
}

// newSpectralMetric relies on garment i having category i mod CategoryCount.
func newSpectralMetric(frames []*frame) metric {
	regions := make([]*spectralRegions, len(frames))
	for index, geometry := range frames {
		regions[index] = newSpectralRegions(geometry)
	}
	return func(sketches []sketch) (perSketch, compared descriptorSet) {
		var categories [synthetic.CategoryCount]*spectralSums
		for index, drawn := range sketches {
			ink := drawn.cells
			sums := regions[index].sumFeatures(ink)
			perSketch = append(perSketch, sums.computeDescriptor())
			if total := categories[index%len(categories)]; total == nil {
				categories[index] = sums
			} else {
				addScaled(total.totals, sums.totals, 1)
				addScaled(total.areas, sums.areas, 1)
			}
		}
		for _, sums := range categories {
			compared = append(compared, sums.computeDescriptor())
		}
		return perSketch, compared
	}
}
