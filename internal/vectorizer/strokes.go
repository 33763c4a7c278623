package vectorizer

import (
	"cmp"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/curve"
)

// A stroke whose mass times contrast is below minStrokeEnergy is a speck. The limit falls for lengths above maxSpeckLength, because
// a small share of a hatch in a blend gives long faint lines.
const minStrokeEnergy, maxSpeckLength = 0.35, 8

// stroke is a part of a line with one width and one ink.
type stroke struct {
	curve.Shape
	// lineLength is the length of the whole line.
	lineLength float64
}

func (l line) slice(start, end int) line { return line{l.points[start:end], l.samples[start:end]} }

func (l line) computeQuantile(getValue func(*sample) float64, fraction float64) float64 {
	const maxValueCount = 32
	var values []float64
	for i := 0; i < len(l.samples); i += 1 + len(l.samples)/maxValueCount {
		values = append(values, getValue(&l.samples[i]))
	}
	return computeQuantile(values, fraction)
}

// splitByWeight splits l recursively where two constant weights fit much better than one. Neither SVG nor PDF has strokes of
// varying width.
func (l line) splitByWeight() []line {
	const minSampleCount, minErrorReduction, minRatio = 8, 3.0, 1.3
	sums := make([]float64, len(l.samples)+1)
	for i, sample := range l.samples {
		sums[i+1] = sums[i] + 2*(sample.radius+0.1)*sample.contrast
	}
	count := len(l.samples)
	bestIndex, bestReduction := 0, minErrorReduction
	for index := minSampleCount; index < count-minSampleCount; index++ {
		before, after := sums[index]/float64(index), (sums[count]-sums[index])/float64(count-index)
		reduction := (before - after) * (before - after) * float64(index*(count-index)) / float64(count) / max(before, after, 1)
		if reduction > bestReduction && max(before, after) > minRatio*min(before, after) {
			bestIndex, bestReduction = index, reduction
		}
	}
	if bestIndex == 0 {
		return []line{l}
	}
	return append(l.slice(0, bestIndex+1).splitByWeight(), l.slice(bestIndex, count).splitByWeight()...)
}

// convertToStroke chooses the width that conserves the ink of l.
func (l line) convertToStroke() (result stroke, isVisible bool) {
	var mass, radius float64
	for _, sample := range l.samples {
		mass, radius = mass+sample.mass, radius+sample.radius/float64(len(l.samples))
	}
	background := l.computeQuantile(func(s *sample) float64 { return s.background }, 0.5)
	contrast := l.computeQuantile(func(s *sample) float64 { return s.contrast }, 0.65)
	length := l.points.ComputeLength()
	// The pixels blur a thin line, which is therefore narrower and darker than it appears. A faint one stays faint.
	thinness := min(max(2-mass/(max(contrast, 0.03)*(length+1)), 0)/0.6, 1)
	contrast *= 1 + 0.25*thinness*min(max(contrast-0.35, 0)/0.25, 1)
	ink := selectShapeInk(background + max(0.03, contrast))
	contrast = max(0.03, float64(ink)/math.MaxUint8-background)
	if mass*contrast*max(1, length*length/(maxSpeckLength*maxSpeckLength)) < minStrokeEnergy {
		return stroke{}, false
	}
	width := (math.Sqrt(length*length+math.Pi*mass/contrast) - length) * 2 / math.Pi // The area is width × length plus the caps.
	width = min(width, 2.4*radius+0.8)
	fit := curve.FitOptions{Tolerance: 0.38 + 0.02*width, SmoothingCount: 2 + 0.15*width, CornerCount: 4 + int(width/4)}
	shape := curve.Shape{Paths: []curve.Path{curve.FitPath(l.points, fit)}, Width: width, Ink: ink}
	return stroke{Shape: shape}, true
}

// convertToStrokes returns the strokes from the lightest to the darkest, so that none covers a darker one.
func convertToStrokes(lines []line) (strokes []stroke) {
	for _, whole := range lines {
		length := whole.points.ComputeLength()
		for _, part := range whole.splitByWeight() {
			if converted, isVisible := part.convertToStroke(); isVisible {
				converted.lineLength = length
				strokes = append(strokes, converted)
			}
		}
	}
	slices.SortStableFunc(strokes, func(first, second stroke) int { return cmp.Compare(first.Ink, second.Ink) })
	return strokes
}

func selectLongStrokes(strokes []stroke, minLineLength float64) []stroke {
	return slices.DeleteFunc(slices.Clone(strokes), func(candidate stroke) bool { return candidate.lineLength < minLineLength })
}

func listShapes(strokes []stroke) []curve.Shape {
	shapes := make([]curve.Shape, len(strokes))
	for i := range strokes {
		shapes[i] = strokes[i].Shape
	}
	return shapes
}

// widenStrokes returns strokes in black and wider by extraWidth, for a mask of their surroundings.
func widenStrokes(strokes []stroke, extraWidth float64) curve.Drawing {
	shapes := listShapes(strokes)
	for i := range shapes {
		shapes[i].Width, shapes[i].Ink = shapes[i].Width+extraWidth, math.MaxUint8
	}
	return curve.Drawing{{Shapes: shapes}}
}
