package synthetic

import "math"

// filterFamilies derive a sketch from the tones of a real photo.
var filterFamilies = []Family{
	{"gradient_magnitude", development, func(draw sampler) []layer {
		return applyFilter(draw(0.9, 1.3), newFixed(func(g *Garment, at pixel) float64 { return math.Hypot(g.getToneGradient(at)) }))
	}},
	{"dither", development, func(draw sampler) []layer {
		density := draw(0.55, 0.8)
		return applyFilter(draw(0.7, 0.9), combinePatterns(drawTone, drawCellThresholds, func(tone, threshold float64) float64 {
			return math.Ceil(density*tone - threshold)
		}))
	}},
	{"posterize", development, func(draw sampler) []layer {
		levelCount := draw(2.2, 2.9)
		return applyFilter(draw(0.32, 0.42), mapPattern(drawTone, func(tone float64) float64 { return math.Round(levelCount * tone) }))
	}},
	{"tonal_hatch", development, func(draw sampler) []layer {
		return fillInside(draw(0.9, 1.2), multiplyPatterns(drawTone, newLattice(1, 1, 4, 2)))
	}},
	{"outline_and_detail", development, func(draw sampler) []layer {
		return fillInside(draw(2.5, 3.5), mapPattern(drawDetail, func(detail float64) float64 { return max(0, -detail) }))
	}},
	{"threshold", development, func(draw sampler) []layer {
		level := draw(0.45, 0.65)
		return fillInside(draw(0.7, 0.95), mapPattern(drawTone, func(tone float64) float64 {
			return clampToUnit(0.5 + 10*(tone-level))
		}))
	}},
	{"engraving", development, func(draw sampler) []layer {
		return applyFilter(draw(1, 1.3), multiplyPatterns(drawTone, newLattice(0, 1, draw.drawInteger(2, 3), 1)))
	}},
	{"soft_wash", development, func(draw sampler) []layer { return applyFilter(draw(0.45, 0.7), drawSmoothTone) }},
	{"tone_contours", development, func(draw sampler) []layer {
		frequency := draw(9, 13)
		return fillInside(draw(0.55, 0.8), mapPattern(drawSmoothTone, func(tone float64) float64 {
			return max(0, -math.Cos(frequency*tone))
		}))
	}},
	{"vertical_edges", development, func(draw sampler) []layer {
		return applyFilter(draw(1.1, 1.5), newFixed(func(g *Garment, at pixel) float64 {
			slopeX, _ := g.getToneGradient(at)
			return math.Abs(slopeX)
		}))
	}},
	{"high_pass", heldOut, func(draw sampler) []layer {
		return applyFilter(draw(3.3, 4.5), mapPattern(drawDetail, func(detail float64) float64 { return max(0, detail) }))
	}},
	{"emboss", heldOut, func(draw sampler) []layer {
		base := draw(0.28, 0.42)
		return applyFilter(draw(0.6, 0.8), newFixed(func(g *Garment, at pixel) float64 {
			slopeX, slopeY := g.getToneGradient(at)
			return max(0, base*g.Mask[at.index]+max(-0.2, slopeX+slopeY))
		}))
	}},
	{"halftone", heldOut, func(draw sampler) []layer {
		grid := combinePatterns(newLattice(1, 0, 3, 1), newLattice(0, 1, 3, 1), math.Max)
		return applyFilter(draw(1.1, 1.4), multiplyPatterns(drawTone, grid))
	}},
	{"inverted_tone", heldOut, func(draw sampler) []layer {
		return fillInside(draw(0.7, 0.9), mapPattern(drawTone, func(tone float64) float64 { return 1 - tone }))
	}},
	{"charcoal", heldOut, func(draw sampler) []layer {
		grain := draw(0.55, 0.75)
		return applyFilter(draw(0.5, 0.7), combinePatterns(drawSmoothTone, newNoise(FrameUnits), func(tone, noise float64) float64 {
			return tone * max(0, 1+grain*noise)
		}))
	}},
}

// applyFilter draws the filter's output in place of the outline.
func applyFilter(strength float64, filter pattern) []layer {
	return []layer{{frameInk, strength, filter}, {lineGap, 1, drawFlat}}
}

func drawTone(c canvas) field { return func(at pixel) float64 { return c.Tone[at.index] } }

func drawSmoothTone(c canvas) field {
	return func(at pixel) float64 { return c.blurPlane(c.Tone, at, 1) }
}

func drawDetail(c canvas) field {
	return func(at pixel) float64 { return c.Tone[at.index] - c.blurPlane(c.Tone, at, 1) }
}

// drawCellThresholds returns one uniform value in [0, 1) per unit cell.
func drawCellThresholds(c canvas) field {
	thresholds := make([]float64, FrameUnits*FrameUnits)
	for index := range thresholds {
		thresholds[index] = c.random.Float64()
	}
	return func(at pixel) float64 { return thresholds[int(at.y)*FrameUnits+int(at.x)] }
}

// blurPlane returns the mean of 3×3 samples of plane, spacing frame units apart.
func (g *Garment) blurPlane(plane []float64, at pixel, spacing float64) (mean float64) {
	for tap := range 9 {
		mean += interpolatePlane(plane, g.Size, at.x+spacing*float64(tap%3-1), at.y+spacing*float64(tap/3-1)) / 9
	}
	return mean
}

func (g *Garment) getToneGradient(at pixel) (slopeX, slopeY float64) {
	getTone := func(x, y float64) float64 { return interpolatePlane(g.Tone, g.Size, x, y) }
	return getTone(at.x+1, at.y) - getTone(at.x-1, at.y), getTone(at.x, at.y+1) - getTone(at.x, at.y-1)
}
