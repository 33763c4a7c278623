package vectorizer

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// minLineLengthOnGrain leaves shorter marks in the grain, where they do not stand out as specks.
const minLineLengthOnGrain = 10

// listLevels returns levelCount equal steps from paper to black. The first step is subdivided, so that no visible tone is rounded to paper.
func listLevels(levelCount int) (inks []float32) {
	step := 1 / float32(levelCount)
	for ink := float32(2 * minToneInk); 1.5*ink < step; ink *= 2 {
		inks = append(inks, ink)
	}
	for level := 1; level <= levelCount; level++ {
		inks = append(inks, float32(level)*step)
	}
	return inks
}

// toneContours holds the borders of the region that is at least about as dark as ink.
type toneContours struct {
	ink      float32
	contours []curve.Polyline
}

// traceToneContours takes ascending inks.
func traceToneContours(tones plane.Plane, inks []float32) (levels []toneContours) {
	lower, darkest := float32(0), slices.Max(tones.Values)
	for _, ink := range inks {
		if threshold := (lower + ink) / 2; threshold < darkest {
			levels, lower = append(levels, toneContours{ink, traceContours(tones, threshold)}), ink
		}
	}
	return levels
}

// fitTones returns one nested shape per level, or false as soon as they have over maxNodeCount nodes.
func fitTones(levels []toneContours, options fillOptions, maxNodeCount int) (shapes []curve.Shape, isComplete bool) {
	for _, level := range levels {
		count := len(shapes)
		if shapes = appendContours(shapes, level.contours, level.ink, options); len(shapes) == count {
			break
		}
		if maxNodeCount -= countNodes(shapes[count:]); maxNodeCount < 0 {
			return nil, false
		}
	}
	return shapes, true
}

func countNodes(shapes []curve.Shape) (count int) {
	for _, shape := range shapes {
		for _, path := range shape.Paths {
			count += 1 + len(path)
		}
	}
	return count
}

// nodeLimit bounds the nodes of a whole drawing, and those of its tones. pathCount bounds only the corrections of a first tracing.
type nodeLimit struct{ totalCount, toneCount, pathCount int }

var editableNodeLimit, noNodeLimit = nodeLimit{2450, 1900, 790}, nodeLimit{math.MaxInt, math.MaxInt, math.MaxInt}

// subtractShapes returns the totalCount and the pathCount that remain beside shapes.
func (l nodeLimit) subtractShapes(shapes []curve.Shape) nodeLimit {
	l.totalCount -= countNodes(shapes)
	for _, shape := range shapes {
		l.pathCount -= len(shape.Paths)
	}
	return l
}

func (l nodeLimit) isExceeded() bool { return l.totalCount < 0 || l.pathCount < 0 }

// countToneNodes returns how many nodes the tones may have beside otherShapes.
func (l nodeLimit) countToneNodes(otherShapes []curve.Shape) int {
	return min(l.toneCount, l.totalCount-countNodes(otherShapes))
}

// traceEditableTones returns nested shapes for the ascending inks, with a coarser fit if they have over allowedCount nodes.
func traceEditableTones(tones plane.Plane, inks []float32, options fillOptions, allowedCount int) []curve.Shape {
	const maxRetryCount, maxTolerance = 5, 1.2
	levels := traceToneContours(tones, inks)
	for retry := 0; ; retry++ {
		if retry == maxRetryCount {
			allowedCount = math.MaxInt
		}
		if shapes, isComplete := fitTones(levels, options, allowedCount); isComplete {
			return shapes
		}
		options.minArea, options.fit.Tolerance = 1.6*options.minArea, min(1.6*options.fit.Tolerance, maxTolerance)
	}
}

// traceShading traces smooth tones, in steps that are too small to show as bands. It omits the steps that only edges have,
// which would blur those edges.
func traceShading(tones plane.Plane, maxNodeCount int) []curve.Shape {
	const levelCount, maxEvenRange, minEvenArea = 32, 0.06, 30
	levels := slices.Insert(listLevels(levelCount), 0, 0)
	evenAreas := make([]int, len(levels))
	for index, toneRange := range measureRanges(tones, 1).Values {
		if toneRange < maxEvenRange {
			evenAreas[findNearestLevel(levels, tones.Values[index])]++
		}
	}
	var inks []float32
	for index, level := range levels {
		if level > 0 && evenAreas[index] >= minEvenArea {
			inks = append(inks, level)
		}
	}
	return traceEditableTones(tones, inks, fillOptions{minArea: 20, fit: curve.FitOptions{Tolerance: 0.5, SmoothingCount: 2.5, CornerCount: 5}}, maxNodeCount)
}

