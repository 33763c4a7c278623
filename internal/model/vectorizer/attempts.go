package vectorizer

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// Without strokes, a drawing is hard to edit. So only a loss of a whole feature leads to that.
const maxLostAreaWithStrokes = 8 * maxLostArea

// maxLossShare bounds the loss of an attempt with many more shapes, relative to that without them.
const maxLossShare = 0.7

// attempt is one tracing of a sketch, with its differences from the raster.
type attempt struct {
	options  traceOptions
	parts    sketchParts
	rendered plane.Plane
	// distortion is the result of computeDistortion.
	distortion float64
	isFaithful bool
	// wrongArea counts only the marks on tones, which other regions can correct.
	lostArea, wrongArea float64
	// loss exceeds 1 if the ink is distorted, or if lostArea or wrongArea exceeds its maximum.
	loss float64
}

// sketchTracer holds what the attempts at one sketch share.
type sketchTracer struct {
	// ink is part of a sketch of the given size. smoothed is the result of removeCheckerboard.
	ink, smoothed, silhouette plane.Plane
	size                      int
	marks                     *markReference
	limit                     nodeLimit
}

// traceFaithfully returns the most editable parts that show ink, which is part of a sketch of the given size: strokes with fills and
// washes, or else strokes on all tones, or else flat tones within the outline, or else only tones.
func traceFaithfully(ink plane.Plane, size int, limit nodeLimit) sketchParts {
	const maxWrongAreaWithLines = 2 * maxWrongArea
	marks, smoothed := newMarkReference(ink), removeCheckerboard(ink)
	tracer := sketchTracer{ink: ink, smoothed: smoothed, silhouette: findSilhouette(smoothed), size: size, marks: marks, limit: limit}
	hasRegions := size > minTracedSize // In a smaller sketch, no region is wider than a stroke.
	best := tracer.runAttempt(smoothed, traceOptions{})
	if hasRegions && (!best.isFaithful || best.loss > 1) {
		second := tracer.runAttempt(smoothed, traceOptions{keepsTones: true})
		isCloser := second.loss < max(1, maxLossShare*best.loss) && second.lostArea <= max(best.lostArea, maxLostAreaWithStrokes)
		if second.isFaithful && (!best.isFaithful || isCloser) && !blursBoldLines(second.rendered, ink) {
			best = second
		}
	}
	if hasRegions && best.isFaithful {
		best = tracer.retryAsGrain(tracer.retryWithSpots(best))
	}
	if !best.isFaithful || best.lostArea > maxLostAreaWithStrokes {
		return sketchParts{shading: traceAllTones(ink)}
	}
	if best.wrongArea > maxWrongAreaWithLines {
		// Many fine lines would become soft shapes that no editor can handle, so the tones must be flat and much closer.
		flat := sketchParts{shading: traceFlatTones(ink, best.parts.outline, marks, limit), outline: best.parts.outline}
		if len(flat.shading) > 0 {
			if _, wrongArea := marks.measureWrongAreas(rasterizePlane(flat.buildDrawing(0), ink)); wrongArea <= maxWrongArea {
				return flat
			}
		}
	}
	if hasRegions {
		return tracer.fillGaps(best)
	}
	return best.parts
}

// runAttempt traces source, which is smoothed without options.spots.
func (t *sketchTracer) runAttempt(source plane.Plane, options traceOptions) attempt {
	result := attempt{options: options, parts: traceParts(source, t.silhouette, options, t.limit)}
	result.rendered, result.distortion = result.parts.chooseLines(t.ink, t.marks)
	if !result.parts.isGrainy { // Grain has every tone, and another attempt would turn it into strokes.
		result.lostArea = measureLostArea(result.rendered, t.ink)
		_, result.wrongArea = t.marks.measureWrongAreas(result.rendered)
	}
	result.isFaithful = isFaithful(result.rendered, t.ink, result.parts.isOmitted, t.size)
	result.loss = max(result.distortion, result.lostArea/maxLostArea, result.wrongArea/maxWrongArea)
	return result
}

