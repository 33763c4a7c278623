package network

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// Hatch is a noise plane that holds straight parallel lines.
type Hatch struct {
	values []float32
	// phases holds each value's position across the lines, from 0 to size - 1.
	phases []int
	// waves holds the cosine and the sine, by phase, of each harmonic from 0 to the highest that the pixels resolve.
	waves [][]float32
}

// StraightenLines replaces the plane with the nearest sum of its harmonics. Without that, training breaks the lines into dashes,
// and gives each line another profile if the period is not a whole number of pixels.
func (h Hatch) StraightenLines() {
	size := len(h.waves[0])
	sums, counts, profile := make([]float32, size), make([]float32, size), make([]float32, size)
	for i, phase := range h.phases {
		sums[phase] += h.values[i]
		counts[phase]++
	}
	for _, wave := range h.waves {
		var squareSum float32
		for phase, value := range wave {
			squareSum += counts[phase] * value * value
		}
		if squareSum > 1 { // The sine of frequency 0 and that of the highest one are 0 at every pixel.
			nn.AddScaledValues(profile, wave, nn.ComputeDotProduct(sums, wave)/squareSum)
		}
	}
	for i, phase := range h.phases {
		h.values[i] = profile[phase]
	}
}

func (s *Spectrum) newHatch(values []float32, harmonicCount int) Hatch {
	hatch := Hatch{values: values, phases: make([]int, len(values))}
	for harmonic := range harmonicCount + 1 {
		cosines, sines := make([]float32, s.size), make([]float32, s.size)
		for phase := range s.size {
			sine, cosine := math.Sincos(2 * math.Pi * float64(harmonic*phase) / float64(s.size))
			cosines[phase], sines[phase] = float32(cosine), float32(sine)
		}
		hatch.waves = append(hatch.waves, cosines, sines)
	}
	return hatch
}

// SamplePlanes sets a generator's noise planes to strokes of this spectrum. Each hatch gets a plane of its own, because the
// generator must be able to draw it without the others. The remaining planes get noise of the other frequencies.
// After two hatches, or one with most of the variance, they are flat instead, because noise would put specks between the lines.
func (s *Spectrum) SamplePlanes(planes *nn.Parameter, random *rand.Rand) (hatches []Hatch) {
	const noiseDeviation = 0.3
	variances, transform := s.ComputeVariances(), nn.NewHartley(s.size)
	variances[0] = 0
	initialTotal := sumValues(variances)
	for values := range slices.Chunk(planes.Values, len(variances)) {
		peak, total := s.findFundamental(variances), sumValues(variances)
		isHatch := hasDominantFrequency(variances)
		if len(hatches) == planeCount-1 || !isHatch && total < initialTotal/2 {
			clear(values)
			hatches = append(hatches, s.newHatch(values, 0))
			continue
		}
		if isHatch {
			hatches = append(hatches, s.extractHatch(values, variances, peak))
			continue
		}
		for i, variance := range variances {
			values[i] = noiseDeviation * float32(s.size*(2*random.IntN(2)-1)) * float32(math.Sqrt(float64(variance/total)))
		}
		transform.TransformImage(values, values)
	}
	return hatches
}

func hasDominantFrequency(variances []float32) bool {
	// A hatch's frequency has 7% or more of the remaining variance, and the strongest one of stipple about 1%.
	const minHatchShare = 0.04
	return 2*slices.Max(variances) >= minHatchShare*sumValues(variances)
}

// IsPeriodic reports whether the random strokes include a hatch or a lattice.
func (s *Spectrum) IsPeriodic() bool {
	variances := s.ComputeVariances()
	variances[0] = 0
	return s.HasRandomStrokes() && hasDominantFrequency(variances)
}

// HasDisplacedLines reports whether the periodic strokes are a few straight lines at uncertain positions, such as a center seam. Unlike
// a hatch, they have much variance between their harmonics.
func (s *Spectrum) HasDisplacedLines() bool {
	const minGapRatio = 0.2 // Seams have 0.32 to 0.39, and hatches up to 0.08.
	const minCycleCount = 3 // Below it, the gap is a neighbor of the fundamental.
	variances := s.ComputeVariances()
	variances[0] = 0
	fundamental := s.findFundamental(variances)
	x, y := s.getCycles(fundamental)
	getIndex := func(cycles float64) int { return (int(math.Round(1.5*cycles)) + s.size) % s.size }
	return s.IsPeriodic() && math.Hypot(x, y) >= minCycleCount &&
		variances[getIndex(y)*s.size+getIndex(x)] >= minGapRatio*variances[fundamental]
}

// getCycles returns the signed cycle counts per plane of frequency index.
func (s *Spectrum) getCycles(index int) (x, y float64) {
	return float64((index+s.size/2)%s.size - s.size/2), float64((index/s.size+s.size/2)%s.size - s.size/2)
}

// findFundamental returns the lowest of the strongest frequencies. The harmonics of thin lines are as strong as their fundamental.
func (s *Spectrum) findFundamental(variances []float32) (fundamental int) {
	threshold, minCycleCount := 0.6*slices.Max(variances), math.Inf(1)
	for i, variance := range variances {
		if variance >= threshold && math.Hypot(s.getCycles(i)) < minCycleCount && s.isLocalMaximum(variances, i) {
			fundamental, minCycleCount = i, math.Hypot(s.getCycles(i))
		}
	}
	return fundamental
}

// isLocalMaximum compares frequency index with its neighbors. A narrow garment spreads a hatch over several frequencies.
func (s *Spectrum) isLocalMaximum(variances []float32, index int) bool {
	for neighbor := range 9 {
		x, y := (index+s.size+neighbor%3-1)%s.size, (index/s.size+s.size+neighbor/3-1)%s.size
		if variances[y*s.size+x] > variances[index] {
			return false
		}
	}
	return true
}

// clearDirection sets the variances of the frequencies in the direction of peak to 0.
func (s *Spectrum) clearDirection(variances []float32, peak int) {
	const maxDistance = 1.5 // in cycles per plane
	peakX, peakY := s.getCycles(peak)
	for i := range variances {
		if x, y := s.getCycles(i); math.Abs(x*peakY-y*peakX) < maxDistance*math.Hypot(peakX, peakY) {
			variances[i] = 0
		}
	}
}

// extractHatch sets values to lines of frequency peak, and clears the variances of that direction. The harmonics have their
// maxima together, which gives thin dark lines.
func (s *Spectrum) extractHatch(values, variances []float32, peak int) Hatch {
	peakX, peakY := s.getCycles(peak)
	getHarmonic := func(order int) int { return order*(peak/s.size)%s.size*s.size + order*peak%s.size }
	harmonicCount := s.size / 2 / max(int(max(math.Abs(peakX), math.Abs(peakY))), 1)
	hatch, profile := s.newHatch(values, harmonicCount), make([]float32, s.size)
	for harmonic := 1; harmonic <= harmonicCount; harmonic++ {
		amplitude := math.Sqrt(float64(2 * variances[getHarmonic(harmonic)] / variances[peak]))
		nn.AddScaledValues(profile, hatch.waves[2*harmonic], float32(amplitude))
	}
	for i := range values {
		hatch.phases[i] = (i%s.size*(peak%s.size) + i/s.size*(peak/s.size)) % s.size
		values[i] = profile[hatch.phases[i]]
	}
	s.clearDirection(variances, peak)
	for harmonic := range s.size { // Aliasing gives the higher ones other directions.
		variances[getHarmonic(harmonic)] = 0
	}
	return hatch
}
