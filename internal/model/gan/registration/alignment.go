package registration

import "github.com/sketchmix/sketchmix/internal/model/gan/plane"

// profileRadius is the largest distance from the outline, in half pixels, that an inkProfile distinguishes.
const profileRadius = 12

// inkProfile accumulates the ink of sketches by signed distance from the garment's outline.
type inkProfile struct{ sums, counts [2*profileRadius + 1]float64 }

func (p *inkProfile) addPair(mask, sketch plane.Plane) {
	mask = mask.SelectAbove(0.5)
	outside, inside := mask.ComputeDistances(), mask.Invert().ComputeDistances()
	for index, ink := range sketch.Values {
		bin := int(plane.Clamp(2*(inside.Values[index]-outside.Values[index])+profileRadius+0.5, 0, 2*profileRadius))
		p.sums[bin] += float64(ink)
		p.counts[bin]++
	}
}

// computeExplainedVariance returns the sum of squares of the ink that the distance explains.
func (p *inkProfile) computeExplainedVariance() float64 {
	var squareSum, totalSum, totalCount float64
	for bin, sum := range p.sums {
		squareSum, totalSum, totalCount = squareSum+sum*sum/max(1, p.counts[bin]), totalSum+sum, totalCount+p.counts[bin]
	}
	return squareSum - totalSum*totalSum/max(1, totalCount)
}

// AlignmentTest decides from a sample of pairs whether a style needs registration. It does not ask whether ink lies on the
// outline, because a halo or an offset line is part of a style. It asks whether registration makes the ink more predictable
// from the outline.
type AlignmentTest struct{ asDrawn, registered inkProfile }

// AddPair adds the garment's mask, the sketch, and the warp of the photo onto the sketch.
func (t *AlignmentTest) AddPair(mask, sketch plane.Plane, warp *Warp) {
	size := min(workingSize, sketch.Width)
	mask, sketch = mask.Resize(size, size), sketch.Resize(size, size)
	t.asDrawn.addPair(mask, sketch)
	t.registered.addPair(warp.Apply(mask)[0], sketch)
}

// ComputeAlignment returns the explained variance as drawn, relative to that after registration.
func (t *AlignmentTest) ComputeAlignment() float64 {
	return (t.asDrawn.computeExplainedVariance() + 1e-6) / (t.registered.computeExplainedVariance() + 1e-6)
}
