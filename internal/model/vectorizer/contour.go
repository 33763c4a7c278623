package vectorizer

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const minBlackInk = 0.92

// crossing is where a contour passes between the pixel at the index inside and the adjacent one at the offset (x, y).
type crossing struct{ inside, x, y int }

// traceContours returns the closed borders of the pixels above level, by marching squares. Holes have the opposite direction.
// The outermost pixels of source must not exceed level.
func traceContours(source plane.Plane, level float32) (contours []curve.Polyline) {
	values, width := source.Values, source.Width
	// Every contour has a crossing to the left of some pixel. isVisited marks those pixels.
	isVisited := make([]bool, len(values))
	var contour curve.Polyline
	for index, value := range values {
		if value <= level || values[index-1] > level || isVisited[index] {
			continue
		}
		contour = contour[:0]
		start := crossing{index, -1, 0}
		for current := start; len(contour) == 0 || current != start; {
			inside, outward, forward := current.inside, current.x+current.y*width, -current.y+current.x*width
			isVisited[inside] = isVisited[inside] || outward == -1
			distance := float64((values[inside] - level) / (values[inside] - values[inside+outward]))
			contour = append(contour, curve.Point{
				X: float64(inside%width) + 0.5 + distance*float64(current.x), Y: float64(inside/width) + 0.5 + distance*float64(current.y),
			})
			switch {
			case values[inside+forward+outward] > level:
				current = crossing{inside + forward + outward, current.y, -current.x}
			case values[inside+forward] > level:
				current.inside += forward
			default:
				current.x, current.y = -current.y, current.x
			}
		}
		contours = append(contours, slices.Concat(contour, contour[:1]))
	}
	return contours
}

func computeArea(contour curve.Polyline) (area float64) {
	for i, point := range contour[1:] {
		area += contour[i].X*point.Y - point.X*contour[i].Y
	}
	return math.Abs(area) / 2
}

// fillOptions controls how a region becomes a shape.
type fillOptions struct {
	// minArea is that of the smallest island or hole. A hole's island is larger, so it is never removed alone.
	minArea float64
	fit     curve.FitOptions
}

// appendFill appends a shape with the given ink for the pixels of source above level, unless there are none.
func appendFill(shapes []curve.Shape, source plane.Plane, level, ink float32, options fillOptions) []curve.Shape {
	return appendContours(shapes, traceContours(source, level), ink, options)
}

func appendContours(shapes []curve.Shape, contours []curve.Polyline, ink float32, options fillOptions) []curve.Shape {
	var paths []curve.Path
	for _, contour := range contours {
		if computeArea(contour) >= options.minArea {
			paths = append(paths, curve.FitPath(contour.Resample(sampleSpacing), options.fit))
		}
	}
	if len(paths) == 0 {
		return shapes
	}
	return append(shapes, curve.Shape{Paths: paths, Ink: selectShapeInk(float64(ink))})
}

// selectShapeInk turns nearly black into black, which prints without a halftone, and in which touching shapes have no seam.
func selectShapeInk(ink float64) uint8 {
	if ink >= minBlackInk {
		return math.MaxUint8
	}
	return quantizeInk(ink)
}

func quantizeInk(ink float64) uint8 { return uint8(math.MaxUint8*min(max(ink, 0), 1) + 0.5) }
