package synthetic

import (
	"math"
	"math/rand/v2"
)

// Style is a way to sketch a garment. Ink amounts are in [0, 1].
type Style struct {
	// StrokeWidth is the outline's width in frame units.
	StrokeWidth float64
	// Ink is the outline's darkness.
	Ink float64
	// Tone is a flat fill.
	Tone float64
	// HorizontalHatch and VerticalHatch have period 2, and DiagonalHatch has period 3.
	HorizontalHatch, VerticalHatch, DiagonalHatch float64
	// Shadow is a drop shadow below and to the right of the garment.
	Shadow float64

	layers []layer // the patterns of a Family
}

// target is the quantity to which a layer adds.
type target int

const (
	insideInk  target = iota // ink on the garment, under the outline
	outsideInk               // ink around the garment, under the outline
	frameInk                 // ink anywhere, under the outline
	lineWidth                // relative change of the outline's width
	lineOffset               // outward displacement of the outline
	lineGap                  // fraction of the outline that is erased
	targetCount
)

// pixel is a pixel's index, its center and its signed distance to the outline.
type pixel struct {
	index          int
	x, y, distance float64
}

func (g *Garment) getPixel(index int) pixel {
	x, y := g.getPixelCenter(index)
	return pixel{index, x, y, g.Distance[index]}
}

// field gives a pattern's value at each pixel of one sketch.
type field func(at pixel) float64

// canvas is the garment being sketched and the source of the sketch's random phases and marks.
type canvas struct {
	*Garment
	random *rand.Rand
}

// pattern draws the random state of one sketch and returns the resulting field.
type pattern func(c canvas) field

// layer adds strength times a pattern to a target. Strength is the parameter that InterpolateStyles scales.
type layer struct {
	target   target
	strength float64
	pattern  pattern
}

// InterpolateStyles returns the style whose every parameter is the weighted mean of the styles' parameters. A
// pattern that a style lacks has strength 0 in that style. Weights are non-negative and need not sum to 1.
func InterpolateStyles(styles []Style, weights []float64) Style {
	var blend Style
	var totalWeight float64
	for _, weight := range weights {
		totalWeight += weight
	}
	for index, style := range styles {
		share := weights[index] / totalWeight
		blend.StrokeWidth += share * style.StrokeWidth
		blend.Ink += share * style.Ink
		blend.Tone += share * style.Tone
		blend.HorizontalHatch += share * style.HorizontalHatch
		blend.VerticalHatch += share * style.VerticalHatch
		blend.DiagonalHatch += share * style.DiagonalHatch
		blend.Shadow += share * style.Shadow
		for _, scaled := range style.layers {
			scaled.strength *= share
			blend.layers = append(blend.layers, scaled)
		}
	}
	return blend
}

func (s Style) listLayers() []layer {
	return append([]layer{
		{insideInk, s.Tone, drawFlat},
		{insideInk, s.HorizontalHatch, newLattice(0, 1, 2, 1)},
		{insideInk, s.VerticalHatch, newLattice(1, 0, 2, 1)},
		{insideInk, s.DiagonalHatch, newLattice(1, 1, 3, 1)},
		{outsideInk, s.Shadow, newShiftedMask(1.5, 1.5)},
	}, s.layers...)
}

// RenderSketch returns the ink of one sketch of garment. Random supplies the phases and marks.
func (s Style) RenderSketch(garment *Garment, random *rand.Rand) []uint8 {
	var layers []layer
	var fields []field
	for _, candidate := range s.listLayers() {
		if candidate.strength != 0 {
			layers, fields = append(layers, candidate), append(fields, candidate.pattern(canvas{garment, random}))
		}
	}
	sketch := make([]uint8, len(garment.Mask))
	for index, mask := range garment.Mask {
		at := garment.getPixel(index)
		var sums [targetCount]float64
		for i := range layers {
			if target := layers[i].target; (target != insideInk || mask > 0) && (target != outsideInk || mask < 1) {
				sums[target] += layers[i].strength * fields[i](at)
			}
		}
		width := s.StrokeWidth * math.Max(0, 1+sums[lineWidth])
		line := garment.CoverLine(at.distance-sums[lineOffset], width) * clampToUnit(1-sums[lineGap])
		under := mask*sums[insideInk] + (1-mask)*sums[outsideInk] + sums[frameInk]
		sketch[index] = quantizeUnit(line*s.Ink + (1-line)*under)
	}
	return sketch
}
