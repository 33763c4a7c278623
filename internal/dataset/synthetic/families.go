package synthetic

import (
	"math"
	"math/rand/v2"
)

// Family is a drawing technique with random continuous parameters. The families are frozen, so that results stay
// comparable: see journal/test-bed.md.
type Family struct {
	Name string
	// IsHeldOut marks the third of the families on which nothing may be tuned.
	IsHeldOut bool

	sample func(draw sampler) []layer
}

// sampler draws a parameter uniformly from [low, high).
type sampler func(low, high float64) float64

func (draw sampler) drawInteger(low, high int) int { return int(draw(float64(low), float64(high+1))) }

func (draw sampler) drawSign() float64 { return math.Copysign(1, draw(-1, 1)) }

// SampleStyle returns a style of the family, with an outline of random width and darkness.
func (f Family) SampleStyle(random *rand.Rand) Style {
	draw := func(low, high float64) float64 { return sampleUniform(random, low, high) }
	style := Style{StrokeWidth: draw(0.6, 1.3), Ink: draw(0.6, 1), layers: f.sample(draw)}
	for _, part := range style.layers {
		if part.target >= lineWidth { // A variation of the line needs a bold line to be visible.
			style.StrokeWidth, style.Ink = draw(1.1, 1.5), draw(0.85, 1)
		}
	}
	return style
}

const (
	development = false
	heldOut     = true
)

func fillInside(strength float64, fill pattern) []layer { return []layer{{insideInk, strength, fill}} }

func fillOutside(strength float64, fill pattern) []layer {
	return []layer{{outsideInk, strength, fill}}
}

// regularFills are periodic textures on the garment.
var regularFills = []Family{
	{"horizontal_lines", development, func(draw sampler) []layer {
		return fillInside(draw(0.6, 0.9), newLattice(0, 1, draw.drawInteger(2, 4), 1))
	}},
	{"vertical_bars", heldOut, func(draw sampler) []layer {
		return fillInside(draw(0.6, 0.85), newLattice(1, 0, draw.drawInteger(4, 5), 2))
	}},
	{"antidiagonal_lines", development, func(draw sampler) []layer {
		return fillInside(draw(0.6, 0.9), newLattice(1, -1, draw.drawInteger(3, 4), 1))
	}},
	{"steep_hatch", development, func(draw sampler) []layer {
		return fillInside(draw(0.65, 0.9), newStripes(draw(10, 30), draw(3, 3.8), draw(1.1, 1.5)))
	}},
	{"shallow_hatch", development, func(draw sampler) []layer {
		return fillInside(draw(0.65, 0.9), newStripes(draw(108, 128), draw(2.5, 3), draw(1, 1.2)))
	}},
	{"dot_lattice", development, func(draw sampler) []layer {
		period := draw.drawInteger(2, 3)
		return fillInside(draw(0.75, 1), multiplyPatterns(newLattice(1, 0, period, 1), newLattice(0, 1, period, 1)))
	}},
	{"checker", heldOut, func(draw sampler) []layer {
		subtract := func(first, second float64) float64 { return math.Abs(first - second) }
		return fillInside(draw(0.5, 0.8), combinePatterns(newLattice(1, 0, 4, 2), newLattice(0, 1, 4, 2), subtract))
	}},
	{"wavy_lines", heldOut, func(draw sampler) []layer {
		amplitude, frequency := draw(0.6, 1), draw(0.9, 1.3)
		wave := newFixed(func(_ *Garment, at pixel) float64 { return at.y + amplitude*math.Sin(frequency*at.x) })
		return fillInside(draw(0.65, 0.9), newBands(draw(3.2, 4), 1, wave))
	}},
	{"crosshatch", development, func(draw sampler) []layer {
		degrees, period := draw(35, 55), draw(3.2, 4.2)
		return fillInside(draw(0.6, 0.85), combinePatterns(newStripes(degrees, period, 0.8), newStripes(degrees+90, period, 0.8), math.Max))
	}},
	{"herringbone", development, func(draw sampler) []layer {
		halfPeriod := draw(2.5, 3.5)
		zigzag := newFixed(func(g *Garment, at pixel) float64 {
			return at.y + math.Abs(math.Remainder(at.x-g.CenterX, 2*halfPeriod))
		})
		return fillInside(draw(0.65, 0.9), newBands(draw(3, 4), 1.2, zigzag))
	}},
	{"plaid", development, func(draw sampler) []layer {
		strength, period := draw(0.3, 0.45), draw.drawInteger(3, 5)
		return []layer{{insideInk, strength, newLattice(1, 0, period, 1)}, {insideInk, strength, newLattice(0, 1, period, 1)}}
	}},
}

