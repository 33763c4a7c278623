package synthetic

import "math"

func drawFlat(canvas) field { return func(pixel) float64 { return 1 } }

// coverStripes returns the fraction of a pixel at coordinate that lies in [k*period, k*period+width) for some k.
func (c canvas) coverStripes(coordinate, period, width float64) float64 {
	integrateCoverage := func(end float64) float64 {
		periodCount := math.Floor(end / period)
		return periodCount*width + min(end-periodCount*period, width)
	}
	pixelWidth := c.getPixelWidth()
	return (integrateCoverage(coordinate+pixelWidth/2) - integrateCoverage(coordinate-pixelWidth/2)) / pixelWidth
}

// newLattice returns stripes along stepX*x + stepY*y whose random phase keeps them aligned with the unit grid.
func newLattice(stepX, stepY, period, width int) pattern {
	return func(c canvas) field {
		phase := float64(c.random.IntN(period)) + 0.5*float64(1-stepX-stepY)
		return func(at pixel) float64 {
			return c.coverStripes(float64(stepX)*at.x+float64(stepY)*at.y+phase, float64(period), float64(width))
		}
	}
}

// newShiftedMask returns the garment's silhouette moved by (shiftX, shiftY).
func newShiftedMask(shiftX, shiftY float64) pattern {
	return func(c canvas) field {
		return func(at pixel) float64 { return c.coverBelow(c.getDistance(at.x-shiftX, at.y-shiftY)) }
	}
}

// getDistance returns the signed distance to the outline at any position, also outside the frame.
func (g *Garment) getDistance(x, y float64) float64 {
	margin := g.getPixelWidth() / 2
	overshoot := max(0, margin-x, margin-y, x+margin-FrameUnits, y+margin-FrameUnits)
	return interpolatePlane(g.Distance, g.Size, x, y) + overshoot
}

// getNormal returns the outward unit normal of the nearest outline, or a shorter vector where two outlines are equally near.
func (g *Garment) getNormal(at pixel) point {
	return point{
		g.getDistance(at.x+0.5, at.y) - g.getDistance(at.x-0.5, at.y),
		g.getDistance(at.x, at.y+0.5) - g.getDistance(at.x, at.y-0.5),
	}
}

// getHeightFraction returns 0 at the garment's top and 1 at its hem.
func (g *Garment) getHeightFraction(at pixel) float64 {
	return clampToUnit((at.y - g.top) / (g.bottom - g.top))
}

func newDirection(degrees float64) point {
	sine, cosine := math.Sincos(degrees * math.Pi / 180)
	return point{cosine, sine}
}

// newBands returns stripes with a random phase along any coordinate of unit slope.
func newBands(period, width float64, coordinate pattern) pattern {
	return func(c canvas) field {
		phase, getCoordinate := period*c.random.Float64(), coordinate(c)
		return func(at pixel) float64 { return c.coverStripes(getCoordinate(at)+phase, period, width) }
	}
}

// newStripes returns straight stripes whose normal has the given angle to the x axis.
func newStripes(degrees, period, width float64) pattern {
	normal := newDirection(degrees)
	return newBands(period, width, newFixed(func(_ *Garment, at pixel) float64 { return at.x*normal.x + at.y*normal.y }))
}

// newDashes returns 1 on the given fraction of each period along the outline.
func newDashes(period, fraction float64) pattern {
	return newBands(period, period*fraction, newFixed(func(g *Garment, at pixel) float64 { return g.arcLength[at.index] }))
}

// newContour returns a line parallel to the outline at the given signed distance.
func newContour(offset, width float64) pattern {
	return newFixed(func(g *Garment, at pixel) float64 { return g.CoverLine(at.distance-offset, width) })
}

// newSurround returns 1 up to the given distance from the outline.
func newSurround(reach float64) pattern {
	return newFixed(func(g *Garment, at pixel) float64 { return g.coverBelow(at.distance - reach) })
}

// newFixed returns a pattern without random state.
func newFixed(evaluate func(g *Garment, at pixel) float64) pattern {
	return func(c canvas) field { return func(at pixel) float64 { return evaluate(c.Garment, at) } }
}