// retryWithSpots traces the dark spots apart from the lines if best distorts the ink, and returns the closer attempt. It exceeds the
// limit only if the spots within it leave a much larger distortion, as in a halftone with a hatch.
func (t *sketchTracer) retryWithSpots(best attempt) attempt {
	if best.distortion <= 1 || best.parts.isGrainy {
		return best
	}
	const nodeCountPerSpot, maxDistortionWithinLimit = 2, 1.2
	spots := findSpots(t.smoothed, best.parts.outline)
	if areCleanCrossings(spots, best.parts.lines) {
		return best
	}
	trySpots := func(selected []spot) (_ attempt, isValid bool) {
		if len(selected) == 0 {
			return attempt{}, false
		}
		strokes, remainder := separateSpots(t.smoothed, selected)
		candidate := t.runAttempt(remainder, traceOptions{keepsTones: best.options.keepsTones, spots: strokes})
		return candidate, candidate.isFaithful && candidate.lostArea <= max(best.lostArea, maxLostArea)
	}
	remaining := t.limit.subtractShapes(best.parts.listAllShapes())
	allowedCount := max(0, min(len(spots), remaining.pathCount, remaining.totalCount/nodeCountPerSpot))
	if candidate, isValid := trySpots(spots[:allowedCount]); isValid && t.isWithinLimit(candidate) && candidate.distortion < best.distortion {
		best = candidate
	}
	if best.distortion > maxDistortionWithinLimit && allowedCount < len(spots) {
		if candidate, isValid := trySpots(spots); isValid && candidate.distortion < maxLossShare*best.distortion {
			return candidate
		}
	}
	return best
}

// retryAsGrain traces the faint marks as tones if best has drawn a grain as strokes or has lost it, and returns the closer attempt.
func (t *sketchTracer) retryAsGrain(best attempt) attempt {
	keepsFeatures := best.lostArea <= maxLostAreaWithStrokes
	if keepsFeatures && !best.parts.hasFaintGrain {
		return best
	}
	allowedWrongArea, allowedError := float64(maxWrongArea), measureSquaredError(best.rendered, t.ink)
	if keepsFeatures { // Otherwise the alternative is traceAllTones, which has no wrong mark.
		wrongArea, _ := t.marks.measureWrongAreas(best.rendered)
		allowedWrongArea = max(allowedWrongArea, wrongArea)
		allowedError *= maxLossShare // Grain is slightly closer even to a smooth tone, but has ragged bands there.
	}
	candidate := t.runAttempt(t.smoothed, traceOptions{keepsTones: best.options.keepsTones, isFaintGrain: true})
	wrongArea, _ := t.marks.measureWrongAreas(candidate.rendered)
	isValid := candidate.isFaithful && t.isWithinLimit(candidate) && candidate.distortion <= max(1, best.distortion) &&
		wrongArea <= allowedWrongArea && measureLostArea(candidate.rendered, t.ink) <= maxLostAreaWithStrokes
	if isValid && measureSquaredError(candidate.rendered, t.ink) < allowedError {
		return candidate
	}
	return best
}

func (t *sketchTracer) isWithinLimit(candidate attempt) bool {
	return !t.limit.subtractShapes(candidate.parts.listAllShapes()).isExceeded()
}

// fillGaps returns the parts of best with the result of traceGaps, unless that distorts the ink.
func (t *sketchTracer) fillGaps(best attempt) sketchParts {
	filled := best.parts
	filled.gaps = traceGaps(best.rendered, t.ink, t.limit.subtractShapes(filled.listAllShapes()))
	if len(filled.gaps) > 0 && computeDistortion(rasterizePlane(filled.buildDrawing(0), t.ink), t.ink) <= max(1, best.distortion) {
		return filled
	}
	return best.parts
}
