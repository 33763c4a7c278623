// Package vectorizer converts a raster sketch to centerline strokes, fills and shading. Ink is 0 for paper and 1 for black, and
// lengths are in pixels of the sketch. journal/vectorizer.md has the measurements behind the constants.
package vectorizer

import (
	"image"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// The names of the layers, from the bottom to the top.
const (
	// ShadingLayer has nested fills for the ink that is neither flat nor made of strokes.
	ShadingLayer = "shading"
	// WashLayer has the flat fills under the strokes.
	WashLayer = "washes"
	// LineLayer has the strokes other than the outline.
	LineLayer = "lines"
	// FillLayer has the dark regions that are wider than the pen.
	FillLayer = "fills"
	// OutlineLayer has the strokes along the garment's border.
	OutlineLayer = "outline"
)

const (
	// margin is the blank border around the ink. It exceeds the reach of every measurement.
	margin = maxLineRadius + 4
	// minTracedSize is the least size at which a garment's features are larger than the filters. A smaller sketch is enlarged.
	minTracedSize = 64
)

// Vectorize returns the nonempty layers of size×size bytes of ink. It omits the lines shorter than minLineLength, except the outline.
// The tones are simplified until an editor can handle their nodes.
func Vectorize(pixels []uint8, size int, minLineLength float64) curve.Drawing {
	return traceDrawing(pixels, size, minLineLength, editableNodeLimit)
}

// VectorizeForRaster is Vectorize for a drawing that is only rasterized, so its tones keep all their nodes.
func VectorizeForRaster(pixels []uint8, size int, minLineLength float64) curve.Drawing {
	return traceDrawing(pixels, size, minLineLength, noNodeLimit)
}

func traceDrawing(pixels []uint8, size int, minLineLength float64, limit nodeLimit) curve.Drawing {
	whole, scale := plane.DecodeBytes(pixels, size)[0], 1
	if size < minTracedSize {
		scale = 2
		whole = enlargeSharply(whole, scale, 1.3)
	}
	ink, origin := cropInk(whole)
	parts := traceFaithfully(ink, scale*size, limit)
	offset := curve.Point{X: float64(origin.X), Y: float64(origin.Y)}
	return parts.buildDrawing(minLineLength*float64(scale)).Transform(1/float64(scale), offset.Scale(1/float64(scale)))
}

type sketchParts struct {
	shading, washes, fills []curve.Shape
	lines, outline         []*stroke
	// gaps are the fills of traceGaps, above the washes.
	gaps []*stroke
	// measuredLines is the alternative to lines in which each stroke has its own width, and nearly its own ink.
	measuredLines []*stroke
	// isOmitted and isGrainy are those of regions.
	isOmitted plane.Plane
	isGrainy  bool
	// hasFaintGrain is set if the lines show a grain that detectGrain has missed.
	hasFaintGrain bool
}

// traceOptions holds what differs between the attempts at one sketch.
type traceOptions struct {
	// keepsTones takes every region for a tone, even a narrow or black one, or one of merged lines.
	keepsTones bool
	// isFaintGrain takes the tones for grain, whatever detectGrain reports.
	isFaintGrain bool
	// spots are the strokes that separateSpots has removed from the ink.
	spots []*stroke
}

// traceParts takes the result of removeCheckerboard and its silhouette.
func traceParts(ink, silhouette plane.Plane, options traceOptions, limit nodeLimit) (parts sketchParts) {
	outline, penWidth := traceOutline(ink, silhouette, options.keepsTones)
	parts.outline = assignPens(convertToStrokes(outline, false), outlineWidthRatio, false)
	wide := findRegions(ink, rasterizePlane(widenStrokes(parts.outline, 0.5), ink), penWidth, options)
	parts.fills, parts.isOmitted, parts.isGrainy = wide.traceSolids(ink), wide.isOmitted, wide.isGrainy
	traced := traceLines(ink, parts.outline, wide)
	isDense := areLinesDense(traced, silhouette)
	lines := convertToStrokes(traced, isDense)
	parts.hasFaintGrain = !wide.isGrainy && hasFaintGrain(lines)
	parts.measuredLines = copyWithMeasuredInks(lines)
	parts.lines = assignPens(removeSmudges(lines), lineWidthRatio, isDense)
	darkenOutline(parts.outline, parts.lines)
	if len(options.spots) > 0 {
		parts.lines, parts.measuredLines = sortByInk(append(parts.lines, options.spots...)), sortByInk(append(parts.measuredLines, options.spots...))
	}
	switch {
	case wide.isGrainy:
		parts.lines, parts.measuredLines = selectLongStrokes(parts.lines, minLineLengthOnGrain), nil
		grain := removeStrokes(ink, wide.tones, slices.Concat(parts.outline, parts.lines))
		traceTones := traceGrain
		if options.isFaintGrain {
			traceTones = traceFaintGrain
		}
		parts.shading = traceTones(multiplyPlanes(grain, limitToOutline(silhouette, parts.outline)), limit.countToneNodes(parts.listOtherShapes()))
	case wide.hasShading:
		tones := multiplyPlanes(wide.tones.Blur(0.7), limitToOutline(silhouette, parts.outline))
		parts.shading = traceShading(tones, limit.countToneNodes(parts.listOtherShapes()))
	case len(wide.washes) > 0:
		parts.washes = wide.traceWashes(limitToOutline(silhouette, parts.outline))
	}
	return parts
}

// listOtherShapes returns the most shapes that a drawing can have besides its tones.
func (p sketchParts) listOtherShapes() []curve.Shape {
	lines := p.lines
	if len(p.measuredLines) > len(lines) {
		lines = p.measuredLines
	}
	return slices.Concat(p.fills, listShapes(lines), listShapes(p.outline))
}

func (p sketchParts) listAllShapes() (shapes []curve.Shape) {
	for _, layer := range p.buildDrawing(0) {
		shapes = append(shapes, layer.Shapes...)
	}
	return shapes
}

func (p sketchParts) buildDrawing(minLineLength float64) curve.Drawing {
	return slices.DeleteFunc(curve.Drawing{
		{Name: ShadingLayer, Shapes: p.shading},
		{Name: WashLayer, Shapes: slices.Concat(p.washes, listShapes(selectLongStrokes(p.gaps, minLineLength)))},
		{Name: LineLayer, Shapes: listShapes(selectLongStrokes(p.lines, minLineLength))},
		{Name: FillLayer, Shapes: p.fills},
		{Name: OutlineLayer, Shapes: listShapes(p.outline)},
	}, func(layer curve.Layer) bool { return len(layer.Shapes) == 0 })
}

// cropInk returns the bounding box of the visible ink with a margin, and the position of its first pixel.
func cropInk(whole plane.Plane) (plane.Plane, image.Point) {
	bounds := whole.SelectAbove(minToneInk).FindBounds()
	cropped := plane.New(bounds.Dx()+2*margin, bounds.Dy()+2*margin)
	for y := range bounds.Dy() {
		copy(cropped.GetRow(margin + y)[margin:], whole.GetRow(bounds.Min.Y + y)[bounds.Min.X:bounds.Max.X])
	}
	return cropped, bounds.Min.Sub(image.Pt(margin, margin))
}

// removeCheckerboard blurs wide dark strokes. Generators leave a pattern with a period of 2 pixels in them, which would split their
// skeletons.
func removeCheckerboard(ink plane.Plane) plane.Plane {
	weights := dilatePlane(ink.Blur(1.5), 2)
	kernel.ApplyFlat(kernel.Combine, kernel.Constants{10, 0, -6.5}, weights.Values, weights.Values, weights.Values)
	kernel.ApplyFlat(kernel.Clamp, kernel.Constants{0, 1}, weights.Values, weights.Values)
	return mixPlanes(ink, ink.Blur(0.7), weights)
}
