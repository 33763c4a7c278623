package network

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// FindLattice returns one noise plane of a pattern that repeats in two directions, such as checks or dots, or false if the spectrum
// has none. A sum of two hatches cannot draw it. The plane has a mean of 0, and its mean square is the pattern's variance per unit
// of ink. The spectrum does not determine its sign: the smaller regions are the positive ones. See journal/bugs/partner-checks.md.
func (s *Spectrum) FindLattice() (plane.Plane, bool) {
	// The mixed frequencies have 0.13 or more of a lattice's variance, and up to 0.08 of a cross-hatch's. A cross-hatch that follows the
	// shading also has a weak second fundamental, so minWeightedShare limits that share times the ratio of the fundamentals' variances.
	const minMixedShare, minWeightedShare, minLatticeShare = 0.1, 0.06, 0.5
	variances := s.ComputeVariances()
	variances[0] = 0
	first, remaining := s.findFundamental(variances), slices.Clone(variances)
	s.clearDirection(remaining, first)
	second := s.findFundamental(remaining)
	secondRatio := remaining[second] / variances[first]
	if secondRatio < minWeightedShare {
		return plane.Plane{}, false
	}
	amplitudes, mixedSum := s.measureLattice(variances, first, second)
	latticeSum := nn.ComputeDotProduct(amplitudes, amplitudes)
	if mixedSum <= max(minMixedShare, minWeightedShare/secondRatio)*latticeSum || latticeSum < minLatticeShare*sumValues(variances) {
		return plane.Plane{}, false
	}
	return s.recoverPhases(amplitudes, first, second), true
}

// measureLattice returns the amplitudes at the sums of multiples of the frequencies first and second, and 0 at all others. mixedSum is
// the variance at those that are no multiple of either.
func (s *Spectrum) measureLattice(variances []float32, first, second int) (amplitudes []float32, mixedSum float32) {
	firstX, firstY := s.getCycles(first)
	secondX, secondY := s.getCycles(second)
	determinant, amplitudes := firstX*secondY-firstY*secondX, nn.NewFloats(len(variances))
	for index := 1; index < len(variances); index++ {
		x, y := s.getCycles(index)
		firstOrder, secondOrder := (x*secondY-y*secondX)/determinant, (firstX*y-firstY*x)/determinant
		if firstOrder != math.Round(firstOrder) || secondOrder != math.Round(secondOrder) {
			continue
		}
		peak := variances[index]
		for corner := range 4 { // The diagonal neighbors estimate the variance of the other strokes.
			column, row := (index+s.size+corner%2*2-1)%s.size, (index/s.size+s.size+corner/2*2-1)%s.size
			peak -= variances[row*s.size+column] / 4
		}
		if amplitudes[index] = float32(math.Sqrt(float64(max(peak, 0)))); firstOrder != 0 && secondOrder != 0 {
			mixedSum += max(peak, 0)
		}
	}
	return amplitudes, mixedSum
}

// listTwoTonePatterns returns the patterns that a threshold cuts from the sum of the waves first and second: checks at the lowest
// threshold, and dots at the others. Staggered dots are round only with a third wave, of the sum or the difference of both frequencies.
func (s *Spectrum) listTwoTonePatterns(first, second int) (patterns []plane.Plane) {
	const thresholdCount = 10
	firstX, firstY := s.getCycles(first)
	secondX, secondY := s.getCycles(second)
	generateWave := func(firstOrder, secondOrder float64) plane.Plane {
		cyclesX, cyclesY := firstOrder*firstX+secondOrder*secondX, firstOrder*firstY+secondOrder*secondY
		return plane.Generate(s.size, s.size, func(x, y int) float32 { // Half a pixel puts the edges of checks between the pixels.
			return float32(math.Cos(2 * math.Pi * (cyclesX*(float64(x)+0.5) + cyclesY*(float64(y)+0.5)) / float64(s.size)))
		})
	}
	appendPatterns := func(waves plane.Plane, waveCount float32) {
		for level := range thresholdCount {
			patterns = append(patterns, waves.SelectAbove(waveCount*float32(level)/thresholdCount))
		}
	}
	addValues := func(first, second float32) float32 { return first + second }
	waves := generateWave(1, 0).CombineValues(generateWave(0, 1), addValues)
	appendPatterns(waves, 2)
	for _, sign := range []float64{1, -1} {
		appendPatterns(waves.CombineValues(generateWave(1, sign), addValues), 3)
	}
	return patterns
}

// recoverPhases returns a plane with amplitudes. It has the phases of the one of listTwoTonePatterns whose amplitudes are nearest.
func (s *Spectrum) recoverPhases(amplitudes []float32, first, second int) plane.Plane {
	transform, nearest, maxCorrelation := nn.NewHartley(s.size), plane.New(s.size, s.size), 0.0
	for _, pattern := range s.listTwoTonePatterns(first, second) {
		coefficients, rescaled := pattern.Values, plane.New(s.size, s.size)
		transform.TransformImage(coefficients, coefficients)
		coefficients[0] = 0
		for index, amplitude := range amplitudes {
			actual := math.Hypot(float64(coefficients[index]), float64(coefficients[negateFrequency(index, s.size)])) / math.Sqrt2
			rescaled.Values[index] = coefficients[index] * amplitude / float32(actual+1e-3)
		}
		norm := math.Sqrt(float64(nn.ComputeDotProduct(coefficients, coefficients)) + 1e-9)
		if correlation := float64(nn.ComputeDotProduct(rescaled.Values, coefficients)) / norm; correlation > maxCorrelation {
			nearest, maxCorrelation = rescaled, correlation
		}
	}
	transform.TransformImage(nearest.Values, nearest.Values)
	return nearest
}
