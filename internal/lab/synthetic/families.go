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

	sample func(sampleRange sampler) []layer
}

// sampler draws a parameter uniformly from [low, high).
type sampler func(low, high float64) float64

func (sampleRange sampler) drawInteger(low, high int) int {
	return int(sampleRange(float64(low), float64(high+1)))
}

func (sampleRange sampler) drawSign() float64 { return math.Copysign(1, sampleRange(-1, 1)) }

// SampleStyle returns a style of the family, with an outline of random width and darkness.
func (f Family) SampleStyle(random *rand.Rand) Style {
	sampleRange := func(low, high float64) float64 { return sampleUniform(random, low, high) }
	style := Style{StrokeWidth: sampleRange(0.6, 1.3), Ink: sampleRange(0.6, 1), layers: f.sample(sampleRange)}
	for _, part := range style.layers {
		if part.target >= lineWidth { // A variation of the line needs a bold line to be visible.
			style.StrokeWidth, style.Ink = sampleRange(1.1, 1.5), sampleRange(0.85, 1)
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
	{"horizontal_lines", development, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.6, 0.9), newLattice(0, 1, sampleRange.drawInteger(2, 4), 1))
	}},
	{"vertical_bars", heldOut, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.6, 0.85), newLattice(1, 0, sampleRange.drawInteger(4, 5), 2))
	}},
	{"antidiagonal_lines", development, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.6, 0.9), newLattice(1, -1, sampleRange.drawInteger(3, 4), 1))
	}},
	{"steep_hatch", development, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.65, 0.9), newStripes(sampleRange(10, 30), sampleRange(3, 3.8), sampleRange(1.1, 1.5)))
	}},
	{"shallow_hatch", development, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.65, 0.9), newStripes(sampleRange(108, 128), sampleRange(2.5, 3), sampleRange(1, 1.2)))
	}},
	{"dot_lattice", development, func(sampleRange sampler) []layer {
		period := sampleRange.drawInteger(2, 3)
		return fillInside(sampleRange(0.75, 1), multiplyPatterns(newLattice(1, 0, period, 1), newLattice(0, 1, period, 1)))
	}},
	{"checker", heldOut, func(sampleRange sampler) []layer {
		computeDistance := func(first, second float64) float64 { return math.Abs(first - second) }
		return fillInside(sampleRange(0.5, 0.8), combinePatterns(newLattice(1, 0, 4, 2), newLattice(0, 1, 4, 2), computeDistance))
	}},
	{"wavy_lines", heldOut, func(sampleRange sampler) []layer {
		amplitude, frequency := sampleRange(0.6, 1), sampleRange(0.9, 1.3)
		wave := newFixed(func(_ *Garment, at pixel) float64 { return at.y + amplitude*math.Sin(frequency*at.x) })
		return fillInside(sampleRange(0.65, 0.9), newBands(sampleRange(3.2, 4), 1, wave))
	}},
	{"crosshatch", development, func(sampleRange sampler) []layer {
		degrees, period := sampleRange(35, 55), sampleRange(3.2, 4.2)
		return fillInside(sampleRange(0.6, 0.85),
			combinePatterns(newStripes(degrees, period, 0.8), newStripes(degrees+90, period, 0.8), math.Max))
	}},
	{"herringbone", development, func(sampleRange sampler) []layer {
		halfPeriod := sampleRange(2.5, 3.5)
		zigzag := newFixed(func(g *Garment, at pixel) float64 {
			return at.y + math.Abs(math.Remainder(at.x-g.CenterX, 2*halfPeriod))
		})
		return fillInside(sampleRange(0.65, 0.9), newBands(sampleRange(3, 4), 1.2, zigzag))
	}},
	{"plaid", development, func(sampleRange sampler) []layer {
		strength, period := sampleRange(0.3, 0.45), sampleRange.drawInteger(3, 5)
		return []layer{{insideInk, strength, newLattice(1, 0, period, 1)}, {insideInk, strength, newLattice(0, 1, period, 1)}}
	}},
}