func mapPattern(source pattern, transform func(value float64) float64) pattern {
	return func(c canvas) field {
		evaluate := source(c)
		return func(at pixel) float64 { return transform(evaluate(at)) }
	}
}

func combinePatterns(first, second pattern, combine func(first, second float64) float64) pattern {
	return func(c canvas) field {
		evaluateFirst, evaluateSecond := first(c), second(c)
		return func(at pixel) float64 { return combine(evaluateFirst(at), evaluateSecond(at)) }
	}
}

func multiplyPatterns(first, second pattern) pattern {
	return combinePatterns(first, second, func(left, right float64) float64 { return left * right })
}

// newNoise returns Gaussian noise on a lattice of knotCount×knotCount knots, interpolated between them.
func newNoise(knotCount int) pattern {
	return func(c canvas) field {
		knots := make([]float64, knotCount*knotCount)
		for index := range knots {
			knots[index] = c.random.NormFloat64()
		}
		return func(at pixel) float64 { return interpolatePlane(knots, knotCount, at.x, at.y) }
	}
}

// newMarks returns straight marks, centered on a random fraction density of the unit cells. Length 0 gives dots.
func newMarks(density, degrees, length float64) pattern {
	direction := newDirection(degrees)
	half := point{direction.x * length / 2, direction.y * length / 2}
	return func(c canvas) field {
		coverage := make([]float64, c.Size*c.Size)
		for cell := range FrameUnits * FrameUnits {
			if c.random.Float64() < density {
				x, y := float64(cell%FrameUnits)+0.5, float64(cell/FrameUnits)+0.5
				c.drawSegment(coverage, point{x - half.x, y - half.y}, point{x + half.x, y + half.y}, 1)
			}
		}
		return func(at pixel) float64 { return coverage[at.index] }
	}
}

// newScribble returns one continuous line that runs back and forth down the frame with irregular turning points.
func newScribble(spacing, width float64) pattern {
	return func(c canvas) field {
		coverage := make([]float64, c.Size*c.Size)
		previous, side := point{c.CenterX, 0}, 1.0
		for y := spacing * c.random.Float64(); y < FrameUnits; y += spacing * sampleUniform(c.random, 0.7, 1.3) {
			next := point{c.CenterX + side*sampleUniform(c.random, 2, 5), y - side}
			c.drawSegment(coverage, previous, next, width)
			previous, side = next, -side
		}
		return func(at pixel) float64 { return coverage[at.index] }
	}
}

// newFolds returns foldCount lines that spread from above the garment to its hem.
func newFolds(foldCount int, width float64) pattern {
	return func(c canvas) field {
		coverage := make([]float64, c.Size*c.Size)
		for index := range foldCount {
			spread := (float64(index)+sampleUniform(c.random, 0.3, 0.7))/float64(foldCount)*2 - 1
			start := point{c.CenterX + 1.5*spread, c.top + sampleUniform(c.random, 2, 5)}
			c.drawSegment(coverage, start, point{c.CenterX + 5*spread, c.bottom}, width)
		}
		return func(at pixel) float64 { return coverage[at.index] }
	}
}

// drawSegment raises coverage to that of a line with round ends.
func (g *Garment) drawSegment(coverage []float64, start, end point, width float64) {
	line, reach := newSegment(start, end), width/2+g.getPixelWidth()
	findPixelIndex := func(position float64) int { return min(max(int(position/g.getPixelWidth()), 0), g.Size-1) }
	for row := findPixelIndex(min(start.y, end.y) - reach); row <= findPixelIndex(max(start.y, end.y)+reach); row++ {
		for column := findPixelIndex(min(start.x, end.x) - reach); column <= findPixelIndex(max(start.x, end.x)+reach); column++ {
			index := row*g.Size + column
			squaredDistance, _ := line.projectPoint(g.getPixelCenter(index))
			coverage[index] = max(coverage[index], g.CoverLine(math.Sqrt(squaredDistance), width))
		}
	}
}
