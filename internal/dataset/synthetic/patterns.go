package synthetic

import "math"

func drawFlat(canvas) field { return func(pixel) float64 { return 1 } }

// coverStripes returns the fraction of a pixel at coordinate that lies in [k*period, k*period+width) for some k.
func (c canvas) coverStripes(coordinate, period, width float64) float64 {
	integrate := func(end float64) float64 {
		periodCount := math.Floor(end / period)
		return periodCount*width + min(end-periodCount*period, width)
	}
	pixelWidth := c.getPixelWidth()
	return (integrate(coordinate+pixelWidth/2) - integrate(coordinate-pixelWidth/2)) / pixelWidth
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
