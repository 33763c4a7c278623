package blend

import (
	"image"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// A fill's share of the transport falls from 1 at minFillInk to 0 at fullFillInk. journal/blends-with-fills.md has the measurements.
const minFillInk, fullFillInk = 0.5, 0.65

// measureFills returns the ink of the darkest fill at each pixel: a region of one layer that is wider than a pen. A fill has no
// darker neighbors toward which its ink could move, so the transport would amplify its noise into blotches. A dense cross-hatch
// counts as a fill. spreads is the result of computeInkRanges.
func measureFills(tape *nn.Tape, layers []Layer, spreads plane.Plane, strokeScale int) plane.Plane {
	// The lengths are in pixels at a strokeScale of 4.
	scaleLength := func(length int) int { return (length*strokeScale + 2) / 4 }
	// A fill has a core that survives an erosion by coreRadius. A thick outline has one too, so within outlineDepth of the garment's
	// border the layers must also differ throughout spreadRadius.
	noiseSigma, coreRadius, outlineDepth, spreadRadius := 0.2*float64(strokeScale), scaleLength(3), scaleLength(10), scaleLength(4)
	// The core grows by up to growthRadius into tips and corners, but not into lines that an opening by lineRadius removes.
	growthRadius, lineRadius, edgeRadius := scaleLength(12), scaleLength(2), scaleLength(2)
	limits := reduceSquares(kernel.Minimum, selectEnclosedPixels(layers), outlineDepth)
	combinePlanes(kernel.Maximum, limits, reduceSquares(kernel.Minimum, spreads, spreadRadius))
	fills := plane.New(spreads.Width, spreads.Height)
	for _, layer := range layers {
		if strokeScale >= minCrossHatchScale {
			reach := layer.computeReach()
			combinePlanes(kernel.Maximum, fills, measureCrossHatch(layer.Ink).MapValues(func(ink float32) float32 { return reach * ink }))
		}
		ink := plane.New(spreads.Width, spreads.Height)
		nn.AddScaledValues(ink.Values, tape.Blur(wrapPlane(tape, layer.Ink), nn.NewGaussianTaps(noiseSigma)).Values, layer.computeReach())
		eroded := reduceSquares(kernel.Minimum, ink, lineRadius)
		core := reduceSquares(kernel.Minimum, eroded, coreRadius-lineRadius)
		if combinePlanes(kernel.Minimum, core, limits); slices.Max(core.Values) <= minFillInk {
			continue
		}
		opened := reduceSquares(kernel.Maximum, eroded, lineRadius)
		for range growthRadius {
			core.ReduceNeighborhoods(kernel.Maximum, eroded.Values)
			kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, core.Values, eroded.Values, opened.Values)
		}
		combinePlanes(kernel.Maximum, fills, core)
	}
	return reduceSquares(kernel.Maximum, fills, edgeRadius)
}

// combinePlanes sets result to the kernel.Minimum or kernel.Maximum of itself and other.
func combinePlanes(function kernel.Function, result, other plane.Plane) {
	kernel.ApplyFlat(function, kernel.Constants{}, result.Values, result.Values, other.Values)
}

// reduceSquares returns the kernel.Minimum or kernel.Maximum over the square of the given radius around each pixel.
func reduceSquares(function kernel.Function, source plane.Plane, radius int) plane.Plane {
	spare := plane.New(source.Width, source.Height)
	source.Values = slices.Clone(source.Values)
	for range radius {
		source.ReduceNeighborhoods(function, spare.Values)
		source, spare = spare, source
	}
	return source
}

// selectEnclosedPixels returns the mask of the pixels that have ink of some layer on all four sides. An outline may have gaps.
func selectEnclosedPixels(layers []Layer) plane.Plane {
	const minInk = 0.25
	darkest := plane.New(layers[0].Ink.Width, layers[0].Ink.Height)
	for _, layer := range layers {
		combinePlanes(kernel.Maximum, darkest, layer.Ink)
	}
	rows, columns := make([]image.Rectangle, darkest.Height), make([]image.Rectangle, darkest.Width)
	for y := range darkest.Height {
		for x, ink := range darkest.GetRow(y) {
			if pixel := image.Rect(x, y, x+1, y+1); ink > minInk {
				rows[y], columns[x] = rows[y].Union(pixel), columns[x].Union(pixel)
			}
		}
	}
	return plane.Generate(darkest.Width, darkest.Height, func(x, y int) float32 {
		return plane.ConvertBool(image.Pt(x, y).In(rows[y]) && image.Pt(x, y).In(columns[x]))
	})
}
