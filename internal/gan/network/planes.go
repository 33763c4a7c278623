package network

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/nn"
)

// Hatch is a noise plane that holds straight parallel lines.
type Hatch struct {
	values []float32
	// phases holds each value's position across the lines, from 0 to size - 1.
	phases []int
	size   int
}

// StraightenLines replaces each value of the plane with the mean along its line. Without that, training breaks the lines into dashes.
func (h Hatch) StraightenLines() {
	sums, counts := make([]float32, h.size), make([]float32, h.size)
	for i, phase := range h.phases {
		sums[phase] += h.values[i]
		counts[phase]++
	}
	for i, phase := range h.phases {
		h.values[i] = sums[phase] / counts[phase]
	}
}

// SamplePlanes sets a generator's noise planes to strokes of this spectrum. Each hatch gets a plane of its own, because the
// generator must be able to draw it without the others. The remaining planes get noise of the other frequencies.
// After two hatches the last plane is one of frequency 0 instead, because noise would turn a cross-hatch into specks.
func (s *Spectrum) SamplePlanes(planes *nn.Parameter, random *rand.Rand) (hatches []Hatch) {
	// A hatch's frequency has 7% or more of the remaining variance, and the strongest one of stipple about 1%.
	const minHatchShare, noiseDeviation = 0.04, 0.3
	variances, transform := s.ComputeVariances(), nn.NewHartley(s.size)
	variances[0] = 0
	for values := range slices.Chunk(planes.Values, len(variances)) {
		peak, total := s.findFundamental(variances), sumValues(variances)
		if len(hatches) == planeCount-1 {
			clear(values)
			return append(hatches, Hatch{values: values, phases: make([]int, len(values)), size: s.size})
		}
		if 2*slices.Max(variances) >= minHatchShare*total {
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

// getCycles returns the signed cycle counts per plane of frequency index.
func (s *Spectrum) getCycles(index int) (x, y float64) {
	return float64((index+s.size/2)%s.size - s.size/2), float64((index/s.size+s.size/2)%s.size - s.size/2)
}

// findFundamental returns the lowest of the strongest frequencies. The harmonics of thin lines are as strong as their fundamental.
func (s *Spectrum) findFundamental(variances []float32) (fundamental int) {
	threshold, minCycleCount := 0.6*slices.Max(variances), math.Inf(1)
	for i, variance := range variances {
		if variance >= threshold && math.Hypot(s.getCycles(i)) < minCycleCount {
			fundamental, minCycleCount = i, math.Hypot(s.getCycles(i))
		}
	}
	return fundamental
}

// extractHatch sets values to lines of frequency peak, and clears the variances of that direction. The harmonics have their
// maxima together, which gives thin dark lines.
func (s *Spectrum) extractHatch(values, variances []float32, peak int) Hatch {
	const maxDistance = 1.5 // in cycles per plane
	peakX, peakY := s.getCycles(peak)
	getHarmonic := func(order int) int { return order*(peak/s.size)%s.size*s.size + order*peak%s.size }
	profile := make([]float32, s.size)
	for harmonic := 1; float64(2*harmonic)*max(math.Abs(peakX), math.Abs(peakY)) <= float64(s.size); harmonic++ {
		variance := variances[getHarmonic(harmonic)]
		amplitude := math.Sqrt(float64(2 * variance / variances[peak]))
		for phase := range profile {
			profile[phase] += float32(amplitude * math.Cos(2*math.Pi*float64(harmonic*phase)/float64(s.size)))
		}
	}
	hatch := Hatch{values: values, phases: make([]int, len(values)), size: s.size}
	for i := range values {
		hatch.phases[i] = (i%s.size*(peak%s.size) + i/s.size*(peak/s.size)) % s.size
		values[i] = profile[hatch.phases[i]]
		if x, y := s.getCycles(i); math.Abs(x*peakY-y*peakX) < maxDistance*math.Hypot(peakX, peakY) {
			variances[i] = 0
		}
	}
	for harmonic := range s.size { // Aliasing gives the higher ones other directions.
		variances[getHarmonic(harmonic)] = 0
	}
	return hatch
}
