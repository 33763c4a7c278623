package vectorizer

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// chooseLines keeps the lines with few pens unless they distort ink and the measured lines are closer, as where a blend has dark
// and faint lines side by side. It returns the rendering of its choice.
func (p *sketchParts) chooseLines(ink plane.Plane) plane.Plane {
	rendered := rasterizePlane(p.buildDrawing(0), ink)
	distortion := computeDistortion(rendered, ink)
	if distortion <= 1 || p.measuredLines == nil {
		return rendered
	}
	measured := *p
	measured.lines = p.measuredLines
	if candidate := rasterizePlane(measured.buildDrawing(0), ink); computeDistortion(candidate, ink) < distortion {
		*p, rendered = measured, candidate
	}
	return rendered
}

// computeDistortion exceeds 1 if rendered misplaces too much of ink, or gains or loses too many of its dark pixels.
func computeDistortion(rendered, ink plane.Plane) float64 {
	const maxMisplacedShare, maxUnmatchedShare, minLineInk, darkQuantile = 0.24, 0.04, 0.1, 0.9
	var inks histogram
	var misplacedInk, totalInk float64
	difference := rendered.CombineValues(ink, func(drawn, expected float32) float32 { return drawn - expected }).Blur(1)
	for index, value := range ink.Values {
		misplacedInk, totalInk = misplacedInk+math.Abs(float64(difference.Values[index])), totalInk+float64(value)
		if value > minLineInk {
			inks.addValue(value)
		}
	}
	threshold := max(inks.computeQuantile(darkQuantile)/2, minLineInk/2)
	isDrawn, isExpected := rendered.SelectAbove(threshold), ink.SelectAbove(threshold)
	unmatchedShare := (computeUnmatchedShare(isDrawn, isExpected) + computeUnmatchedShare(isExpected, isDrawn)) / 2
	return max(misplacedInk/max(totalInk, 1)/maxMisplacedShare, unmatchedShare/maxUnmatchedShare)
}

// computeUnmatchedShare returns the share of mask that is over 1 pixel away from other.
func computeUnmatchedShare(mask, other plane.Plane) float64 {
	return float64(multiplyPlanes(mask, dilatePlane(other, 1).Invert()).ComputeMean() / max(mask.ComputeMean(), 1e-6))
}

// isFaithful reports whether rendered shows the same picture as ink, which is part of a sketch of the given size. A blur in
// proportion to that size hides the differences in fine textures. The pixels of isOmitted do not count.
func isFaithful(rendered, ink, isOmitted plane.Plane, size int) bool {
	const sizePerSigma, maxRMSError, minCountedInk = 160, 0.105, 0.04
	sigma := float64(size) / sizePerSigma
	const darkInk = 0.85 // Darker inks look alike, and shapes turn the darkest into black.
	difference := rendered.CombineValues(ink, func(drawn, expected float32) float32 {
		return plane.Clamp(drawn, 0, darkInk) - plane.Clamp(expected, 0, darkInk)
	}).MultiplyValues(isOmitted.Invert()).Blur(sigma)
	inkedShare := ink.Blur(sigma).SelectAbove(minCountedInk).ComputeMean()
	return multiplyPlanes(difference, difference).ComputeMean() <= maxRMSError*maxRMSError*inkedShare
}