// irregularFills are random textures on the garment.
var irregularFills = []Family{
	{"stipple", development, func(draw sampler) []layer {
		return fillInside(draw(0.7, 0.95), newMarks(draw(0.17, 0.3), 0, 0))
	}},
	{"vertical_marks", development, func(draw sampler) []layer {
		return fillInside(draw(0.55, 0.8), newMarks(draw(0.08, 0.13), draw(84, 96), draw(1.8, 2.6)))
	}},
	{"diagonal_marks", heldOut, func(draw sampler) []layer {
		return fillInside(draw(0.65, 0.9), newMarks(draw(0.06, 0.1), draw(40, 50), draw(2.4, 3.2)))
	}},
	{"blotches", heldOut, func(draw sampler) []layer {
		threshold := draw(0.2, 0.7)
		return fillInside(draw(0.55, 0.8), mapPattern(newNoise(draw.drawInteger(7, 9)), func(noise float64) float64 {
			return clampToUnit(4*noise - threshold)
		}))
	}},
	{"scribble", heldOut, func(draw sampler) []layer {
		return fillInside(draw(0.65, 0.9), newScribble(draw(1.7, 2.3), draw(0.7, 1)))
	}},
	{"drape_folds", heldOut, func(draw sampler) []layer {
		return fillInside(draw(0.65, 0.9), newFolds(draw.drawInteger(3, 4), draw(0.7, 1)))
	}},
}

// structuredFills follow the garment's shape.
var structuredFills = []Family{
	{"center_seam", development, func(draw sampler) []layer { return fillInside(draw(0.75, 1), newCenterLine(draw(0.9, 1.4))) }},
	{"button_placket", development, func(draw sampler) []layer {
		buttons := multiplyPatterns(newCenterLine(draw(1.5, 2)), newLattice(0, 1, 3, 1))
		return []layer{{insideInk, draw(0.6, 0.8), buttons}, {insideInk, draw(0.15, 0.25), drawFlat}}
	}},
	{"inner_double_line", heldOut, func(draw sampler) []layer {
		return fillInside(draw(0.6, 0.9), newContour(-draw(1.7, 2.2), draw(0.7, 1)))
	}},
	{"topstitch", heldOut, func(draw sampler) []layer {
		return fillInside(draw(0.75, 1), multiplyPatterns(newContour(-draw(1.5, 1.9), draw(0.9, 1.1)), newDashes(draw(2.5, 3.5), 0.55)))
	}},
	{"hem_band", development, func(draw sampler) []layer {
		return fillInside(draw(0.6, 0.9), mapPattern(newShiftedMask(0, -draw(2.5, 3.5)), func(mask float64) float64 { return 1 - mask }))
	}},
	{"side_shading", heldOut, func(draw sampler) []layer {
		slope := draw.drawSign() / draw(3, 5)
		return fillInside(draw(0.6, 0.85), newFixed(func(g *Garment, at pixel) float64 { return clampToUnit(0.3 + slope*(at.x-g.CenterX)) }))
	}},
	{"gradient_wash", development, func(draw sampler) []layer {
		slope := draw.drawSign() * draw(1, 1.4)
		return fillInside(draw(0.55, 0.85), newFixed(func(g *Garment, at pixel) float64 {
			return clampToUnit(0.5 + slope*(g.getHeightFraction(at)-0.5))
		}))
	}},
	{"pooled_wash", development, func(draw sampler) []layer {
		depth := draw(1.5, 2.5)
		return fillInside(draw(0.7, 0.95), newFixed(func(_ *Garment, at pixel) float64 { return math.Exp(min(0, at.distance) / depth) }))
	}},
	{"offset_marker", development, func(draw sampler) []layer {
		return []layer{{frameInk, draw(0.35, 0.55), newShiftedMask(draw.drawSign()*draw(1, 1.8), -draw(0.5, 1.5))}}
	}},
}

