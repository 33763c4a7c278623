package drawing

import (
	"cmp"
	"math"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/proportion"
	"github.com/sketchmix/sketchmix/internal/model/vectorizer"
)

// proportionBlender is a Drawer whose styles can have proportions.
type proportionBlender interface {
	BlendProportions(weights map[string]float64) (proportion.Parameters, error)
}

var _ proportionBlender = (*gan.Generator)(nil)

// selectProportions returns the proportions of a blend, or the identity if format asks for a sketch that is aligned with its photo.
func (g *Generator) selectProportions(weights map[string]float64, format *apiv1.SketchFormat) (proportion.Parameters, error) {
	if blender, isBlender := g.drawer.(proportionBlender); isBlender && !format.GetIsAligned() && !format.GetIsModelFrame() {
		return blender.BlendProportions(weights)
	}
	return proportion.Parameters{}, nil
}

// selectGarment returns the outline if that spans the garment, and otherwise the dark shapes, so that a speck on the backdrop changes no
// garment's size. The border of a fill, or of a wide pen, is not in the outline.
func selectGarment(curves curve.Drawing) curve.Drawing {
	const minInkShare, minOutlineShare, maxSpeckShare = 0.4, 0.9, 0.125
	var shapes, outline []curve.Shape
	for _, layer := range curves {
		if shapes = append(shapes, layer.Shapes...); layer.Name == vectorizer.OutlineLayer {
			outline = layer.Shapes
		}
	}
	darkest := slices.MaxFunc(shapes, func(a, b curve.Shape) int { return cmp.Compare(a.Ink, b.Ink) })
	isFaint := func(shape curve.Shape) bool { return float64(shape.Ink) < minInkShare*float64(darkest.Ink) }
	if shapes = slices.DeleteFunc(shapes, isFaint); len(outline) == 0 {
		return curve.Drawing{{Shapes: shapes}}
	}
	outlineSize := measureSize(outline...)
	shapes = append(slices.DeleteFunc(shapes, func(shape curve.Shape) bool {
		size := measureSize(shape)
		return max(size.X, size.Y) < maxSpeckShare*max(outlineSize.X, outlineSize.Y)
	}), outline...)
	if size := measureSize(shapes...); outlineSize.X >= minOutlineShare*size.X && outlineSize.Y >= minOutlineShare*size.Y {
		shapes = outline
	}
	return curve.Drawing{{Shapes: shapes}}
}

func measureSize(shapes ...curve.Shape) curve.Point {
	low, high := curve.Drawing{{Shapes: shapes}}.ComputeBounds()
	return high.Subtract(low)
}

// applyProportions warps curves in the model's pixels, and keeps the outline's width. It shrinks a garment that would leave the frame.
func (f frame) applyProportions(curves curve.Drawing, parameters proportion.Parameters) curve.Drawing {
	const tolerance, frameMargin = 0.1, 2
	if parameters.IsIdentity() || len(curves) == 0 {
		return curves
	}
	garment := selectGarment(curves)
	low, high := garment.ComputeBounds()
	center, halfHeight := low.Add(high).Scale(0.5), max(1, (high.Y-low.Y)/2)
	scale := halfHeight
	mapPoint := func(point curve.Point) curve.Point {
		offset := point.Subtract(center).Scale(1 / halfHeight)
		offset.X, offset.Y = parameters.MapPoint(offset.X, offset.Y)
		return center.Add(offset.Scale(scale))
	}
	warpedLow, warpedHigh := garment.Warp(mapPoint, tolerance).ComputeBounds()
	frameLeft := (float64(f.modelSize)-f.sourceWidth)/2 + frameMargin
	leftRoom, rightRoom := center.X-min(low.X, frameLeft), max(high.X, float64(f.modelSize)-frameLeft)-center.X
	scale *= min(1, max(leftRoom, 1)/max(center.X-warpedLow.X, 1), max(rightRoom, 1)/max(warpedHigh.X-center.X, 1))
	warped := curves.Warp(mapPoint, tolerance)
	// A narrower garment crowds its inner lines, which would darken a hatch.
	widthFactor, _ := parameters.MapPoint(1, 0)
	for _, layer := range warped {
		for i := 0; i < len(layer.Shapes) && layer.Name == vectorizer.LineLayer; i++ {
			layer.Shapes[i].Width *= math.Sqrt(widthFactor) * scale / halfHeight
		}
	}
	return warped
}