// irregularFills are random textures on the garment.
var irregularFills = []Family{
	{"stipple", development, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.7, 0.95), newMarks(sampleRange(0.17, 0.3), 0, 0))
	}},
	{"vertical_marks", development, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.55, 0.8), newMarks(sampleRange(0.08, 0.13), sampleRange(84, 96), sampleRange(1.8, 2.6)))
	}},
	{"diagonal_marks", heldOut, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.65, 0.9), newMarks(sampleRange(0.06, 0.1), sampleRange(40, 50), sampleRange(2.4, 3.2)))
	}},
	{"blotches", heldOut, func(sampleRange sampler) []layer {
		threshold := sampleRange(0.2, 0.7)
		return fillInside(sampleRange(0.55, 0.8), mapPattern(newNoise(sampleRange.drawInteger(7, 9)), func(noise float64) float64 {
			return clampToUnit(4*noise - threshold)
		}))
	}},
	{"scribble", heldOut, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.65, 0.9), newScribble(sampleRange(1.7, 2.3), sampleRange(0.7, 1)))
	}},
	{"drape_folds", heldOut, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.65, 0.9), newFolds(sampleRange.drawInteger(3, 4), sampleRange(0.7, 1)))
	}},
}

// structuredFills follow the garment's shape.
var structuredFills = []Family{
	{"center_seam", development, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.75, 1), newCenterLine(sampleRange(0.9, 1.4)))
	}},
	{"button_placket", development, func(sampleRange sampler) []layer {
		buttons := multiplyPatterns(newCenterLine(sampleRange(1.5, 2)), newLattice(0, 1, 3, 1))
		return []layer{{insideInk, sampleRange(0.6, 0.8), buttons}, {insideInk, sampleRange(0.15, 0.25), drawFlat}}
	}},
	{"inner_double_line", heldOut, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.6, 0.9), newContour(-sampleRange(1.7, 2.2), sampleRange(0.7, 1)))
	}},
	{"topstitch", heldOut, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.75, 1),
			multiplyPatterns(newContour(-sampleRange(1.5, 1.9), sampleRange(0.9, 1.1)), newDashes(sampleRange(2.5, 3.5), 0.55)))
	}},
	{"hem_band", development, func(sampleRange sampler) []layer {
		return fillInside(sampleRange(0.6, 0.9),
			mapPattern(newShiftedMask(0, -sampleRange(2.5, 3.5)), func(mask float64) float64 { return 1 - mask }))
	}},
	{"side_shading", heldOut, func(sampleRange sampler) []layer {
		slope := sampleRange.drawSign() / sampleRange(3, 5)
		return fillInside(sampleRange(0.6, 0.85),
			newFixed(func(g *Garment, at pixel) float64 { return clampToUnit(0.3 + slope*(at.x-g.CenterX)) }))
	}},
	{"gradient_wash", development, func(sampleRange sampler) []layer {
		slope := sampleRange.drawSign() * sampleRange(1, 1.4)
		return fillInside(sampleRange(0.55, 0.85), newFixed(func(g *Garment, at pixel) float64 {
			return clampToUnit(0.5 + slope*(g.getHeightFraction(at)-0.5))
		}))
	}},
	{"pooled_wash", development, func(sampleRange sampler) []layer {
		depth := sampleRange(1.5, 2.5)
		return fillInside(sampleRange(0.7, 0.95),
			newFixed(func(_ *Garment, at pixel) float64 { return math.Exp(min(0, at.distance) / depth) }))
	}},
	{"offset_marker", development, func(sampleRange sampler) []layer {
		return []layer{
			{frameInk, sampleRange(0.35, 0.55), newShiftedMask(sampleRange.drawSign()*sampleRange(1, 1.8), -sampleRange(0.5, 1.5))},
		}
	}},
}

