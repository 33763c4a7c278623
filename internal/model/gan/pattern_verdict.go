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
	_, isLattice := spectrum.FindLattice()
	if isLattice {
		maxGap = 0.18 // Checks, dots and dashes have up to 0.17, and crosses or triangles that became dots mostly 0.29 or more.
	}
	var gaps []float32
	for index := range min(garmentCount, samples.getCount()) {
		photo := samples.getPhoto(index)
		interior := c.selectInterior(photo)
		if interior.ComputeMean()*float32(len(interior.Values)) < float32(c.PlaneSize*c.PlaneSize) {
			continue
		}
		expected := c.averagePeriods(c.filterPattern(samples.getSketch(index), isLattice), interior)
		measureMatch := func(style drawer) float32 {
			return matchPeriods(expected, c.averagePeriods(c.filterPattern(style.Draw(photo, uint64(index)), isLattice), interior))
		}
		gaps = append(gaps, measureMatch(teacher)-measureMatch(shared))
	}
	if len(gaps) == 0 {
		return fidelity.Difference{}
	}
	return fidelity.Difference{Loss: float64(plane.ComputeQuantile(gaps, 0.5) / maxGap), Description: "a repeating pattern of another shape"}
}

// filterPattern returns the ink of sketch, blurred so that thin lines match at any offset below a pixel. Of a lattice it keeps only
// the edges, because its fundamentals have most of the variance and are the same for any shape.
func (c *Config) filterPattern(sketch []uint8, isLattice bool) plane.Plane {
	const lineSigma, fineSigma, coarseSigma = 0.8, 0.6, 2.5
	ink := plane.DecodeBytes(sketch, c.ImageSize)[0]
	if !isLattice {
		return ink.Blur(lineSigma)
	}
	edges := ink.Blur(fineSigma)
	nn.AddScaledValues(edges.Values, edges.Blur(coarseSigma).Values, -1)
	return edges
}

// averagePeriods returns the mean of all squares of PlaneSize pixels of ink under interior, relative to its mean.
func (c *Config) averagePeriods(ink, interior plane.Plane) plane.Plane {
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