var grainOptions = fillOptions{minArea: 2, fit: curve.FitOptions{Tolerance: 0.5, SmoothingCount: 1, CornerCount: 3}}

// traceGrain traces a texture, which hides the steps between its tones. With too many nodes it first loses levels, because a coarser
// fit removes the texture itself.
func traceGrain(grain plane.Plane, maxNodeCount int) []curve.Shape {
	return traceGrainLevels(grain, 10, 6, maxNodeCount)
}

// traceFaintGrain is traceGrain with steps below the contrast of a faint grain.
func traceFaintGrain(grain plane.Plane, maxNodeCount int) []curve.Shape {
	return traceGrainLevels(grain, 20, 14, maxNodeCount)
}

func traceGrainLevels(grain plane.Plane, levelCount, reducedLevelCount, maxNodeCount int) []curve.Shape {
	if shapes, isComplete := fitTones(traceToneContours(grain, listLevels(levelCount)), grainOptions, maxNodeCount); isComplete {
		return shapes
	}
	return traceEditableTones(grain, listLevels(reducedLevelCount), grainOptions, maxNodeCount)
}

// traceAllTones traces the whole sketch as tones with steep edges.
func traceAllTones(ink plane.Plane) []curve.Shape {
	const scale = 2
	shapes, _ := fitTones(traceToneContours(enlargeSharply(ink, scale, 2), listLevels(12)), grainOptions, math.MaxInt)
	return curve.Drawing{{Shapes: shapes}}.Transform(1.0/scale, curve.Point{})[0].Shapes
}

// selectLevels returns the fewest ascending inks that are close to the visible tones, or nil if they are no few flat ones.
func selectLevels(tones plane.Plane) []float32 {
	const maxLevelCount, maxRMSError = 5, 0.04
	var values histogram
	for index, floor := range erodePlane(tones, 3).Values {
		if floor > minToneInk {
			values.addValue(tones.Values[index])
		}
	}
	for count := 2; count <= maxLevelCount; count++ {
		if levels, rmsError := values.clusterValues(count); rmsError <= maxRMSError {
			return values.prependFaintLevel(levels)
		}
	}
	return nil
}

// traceFlatTones traces all that is inside outline as a few flat tones. It returns no shape if those cannot show ink.
func traceFlatTones(ink plane.Plane, outline []*stroke, marks *markReference, limit nodeLimit) []curve.Shape {
	const scale, outlineRadius = 2, 3
	inside := multiplyPlanes(removeStrokes(ink, openPlane(ink, outlineRadius), outline), limitToOutline(findSilhouette(ink), outline))
	tones := enlargeSharply(inside.Blur(0.5), scale, 2)
	levels := selectLevels(tones)
	if levels == nil {
		return nil
	}
	// Curves are no closer than the quantized pixels, and cost several times as much.
	withPaper := slices.Insert(slices.Clone(levels), 0, 0)
	quantized := tones.MapValues(func(tone float32) float32 { return withPaper[findNearestLevel(withPaper, tone)] }).Resize(ink.Width, ink.Height)
	quantized = mixPlanes(quantized, ink, rasterizePlane(widenStrokes(outline, 2), ink))
	if _, wrongArea := marks.measureWrongAreas(quantized); wrongArea > maxWrongArea {
		return nil
	}
	options := fillOptions{minArea: 12, fit: curve.FitOptions{Tolerance: 1, SmoothingCount: 2, CornerCount: 4}}
	shapes := traceEditableTones(tones, levels, options, limit.countToneNodes(listShapes(outline)))
	return curve.Drawing{{Shapes: shapes}}.Transform(1.0/scale, curve.Point{})[0].Shapes
}

// removeStrokes replaces the ink under strokes and their blurred edges with tones.
func removeStrokes(ink, tones plane.Plane, strokes []*stroke) plane.Plane {
	const edgeWidth = 1.5
	isCovered := rasterizePlane(widenStrokes(strokes, edgeWidth), ink)
	return mixPlanes(ink, applyFunction(kernel.Minimum, kernel.Constants{}, ink, tones), isCovered)
}

// limitToOutline returns factors that are 0 just outside the centerline of the outline, so that no tone shows beyond it.
func limitToOutline(silhouette plane.Plane, outline []*stroke) plane.Plane {
	const blurWidth = 9
	isNear := rasterizePlane(widenStrokes(outline, blurWidth), silhouette)
	return isNear.CombineValues(erodePlane(silhouette, 1), func(isNear, inside float32) float32 {
		return 1 - isNear*plane.Clamp(1.5-2*inside, 0, 1)
	})
}
