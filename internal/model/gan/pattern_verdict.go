package gan

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/fidelity"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// comparePatterns returns how much a periodic pattern of shared differs in shape from that of teacher, whose sketches are in samples.
// A deposit holds only a pattern's amplitudes, and other shapes have the same ones, and so the same tone and texture. Both patterns
// repeat every PlaneSize pixels, so their mean periods can be compared pixel by pixel. See journal/bugs/partner-checks.md.
func (c *Config) comparePatterns(teacher, shared drawer, samples *sampleSet, spectrum *network.Spectrum) fidelity.Difference {
	const garmentCount = 12
	if !spectrum.IsPeriodic() {
		return fidelity.Difference{}
	}
	maxGap := float32(0.3) // Hatches that follow the photo's shading have up to 0.14, and a chevron that became a grid 0.42.
	if _, isLattice := spectrum.FindLattice(); isLattice {
		maxGap = 0.15 // Checks and dots have up to 0.07, and crosses that became dots 0.22.
	}
	var gaps []float32
	for index := range min(garmentCount, samples.getCount()) {
		photo := samples.getPhoto(index)
		interior := c.selectInterior(photo)
		if interior.ComputeMean()*float32(len(interior.Values)) < float32(c.PlaneSize*c.PlaneSize) {
			continue
		}
		expected := c.averagePeriods(samples.getSketch(index), interior)
		measureMatch := func(style drawer) float32 {
			return matchPeriods(expected, c.averagePeriods(style.Draw(photo, uint64(index)), interior))
		}
		gaps = append(gaps, measureMatch(teacher)-measureMatch(shared))
	}
	if len(gaps) == 0 {
		return fidelity.Difference{}
	}
	return fidelity.Difference{Loss: float64(plane.ComputeQuantile(gaps, 0.5) / maxGap), Description: "a repeating pattern of another shape"}
}

// averagePeriods returns the mean of all squares of PlaneSize pixels of sketch under interior, relative to its mean ink.
func (c *Config) averagePeriods(sketch []uint8, interior plane.Plane) plane.Plane {
	const sigma = 0.8 // Thin lines match at any offset below a pixel.
	ink := plane.DecodeBytes(sketch, c.ImageSize)[0].Blur(sigma)
	mean, _ := ink.ComputeWeightedMoments(interior)
	sums, counts := plane.New(c.PlaneSize, c.PlaneSize), plane.New(c.PlaneSize, c.PlaneSize)
	for pixel, weight := range interior.Values {
		index := pixel/c.ImageSize%c.PlaneSize*c.PlaneSize + pixel%c.ImageSize%c.PlaneSize
		sums.Values[index], counts.Values[index] = sums.Values[index]+weight*(ink.Values[pixel]-mean), counts.Values[index]+weight
	}
	return sums.CombineValues(counts, func(sum, count float32) float32 { return sum / max(count, 1) })
}

// matchPeriods returns the largest share of the variance of first that a cyclic shift of second explains.
func matchPeriods(first, second plane.Plane) float32 {
	size, highest := first.Width, float32(0)
	for shiftX := range size {
		shifted := plane.Generate(size, 2*size, func(x, y int) float32 { return second.Values[y%size*size+(x+shiftX)%size] })
		for shiftY := range size {
			highest = max(highest, nn.ComputeDotProduct(first.Values, shifted.Values[shiftY*size:][:size*size]))
		}
	}
	return highest * highest / float32(sumSquares(first.Values)*sumSquares(second.Values)+1e-9)
}
