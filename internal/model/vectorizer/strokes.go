package vectorizer

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// stroke is a part of a line with one width and one ink.
type stroke struct {
	curve.Shape
	// length is that of this part, and lineLength that of the whole line.
	length, lineLength float64
	// contrast is the ink above background.
	background, contrast float64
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
	const minSampleCount, minErrorReduction, minRatio = 8, 3.0, 1.35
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

// splitByBackground splits l where it crosses the edge of a tone. A stroke is opaque, so one ink would be wrong on either side.
func (l line) splitByBackground() (parts []line) {
	const minSampleCount, minStep = 4, 0.12
	getStep := func(center int) float64 {
		return math.Abs(l.samples[center+2].background - l.samples[center-2].background)
	}
	start := 0
	for index := minSampleCount; index < len(l.samples)-minSampleCount; index++ {
		if step := getStep(index); index-start >= minSampleCount && step > minStep && step >= getStep(index-1) && step > getStep(index+1) {
			parts, start = append(parts, l.slice(start, index+1)), index
		}
	}
	return append(parts, l.slice(start, len(l.samples)))
}

// splitIntoDashes returns the dark parts of l if it has many short, nearly blank gaps, and otherwise l. A generator leaves a trace
// of ink between two dashes, along which the skeleton continues.
func (l line) splitIntoDashes() (dashes []line) {
	const minGapCount, maxGapShare, minGapSampleCount, maxSampleCountPerDash = 3, 0.25, 2, 30
	dashContrast := l.computeQuantile(func(s *sample) float64 { return s.contrast }, 0.8)
	start, gapCount := 0, 0
	appendDash := func(end int) {
		first := slices.IndexFunc(l.samples[start:end], func(s sample) bool { return s.contrast > dashContrast/2 })
		for first >= 0 && l.samples[end-1].contrast <= dashContrast/2 {
			end--
		}
		if first >= 0 && end-start-first > 1 {
			dashes = append(dashes, l.slice(start+first, end))
		}
	}
	for index, current := range l.samples {
		if gapCount++; current.contrast > maxGapShare*dashContrast {
			gapCount = 0
		} else if gapCount == minGapSampleCount {
			appendDash(index)
			start = index
		}
	}
	if appendDash(len(l.samples)); len(dashes) <= minGapCount || len(l.samples) > maxSampleCountPerDash*len(dashes) {
		return []line{l}
	}
	return dashes
}

// areLinesDense reports whether lines are a texture, such as a hatch or a knit, rather than the seams of a garment. Their number and
// spacing already give a texture the contrast of the sketch, so darker and thinner strokes would exaggerate it.
func areLinesDense(lines []line, silhouette plane.Plane) bool {
	const maxMeanSpacing = 12
	var totalLength float64
	for _, current := range lines {
		totalLength += current.points.ComputeLength()
	}
	return maxMeanSpacing*totalLength > float64(silhouette.ComputeMean())*float64(len(silhouette.Values))
}

// convertToStroke chooses the width that conserves the ink of l. It returns nil if l has no ink. isDense is the result of areLinesDense.
func (l line) convertToStroke(isDense bool) *stroke {
	var mass, radius float64
	for _, sample := range l.samples {
		mass, radius = mass+sample.mass, radius+sample.radius/float64(len(l.samples))
	}
	background := l.computeQuantile(func(s *sample) float64 { return s.background }, 0.5)
	getContrast, length := func(s *sample) float64 { return s.contrast }, l.points.ComputeLength()
	var contrast float64
	if isDense {
		const overlapFactor = 1.08 // Dense strokes cross more often than distributeMass allows for.
		contrast, mass = l.computeQuantile(getContrast, 0.55), overlapFactor*mass
	} else {
		// The pixels blur a thin line, which is therefore narrower and darker than it appears. A faint one stays faint.
		contrast = l.computeQuantile(getContrast, 0.65)
		thinness := min(max(1.8-mass/(max(contrast, 0.03)*(length+1)), 0)/0.5, 1)
		contrast *= 1 + 0.25*thinness*min(max(contrast-0.35, 0)/0.25, 1)
	}
	contrast = max(0.03, min(contrast, 1-background))
	if mass <= 0 {
		return nil
	}
	width := min(computeWidth(length, mass/contrast), 2.4*radius+0.8)
	smoothingCount := min(max(length/5, 1.5), 2+min(length/100, 2.5)) + 0.15*width // A button's circle would shrink under a long line's smoothing.
	fit := curve.FitOptions{Tolerance: 0.35 + 0.02*width, SmoothingCount: smoothingCount, CornerCount: 4 + int(width/4)}
	shape := curve.Shape{Paths: []curve.Path{curve.FitPath(l.points, fit)}, Width: width}
	return &stroke{Shape: shape, length: length, background: background, contrast: contrast}
}

// convertToStrokes returns the visible parts of lines. They have no Ink until assignPens.
func convertToStrokes(lines []line, isDense bool) (strokes []*stroke) {
	for _, whole := range lines {
		length := whole.points.ComputeLength()
		var parts []line
		for _, dash := range whole.splitIntoDashes() {
			for _, part := range dash.splitByBackground() {
				parts = append(parts, part.splitByWeight()...)
			}
		}
		for _, part := range parts {
			if converted := part.convertToStroke(isDense); converted != nil {
				converted.lineLength = length
				strokes = append(strokes, converted)
			}
		}
	}
	return strokes
}

func selectLongStrokes(strokes []*stroke, minLineLength float64) []*stroke {
	return slices.DeleteFunc(slices.Clone(strokes), func(candidate *stroke) bool { return candidate.lineLength < minLineLength })
}

func listShapes(strokes []*stroke) []curve.Shape {
	shapes := make([]curve.Shape, len(strokes))
	for i := range strokes {
		shapes[i] = strokes[i].Shape
	}
	return shapes
}

// widenStrokes returns strokes in black and wider by extraWidth, for a mask of their surroundings.
func widenStrokes(strokes []*stroke, extraWidth float64) curve.Drawing {
	shapes := listShapes(strokes)
	for i := range shapes {
		shapes[i].Width, shapes[i].Ink = shapes[i].Width+extraWidth, math.MaxUint8
	}
	return curve.Drawing{{Shapes: shapes}}
}