// lineVariations change the outline itself.
var lineVariations = []Family{
	{"dashed_line", development, func(sampleRange sampler) []layer {
		return []layer{{lineGap, 1, newDashes(sampleRange(3.5, 5), sampleRange(0.38, 0.5))}}
	}},
	{"pressure_line", development, func(sampleRange sampler) []layer {
		return []layer{{lineWidth, sampleRange(0.8, 1.2), newNoise(sampleRange.drawInteger(7, 9))}}
	}},
	{"calligraphic_line", development, func(sampleRange sampler) []layer {
		light := newDirection(sampleRange(0, 360))
		return []layer{{lineWidth, sampleRange(0.65, 0.9), newFixed(func(g *Garment, at pixel) float64 {
			normal := g.getNormal(at)
			return normal.x*light.x + normal.y*light.y
		})}}
	}},
	{"wobbly_line", heldOut, func(sampleRange sampler) []layer {
		return []layer{{lineOffset, sampleRange(0.6, 0.85), newNoise(sampleRange.drawInteger(8, 10))}}
	}},
	{"lost_edges", development, func(sampleRange sampler) []layer {
		return []layer{{lineGap, sampleRange(0.8, 1), mapPattern(newNoise(sampleRange.drawInteger(5, 7)), func(noise float64) float64 {
			return clampToUnit(3 * noise)
		})}}
	}},
	{"beaded_line", development, func(sampleRange sampler) []layer {
		return []layer{
			{
				lineWidth, sampleRange(0.6, 0.85),
				mapPattern(newDashes(sampleRange(3, 4), 0.5), func(dash float64) float64 { return 2*dash - 0.8 }),
			},
		}
	}},
	{"retraced_line", development, func(sampleRange sampler) []layer {
		drift, width := sampleRange(1.2, 1.8), sampleRange(0.7, 1)
		distance := newFixed(func(_ *Garment, at pixel) float64 { return at.distance })
		return []layer{{frameInk, sampleRange(0.5, 0.75), func(c canvas) field {
			return combinePatterns(distance, newNoise(4), func(distance, noise float64) float64 {
				return c.CoverLine(distance-drift*noise, width)
			})(c)
		}}}
	}},
}

// surrounds draw outside the garment.
var surrounds = []Family{
	{"outer_double_line", development, func(sampleRange sampler) []layer {
		return fillOutside(sampleRange(0.55, 0.85), newContour(sampleRange(1.7, 2.3), sampleRange(0.7, 1)))
	}},
	{"cast_shadow", development, func(sampleRange sampler) []layer {
		shadow := newShiftedMask(sampleRange.drawSign()*sampleRange(1.5, 2.4), sampleRange(0.5, 1.5))
		return []layer{{outsideInk, sampleRange(0.5, 0.75), shadow}, {insideInk, sampleRange(0, 0.2), drawFlat}}
	}},
	{"spatter", heldOut, func(sampleRange sampler) []layer {
		return fillOutside(sampleRange(0.6, 0.85),
			multiplyPatterns(newMarks(sampleRange(0.22, 0.35), 0, 0), newSurround(sampleRange(2.6, 3.4))))
	}},
	{"halo_wash", development, func(sampleRange sampler) []layer {
		reach := sampleRange(2.5, 3.8)
		return fillOutside(sampleRange(0.5, 0.75),
			newFixed(func(_ *Garment, at pixel) float64 { return clampToUnit(1 - at.distance/reach) }))
	}},
	{"background_hatch", heldOut, func(sampleRange sampler) []layer {
		return fillOutside(sampleRange(0.5, 0.75),
			multiplyPatterns(newStripes(sampleRange(35, 55), sampleRange(2.6, 3.4), 1.1), newSurround(sampleRange(2.6, 3.4))))
	}},
	{"ground_shadow", development, func(sampleRange sampler) []layer {
		radiusX, radiusY := sampleRange(6, 7.5), sampleRange(1.4, 2)
		return fillOutside(sampleRange(0.55, 0.8), newFixed(func(g *Garment, at pixel) float64 {
			return g.coverBelow(radiusY * (math.Hypot((at.x-g.CenterX)/radiusX, (at.y-g.bottom)/radiusY) - 1))
		}))
	}},
}

func newCenterLine(width float64) pattern {
	return newFixed(func(g *Garment, at pixel) float64 { return g.CoverLine(at.x-g.CenterX, width) })
}
