package vectorizer

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

// findSilhouette returns the softened mask of the regions that the ink encloses.
func findSilhouette(ink plane.Plane) plane.Plane {
	const maxGapRadius, minEnclosedShare = 3, 0.9
	isInked := ink.CombineValues(dilatePlane(ink, 1), func(value, peak float32) float32 {
		return plane.ConvertBool(value > 0.12 && value > 0.4*peak)
	})
	// Closing gaps also closes the slit between two legs, so it is only used if the outline leaks.
	enclosed := isInked.FillHoles(math.MaxInt)
	closed := erodePlane(dilatePlane(isInked, maxGapRadius).FillHoles(math.MaxInt), maxGapRadius)
	if enclosed.ComputeMean() < minEnclosedShare*closed.ComputeMean() {
		enclosed = closed
	}
	return openPlane(enclosed, 2).Blur(0.7) // The opening removes thin strokes that enclose nothing.
}
