package vectorizer

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// findSilhouette returns the softened mask of the regions that the ink encloses.
func findSilhouette(ink plane.Plane) plane.Plane {
	const maxGapRadius, minEnclosedShare, minClosedShare = 3, 0.9, 0.55
	isInked := ink.CombineValues(dilatePlane(ink, 1), func(value, peak float32) float32 {
		return plane.ConvertBool(value > 0.12 && value > 0.4*peak)
	})
	// Each way to bridge gaps also bridges the slit between two legs, so it is only used if the outline leaks.
	enclosed := isInked.FillHoles(math.MaxInt)
	if spans := fillSpans(isInked); enclosed.ComputeMean() < minEnclosedShare*spans.ComputeMean() {
		closed := erodePlane(dilatePlane(isInked, maxGapRadius).FillHoles(math.MaxInt), maxGapRadius)
		if closed.ComputeMean() < minClosedShare*spans.ComputeMean() {
			enclosed = applyFunction(kernel.Maximum, kernel.Constants{}, spans, closed)
		} else if enclosed.ComputeMean() < minEnclosedShare*closed.ComputeMean() {
			enclosed = closed
		}
	}
	return openPlane(enclosed, 2).Blur(0.7) // The opening removes thin strokes that enclose nothing.
}

// fillSpans returns the pixels with ink to their left and to their right. They are inside a garment that the photo cuts off.
func fillSpans(isInked plane.Plane) plane.Plane {
	spans := plane.New(isInked.Width, isInked.Height)
	for y := range isInked.Height {
		row := isInked.GetRow(y)
		if start := slices.Index(row, 1); start >= 0 {
			end := len(row)
			for row[end-1] == 0 {
				end--
			}
			for x := start; x < end; x++ {
				spans.GetRow(y)[x] = 1
			}
		}
	}
	return spans
}