// lineVariations change the outline itself.
var lineVariations = []Family{
	{"dashed_line", development, func(draw sampler) []layer { return []layer{{lineGap, 1, newDashes(draw(3.5, 5), draw(0.38, 0.5))}} }},
	{"pressure_line", development, func(draw sampler) []layer {
		return []layer{{lineWidth, draw(0.8, 1.2), newNoise(draw.drawInteger(7, 9))}}
	}},
	{"calligraphic_line", development, func(draw sampler) []layer {
		light := newDirection(draw(0, 360))
		return []layer{{lineWidth, draw(0.65, 0.9), newFixed(func(g *Garment, at pixel) float64 {
			normal := g.getNormal(at)
			return normal.x*light.x + normal.y*light.y
		})}}
	}},
	{"wobbly_line", heldOut, func(draw sampler) []layer {
		return []layer{{lineOffset, draw(0.6, 0.85), newNoise(draw.drawInteger(8, 10))}}
	}},
	{"lost_edges", development, func(draw sampler) []layer {
		return []layer{{lineGap, draw(0.8, 1), mapPattern(newNoise(draw.drawInteger(5, 7)), func(noise float64) float64 {
			return clampToUnit(3 * noise)
		})}}
	}},
	{"beaded_line", development, func(draw sampler) []layer {
		return []layer{{lineWidth, draw(0.6, 0.85), mapPattern(newDashes(draw(3, 4), 0.5), func(dash float64) float64 { return 2*dash - 0.8 })}}
	}},
	{"retraced_line", development, func(draw sampler) []layer {
		drift, width := draw(1.2, 1.8), draw(0.7, 1)
		distance := newFixed(func(_ *Garment, at pixel) float64 { return at.distance })
		return []layer{{frameInk, draw(0.5, 0.75), func(c canvas) field {
			return combinePatterns(distance, newNoise(4), func(distance, noise float64) float64 {
				return c.CoverLine(distance-drift*noise, width)
			})(c)
		}}}
	}},
}

// surrounds draw outside the garment.
var surrounds = []Family{
	{"outer_double_line", development, func(draw sampler) []layer {
		return fillOutside(draw(0.55, 0.85), newContour(draw(1.7, 2.3), draw(0.7, 1)))
	}},
	{"cast_shadow", development, func(draw sampler) []layer {
		shadow := newShiftedMask(draw.drawSign()*draw(1.5, 2.4), draw(0.5, 1.5))
		return []layer{{outsideInk, draw(0.5, 0.75), shadow}, {insideInk, draw(0, 0.2), drawFlat}}
	}},
	{"spatter", heldOut, func(draw sampler) []layer {
		return fillOutside(draw(0.6, 0.85), multiplyPatterns(newMarks(draw(0.22, 0.35), 0, 0), newSurround(draw(2.6, 3.4))))
	}},
	{"halo_wash", development, func(draw sampler) []layer {
		reach := draw(2.5, 3.8)
		return fillOutside(draw(0.5, 0.75), newFixed(func(_ *Garment, at pixel) float64 { return clampToUnit(1 - at.distance/reach) }))
	}},
	{"background_hatch", heldOut, func(draw sampler) []layer {
		return fillOutside(draw(0.5, 0.75), multiplyPatterns(newStripes(draw(35, 55), draw(2.6, 3.4), 1.1), newSurround(draw(2.6, 3.4))))
	}},
	{"ground_shadow", development, func(draw sampler) []layer {
		radiusX, radiusY := draw(6, 7.5), draw(1.4, 2)
		return fillOutside(draw(0.55, 0.8), newFixed(func(g *Garment, at pixel) float64 {
			return g.coverBelow(radiusY * (math.Hypot((at.x-g.CenterX)/radiusX, (at.y-g.bottom)/radiusY) - 1))
		}))
	}},
}

func newCenterLine(width float64) pattern {
	return newFixed(func(g *Garment, at pixel) float64 { return g.CoverLine(at.x-g.CenterX, width) })
}
