package vectorizer

import (
	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// traceGaps returns a flat fill for each gap between strokes in which rendered is lighter than all of ink nearby, as where a marker's
// lines merge. It returns none if their area is below maxLostArea, and omits those that would exceed limit. A fill's lineLength is
// its diagonal, so that it is removed with the strokes of its size.
func traceGaps(rendered, ink plane.Plane, limit nodeLimit) (fills []*stroke) {
	const minLostInk, minLostInkAtBorder, minLostPixelCount = 0.13, 0.08, 2
	lightest := erodePlane(ink, shiftRadius)
	isLost := subtractPlanes(lightest, rendered).SelectAbove(minLostInk)
	if float64(isLost.ComputeMean())*float64(len(ink.Values)) < maxLostArea {
		return nil
	}
	tones := dilatePlane(lightest, shiftRadius)
	for _, gap := range subtractPlanes(tones, rendered).SelectAbove(minLostInkAtBorder).FindComponents() {
		var lostIndexes []int32
		for _, index := range gap {
			if isLost.Values[index] > 0 {
				lostIndexes = append(lostIndexes, index)
			}
		}
		if len(lostIndexes) < minLostPixelCount {
			continue
		}
		shapes := traceGap(gap, tones, computeMedianAt(tones, lostIndexes), computeMedianAt(ink, lostIndexes))
		if remaining := limit.subtractShapes(shapes); len(shapes) > 0 && !remaining.isExceeded() {
			low, high := curve.Drawing{{Shapes: shapes}}.ComputeBounds()
			fills, limit = append(fills, &stroke{Shape: shapes[0], lineLength: high.Subtract(low).GetLength()}), remaining
		}
	}
	return sortByInk(fills)
}

func computeMedianAt(source plane.Plane, indexes []int32) float32 {
	var values histogram
	for _, index := range indexes {
		values.addValue(source.Values[index])
	}
	return values.computeMedian()
}

// traceGap returns at most one fill with the given ink. It covers the pixels at indexes, and extends under the strokes around them
// where tones is near gapTone or above it.
func traceGap(indexes []int32, tones plane.Plane, gapTone, ink float32) []curve.Shape {
	const overlapRadius, borderShare, padding = 2, 0.6, 6
	left, top, right, bottom := tones.Width, tones.Height, 0, 0
	for _, index := range indexes {
		x, y := int(index)%tones.Width, int(index)/tones.Width
		left, top, right, bottom = min(left, x-padding), min(top, y-padding), max(right, x+padding), max(bottom, y+padding)
	}
	isGap := plane.New(right-left+1, bottom-top+1)
	for _, index := range indexes {
		isGap.GetRow(int(index)/tones.Width - top)[int(index)%tones.Width-left] = 1
	}
	capped := plane.Generate(isGap.Width, isGap.Height, func(x, y int) float32 { return min(tones.GetRow(top + y)[left+x], gapTone) })
	options := fillOptions{minArea: 2, fit: curve.FitOptions{Tolerance: 0.5, SmoothingCount: 1.6, CornerCount: 4}}
	shapes := appendFill(nil, multiplyPlanes(capped, dilatePlane(isGap, overlapRadius)).Blur(0.6), borderShare*gapTone, ink, options)
	return curve.Drawing{{Shapes: shapes}}.Transform(1, curve.Point{X: float64(left), Y: float64(top)})[0].Shapes
}
