package vectorizer

import (
	"cmp"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// A stroke has one ink, so it averages away the dark spots on a gray line: the dots of a stipple, or the crossings of a faint hatch.
// Such a spot also breaks the line, which is segmented relative to its local peak.

// openAlongLines removes the features that contain no straight segment of 5 pixels, in any of 8 directions.
func openAlongLines(ink plane.Plane) plane.Plane {
	result, width := plane.New(ink.Width, ink.Height), ink.Width
	eroded, opened := make([]float32, len(ink.Values)), make([]float32, len(ink.Values))
	for _, offsets := range [][2]int{
		{1, 2}, {width, 2 * width}, {width + 1, 2*width + 2}, {width - 1, 2*width - 2},
		{1, width + 2}, {1, width - 2}, {width, 2*width + 1}, {width, 2*width - 1},
	} {
		reduceNeighbors(kernel.Minimum, eroded, ink.Values, ink.Values, offsets[0])
		reduceNeighbors(kernel.Minimum, eroded, eroded, ink.Values, offsets[1])
		reduceNeighbors(kernel.Maximum, opened, eroded, eroded, offsets[0])
		reduceNeighbors(kernel.Maximum, opened, opened, eroded, offsets[1])
		kernel.ApplyFlat(kernel.Maximum, kernel.Constants{}, result.Values, result.Values, opened)
	}
	return result
}

// spot is a short stroke, and the pixels that it replaces.
type spot struct {
	*stroke
	indexes []int32
	// lineInks has the ink without the spot for each of indexes.
	lineInks []float32
}

// findSpots returns the spots beside outline, from the most visible to the least.
func findSpots(ink plane.Plane, outline []*stroke) (spots []spot) {
	const minExcess, minPeakExcess = 0.12, 0.2
	lineInk, isOutline := openAlongLines(ink), rasterizePlane(widenStrokes(outline, 2), ink)
	excess := subtractPlanes(ink, lineInk)
	for _, indexes := range multiplyPlanes(excess, isOutline.Invert()).SelectAbove(minExcess).FindComponents() {
		if found := (spot{stroke: fitSpot(indexes, ink, excess), indexes: indexes}); found.contrast > minPeakExcess {
			for _, index := range indexes {
				found.lineInks = append(found.lineInks, lineInk.Values[index])
			}
			spots = append(spots, found)
		}
	}
	slices.SortStableFunc(spots, func(first, second spot) int {
		return cmp.Compare(second.computeMass()*second.contrast, first.computeMass()*first.contrast)
	})
	return spots
}

// separateSpots returns the strokes of spots, and ink without them.
func separateSpots(ink plane.Plane, spots []spot) (strokes []*stroke, remainder plane.Plane) {
	remainder = clonePlane(ink)
	for _, current := range spots {
		copied := *current.stroke
		strokes = append(strokes, &copied)
		for i, index := range current.indexes {
			remainder.Values[index] = current.lineInks[i]
		}
	}
	return groupInks(strokes), remainder
}

// fitSpot returns a straight stroke with the peak, the mass and the principal axis of excess at indexes.
func fitSpot(indexes []int32, ink, excess plane.Plane) *stroke {
	const minLength = 0.2 // Some editors drop a path without a length.
	// The round caps add to the length, and the faint border of a spot is not in indexes.
	const lengthFactor, massFactor = 0.7, 1.3
	var mass, sumXX, sumXY, sumYY float64
	var sum curve.Point
	peakIndex := indexes[0]
	for _, index := range indexes {
		weight, x, y := float64(excess.Values[index]), float64(int(index)%ink.Width)+0.5, float64(int(index)/ink.Width)+0.5
		mass, sum = mass+weight, sum.Add(curve.Point{X: x, Y: y}.Scale(weight))
		sumXX, sumXY, sumYY = sumXX+weight*x*x, sumXY+weight*x*y, sumYY+weight*y*y
		if excess.Values[index] > excess.Values[peakIndex] {
			peakIndex = index
		}
	}
	center, contrast := sum.Scale(1/mass), float64(excess.Values[peakIndex])
	varianceGap, covariance := (sumXX-sumYY)/mass-center.X*center.X+center.Y*center.Y, 2*(sumXY/mass-center.X*center.Y)
	// A segment adds a twelfth of its squared length to the variance along it.
	length := max(minLength, lengthFactor*math.Sqrt(12*math.Hypot(varianceGap, covariance)))
	sine, cosine := math.Sincos(math.Atan2(covariance, varianceGap) / 2)
	offset := curve.Point{X: cosine, Y: sine}.Scale(length / 2)
	path := curve.FitPath(curve.Polyline{center.Subtract(offset), center.Add(offset)}, curve.FitOptions{CornerCount: 1})
	peak := float64(ink.Values[peakIndex])
	shape := curve.Shape{Paths: []curve.Path{path}, Width: computeWidth(length, massFactor*mass/contrast), Ink: quantizeInk(peak)}
	return &stroke{Shape: shape, length: length, lineLength: length, background: peak - contrast, contrast: contrast}
}

// areCleanCrossings reports whether lines are long, and most of spots are no darker than two of them together. A clean cross-hatch
// is easier to edit without a stroke for each crossing.
func areCleanCrossings(spots []spot, lines []*stroke) bool {
	const minMeanLength = 25
	var totalLength float64
	for _, current := range lines {
		totalLength += current.length
	}
	crossingCount := 0
	for _, current := range spots {
		if current.contrast <= current.background {
			crossingCount++
		}
	}
	return totalLength >= minMeanLength*float64(len(lines)) && 2*crossingCount > len(spots)
}
