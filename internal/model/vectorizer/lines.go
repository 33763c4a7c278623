package vectorizer

import (
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// sampleSpacing is the largest distance between the points of a polyline that is measured or fitted.
const sampleSpacing = 0.7

// lineTracer finds the centerlines of a sketch.
type lineTracer struct {
	// background has the sketch's resolution, and contrast is the ink above it on the grid.
	background, contrast plane.Plane
	mask                 bitmap
}

// sample describes a line at one of its points.
type sample struct {
	radius, contrast, background float64
	// mass is the contrast of the area that is nearest to this sample, times that area.
	mass float64
}

// line has one sample per point.
type line struct {
	points  curve.Polyline
	samples []sample
}

// traceLines returns the lines that are not part of outline or wide.
func traceLines(ink plane.Plane, outline []*stroke, wide regions) []line {
	contrast := subtractPlanes(ink, wide.tones)
	// Lines continue 3 pixels into a solid fill, so that no gap remains.
	solids := dilatePlane(wide.solids, 1)
	isEntry := dilatePlane(ink.CombineValues(solids, func(ink, solid float32) float32 { return plane.ConvertBool(solid < 0.3 && ink > 0.5) }), 3)
	for index, solid := range solids.Values {
		if solid >= 0.3 {
			contrast.Values[index] *= isEntry.Values[index]
		}
	}
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	tracer := lineTracer{background: wide.tones, contrast: enlargePlane(tape, contrast, gridScale)}
	var indexes []int32
	if wide.isGrainy { // Smoothing would join the grain into lines.
		tracer.mask, indexes = segmentLines(contrast, minContrastOnGrain)
	} else {
		tracer.mask, indexes = segmentLines(smoothAlongLines(contrast), minLineContrast)
	}
	isOutline := widenStrokes(outline, 0.5).Transform(gridScale, curve.Point{}).Rasterize(image.Pt(tracer.contrast.Width, tracer.contrast.Height)).Pix
	var lines []line
	for _, points := range tracer.joinBranches(tracer.listBranchEnds(extractSkeleton(tracer.mask, indexes, isOutline))) {
		if !tracer.isOutlineFringe(points, isOutline) {
			points = tracer.connectToOutline(points.Resample(sampleSpacing).Smooth(1.2), isOutline)
			lines = append(lines, tracer.sampleLine(points.Resample(sampleSpacing)))
		}
	}
	tracer.distributeMass(lines, isOutline)
	return lines
}

// isOutlineFringe reports whether points are a short bump on the outline's edge.
func (t *lineTracer) isOutlineFringe(points curve.Polyline, isOutline []uint8) bool {
	const maxLength, reach = 8, 2
	return len(points) < maxLength*gridScale && !slices.ContainsFunc(points, func(point curve.Point) bool {
		index, rowOffset := t.mask.getIndex(point), reach*t.mask.width
		return isOutline[index-reach]|isOutline[index+reach]|isOutline[index-rowOffset]|isOutline[index+rowOffset] == 0
	})
}

// connectToOutline extends each end of a seam that stops just before the outline to it.
func (t *lineTracer) connectToOutline(points curve.Polyline, isOutline []uint8) curve.Polyline {
	const tangentCount, maxDistance, overlap = 6, 3, 0.5
	for side := 0; side < 2 && points.ComputeLength() > maxDashLength && !points.IsClosed(); side++ {
		tip, direction := points[len(points)-1], points.ComputeTangent(len(points)-1, tangentCount)
		for distance := 0.0; distance <= maxDistance; distance += 1.0 / gridScale {
			if isOutline[t.mask.getIndex(tip.Add(direction.Scale(distance)))] != 0 {
				points = append(points, tip.Add(direction.Scale(distance+overlap)))
				break
			}
		}
		slices.Reverse(points)
	}
	return points
}

func (t *lineTracer) sampleLine(points curve.Polyline) line {
	samples := make([]sample, len(points))
	for i, point := range points {
		samples[i] = sample{radius: t.mask.measureRadius(point), contrast: sampleGrid(t.contrast, point), background: samplePlane(t.background, point)}
	}
	return line{points: points, samples: samples}
}

// distributeMass gives each inked pixel of the grid outside the outline to the nearest sample whose line can include it.
// Every second sample is enough for that.
func (t *lineTracer) distributeMass(lines []line, isOutline []uint8) {
	const fringeWidth, minContrast = 1.5, 0.02
	// Strokes overlap where they meet, and specks and haze are dropped. The factor restores part of that ink.
	const overlapFactor = 1.04
	// A claim has a proximity above 1 + an index of samples, so the largest claim wins. A sketch has fewer samples than pixels.
	const indexBits, maxProximity = 20, 1<<11 - 1
	var samples []*sample
	values, width := t.contrast.Values, t.contrast.Width
	claims := make([]uint32, len(values))
	for _, line := range lines {
		for i := len(line.points)%2 ^ 1; i < len(line.points); i += 2 {
			samples = append(samples, &line.samples[i])
			radius := float32(gridScale * line.samples[i].radius)
			reach, owner := radius+gridScale*fringeWidth, uint32(len(samples))
			centerX, centerY := float32(gridScale*line.points[i].X-0.5), float32(gridScale*line.points[i].Y-0.5)
			for y := int(centerY-reach) + 1; y <= int(centerY+reach); y++ {
				squaredY := (float32(y) - centerY) * (float32(y) - centerY)
				halfWidth := float32(math.Sqrt(math.Abs(float64(reach*reach - squaredY))))
				left := int(centerX-halfWidth) + 1
				// The power distance gives a wide line all of its own area.
				offsetX, rowProximity := float32(left)-centerX, maxProximity+2*(radius*radius-squaredY)
				row := claims[y*width+left : y*width+int(centerX+halfWidth)+1]
				for x := range row {
					row[x] = max(row[x], uint32(int32(rowProximity-2*offsetX*offsetX))<<indexBits|owner)
					offsetX++
				}
			}
		}
	}
	for index, claim := range claims {
		if claim != 0 && isOutline[index] == 0 && math.Abs(float64(values[index])) > minContrast {
			samples[claim%(1<<indexBits)-1].mass += overlapFactor * float64(values[index]) / (gridScale * gridScale)
		}
	}
}
