package blend

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// minCrossHatchScale is the least strokeScale at which measureCrossHatch applies. Its lengths are in pixels at that scale.
const minCrossHatchScale = 4

// measureCrossHatch returns the ink of the nearby lines at each pixel of a dense cross-hatch, and 0 elsewhere. The transport would move
// the ink of its lines into their crossings. See journal/bugs/blended-cross-hatch.md.
func measureCrossHatch(ink plane.Plane) plane.Plane {
	// Lines are up to twice lineRadius wide, and up to twice cellRadius apart. The cells of a cross-hatch cover at least one
	// square of coreRadius, and those between seams almost never do.
	const lineRadius, cellRadius, coreRadius = 2, 6, 12
	hatched := reduceSquares(kernel.Maximum, selectSimilarCells(ink), lineRadius)
	if slices.Max(reduceSquares(kernel.Minimum, hatched, coreRadius).Values) == 0 {
		return plane.New(ink.Width, ink.Height)
	}
	// Without this margin, the transport would draw a black rim around the cross-faded part of a thick outline.
	return reduceSquares(kernel.Maximum, hatched, lineRadius).MultiplyValues(reduceSquares(kernel.Maximum, ink, cellRadius))
}

// selectSimilarCells returns the mask of the small enclosed regions of paper whose area is near the median over their pixels.
func selectSimilarCells(ink plane.Plane) plane.Plane {
	const minLineInk, maxArea, maxAreaRatio = 0.35, 160, 2
	cells := slices.DeleteFunc(ink.SelectAbove(minLineInk).Invert().FindComponents(), func(cell []int32) bool { return len(cell) > maxArea })
	var areas []int // by pixel, largest first
	for _, cell := range cells {
		for range cell {
			areas = append(areas, len(cell))
		}
	}
	mask := plane.New(ink.Width, ink.Height)
	for _, cell := range cells {
		if median := areas[len(areas)/2]; len(cell)*maxAreaRatio >= median && len(cell) <= maxAreaRatio*median {
			for _, index := range cell {
				mask.Values[index] = 1
			}
		}
	}
	return mask
}
