package outline

import (
	"math"
	"math/rand/v2"
	"slices"
)

// sampler draws the parameters of a scene.
type sampler struct{ *rand.Rand }

func (s sampler) drawUniform(low, high float64) float64 { return low + (high-low)*s.Float64() }

func (s sampler) drawBool(probability float64) bool { return s.Float64() < probability }

// drawOptional returns 0, or with the given probability a value from [low, high).
func (s sampler) drawOptional(probability, low, high float64) float64 {
	if s.drawBool(probability) {
		return s.drawUniform(low, high)
	}
	return 0
}

type point struct{ x, y float64 }

// field is a function of the position in pixels, relative to the center of the image.
type field func(at point) float64

func clampToUnit(value float64) float64 { return min(max(value, 0), 1) }

// drawHalfOutline returns the right half of a shape: a stack of trapezoids with optional sleeves, neckline and legs.
func (s sampler) drawHalfOutline() []point {
	top, bottom := s.drawUniform(-7.5, -3), s.drawUniform(3, 7.5)
	half, y := []point{{0, top + s.drawOptional(0.4, 0.5, 3)}, {s.drawUniform(1, 4.5), top}}, top
	if s.drawBool(0.45) {
		reach, shoulder := s.drawUniform(4.5, 7.5), top+s.drawUniform(0, 2.5)
		cuff, body := s.drawUniform(shoulder+1.5, bottom), reach-s.drawUniform(1, 3.2)
		y = s.drawUniform(shoulder+1, cuff+0.5)
		half = append(half, point{reach - s.drawOptional(0.6, 0, 2), shoulder}, point{reach + s.drawUniform(-1, 0.3), cuff})
		if cuff > y+2 {
			half = append(half, point{body + 0.8, cuff})
		}
		half = append(half, point{body, y})
	}
	for range s.IntN(3) {
		y = s.drawUniform(y, (y+2*bottom)/3)
		half = append(half, point{min(max(half[len(half)-1].x+s.drawUniform(-2, 2), 1.5), 7), y})
	}
	hem := min(max(half[len(half)-1].x+s.drawUniform(-1.5, 3.5), 2), 7.3)
	half = append(half, point{hem, bottom})
	if s.drawBool(0.3) {
		return append(half, point{s.drawUniform(0.4, min(2.2, hem-1.5)), bottom}, point{0, s.drawUniform(top+3.5, bottom)})
	}
	return append(half, point{0, bottom + s.drawOptional(0.2, -1.5, 1)})
}

// drawPolygon returns a symmetric shape or, less often, a rounded or irregular one, shifted and perhaps rotated or scaled.
func (s sampler) drawPolygon() (polygon []point) {
	if s.drawBool(0.85) {
		polygon = s.drawHalfOutline()
		for _, vertex := range slices.Backward(polygon[1 : len(polygon)-1]) {
			polygon = append(polygon, point{-vertex.x, vertex.y})
		}
	} else {
		vertexCount, roughness, radiusX, radiusY := 4+s.IntN(11), s.drawOptional(0.7, 0, 0.5), s.drawUniform(3, 8), s.drawUniform(3, 8)
		for i := range vertexCount {
			sine, cosine := math.Sincos(2 * math.Pi * (float64(i) + 0.5) / float64(vertexCount))
			scale := 1 - roughness*s.Float64()
			polygon = append(polygon, point{radiusX * scale * cosine, radiusY * scale * sine})
		}
	}
	sine, cosine := math.Sincos(s.drawOptional(0.3, -0.25, 0.25))
	shift, scale := point{s.drawUniform(-1.2, 1.2), s.drawUniform(-0.5, 0.5)}, 1+s.drawOptional(0.15, -0.4, 0.1)
	sine, cosine = scale*sine, scale*cosine
	for i, vertex := range polygon {
		polygon[i] = point{shift.x + cosine*vertex.x - sine*vertex.y, shift.y + sine*vertex.x + cosine*vertex.y}
	}
	return polygon
}

// measureDistance returns the signed distance from a polygon, negative inside.
func measureDistance(polygon []point, at point) float64 {
	nearest, sign, start := math.Inf(1), 1.0, polygon[len(polygon)-1]
	for _, end := range polygon {
		edge, offset := point{end.x - start.x, end.y - start.y}, point{at.x - start.x, at.y - start.y}
		fraction := clampToUnit((offset.x*edge.x + offset.y*edge.y) / (edge.x*edge.x + edge.y*edge.y + 1e-12))
		x, y := offset.x-fraction*edge.x, offset.y-fraction*edge.y
		nearest = min(nearest, x*x+y*y)
		if (start.y > at.y) != (end.y > at.y) && offset.x < offset.y*edge.x/edge.y {
			sign = -sign
		}
		start = end
	}
	return sign * math.Sqrt(nearest)
}

// measureCoverage returns the fraction of a pixel that a polygon covers, from 2×2 samples.
func measureCoverage(polygon []point, center point) (coverage float64) {
	for _, offset := range [...]point{{-0.25, -0.25}, {0.25, -0.25}, {-0.25, 0.25}, {0.25, 0.25}} {
		coverage += clampToUnit(0.5-2*measureDistance(polygon, point{center.x + offset.x, center.y + offset.y})) / 4
	}
	return coverage
}

// drawSlope returns a linear field in a random direction, or along an axis or diagonal.
func (s sampler) drawSlope(slope float64) field {
	angle := s.drawUniform(0, 8)
	if s.drawBool(0.7) {
		angle = math.Floor(angle)
	}
	sine, cosine := math.Sincos(angle * math.Pi / 4)
	return func(at point) float64 { return slope * (cosine*at.x + sine*at.y) }
}

// drawStripes returns bands with values in [0, 1].
func (s sampler) drawStripes(minPeriod, maxPeriod float64) field {
	period := s.drawUniform(minPeriod, maxPeriod)
	position, phase, width := s.drawSlope(1), s.drawUniform(0, period), period*s.drawUniform(0.2, 0.6)
	return func(at point) float64 {
		cycles := (position(at) + phase) / period
		return clampToUnit(width/2 + 0.5 - period*math.Abs(cycles-math.Floor(cycles)-0.5))
	}
}

// drawMottling returns smooth noise with values in [-1, 1].
func (s sampler) drawMottling(minCellSize, maxCellSize float64) field {
	const gridSize = Size + 3
	var grid [gridSize * gridSize]float64
	for i := range grid {
		grid[i] = s.drawUniform(-1, 1)
	}
	cellSize := s.drawUniform(minCellSize, maxCellSize)
	return func(at point) float64 {
		column, x := math.Modf((at.x + Size/2) / cellSize)
		row, y := math.Modf((at.y + Size/2) / cellSize)
		cell := grid[int(row)*gridSize+int(column):]
		return (cell[0]*(1-x)+cell[1]*x)*(1-y) + (cell[gridSize]*(1-x)+cell[gridSize+1]*x)*y
	}
}

// drawBar returns the coverage of a rectangle along the axes.
func (s sampler) drawBar() field {
	center, halfSize := point{s.drawUniform(-8, 8), s.drawUniform(-8, 8)}, point{s.drawUniform(0.4, 1.6), s.drawUniform(0.5, 10)}
	if s.drawBool(0.5) {
		halfSize = point{halfSize.y, halfSize.x}
	}
	return func(at point) float64 {
		return clampToUnit(halfSize.x+0.5-math.Abs(at.x-center.x)) * clampToUnit(halfSize.y+0.5-math.Abs(at.y-center.y))
	}
}

// drawFabric returns the garment's contrast, which is near 1.
func (s sampler) drawFabric() field {
	var pattern field
	switch s.IntN(6) {
	case 0:
		pattern = s.drawStripes(2, 6)
	case 1:
		pattern = s.drawStripes(6, 20)
	case 2:
		first, second := s.drawStripes(2, 6), s.drawStripes(2, 6)
		pattern = func(at point) float64 { return first(at) * second(at) }
	case 3:
		pattern = s.drawBar()
	default:
		mottling, gain := s.drawMottling(1, 4), s.drawUniform(0.5, 5)
		pattern = func(at point) float64 { return clampToUnit(0.3 + gain*mottling(at)) }
	}
	strength, shading := s.drawOptional(0.6, -0.72, 0.45), s.drawSlope(s.drawOptional(0.7, 0, 0.07))
	return func(at point) float64 { return (1 + shading(at)) * (1 + strength*pattern(at)) }
}

// drawBackdrop returns the backdrop's deviation, relative to the garment's contrast: lighting, texture, objects
// and the garment's shadow.
func (s sampler) drawBackdrop(polygon []point) field {
	slope, vignette := s.drawSlope(s.drawOptional(0.5, 0, 0.045)), s.drawOptional(0.4, -0.15, 0.5)
	mottling, mottlingGain := s.drawMottling(1, 6), s.drawOptional(0.3, 0, 0.25)
	var bars []field
	for range int(s.drawOptional(0.25, 1, 4)) {
		bars = append(bars, s.drawBar())
	}
	barGain, stripes, stripeGain := s.drawUniform(-0.3, 0.55), s.drawStripes(2, 8), s.drawOptional(0.08, -0.3, 0.3)
	shadowOffset, shadowGain := point{s.drawUniform(-2, 2), s.drawUniform(0, 2)}, s.drawOptional(0.1, -0.2, 0.3)
	return func(at point) float64 {
		var coverage, shadow float64
		if shadowGain != 0 {
			shadow = shadowGain * clampToUnit(0.5-measureDistance(polygon, point{at.x - shadowOffset.x, at.y - shadowOffset.y})/1.5)
		}
		for _, bar := range bars {
			coverage = max(coverage, bar(at))
		}
		return slope(at) + vignette*(at.x*at.x+at.y*at.y)/(Size*Size/2) + mottlingGain*mottling(at) + barGain*coverage +
			stripeGain*stripes(at) + shadow
	}
}

// renderScene returns a photo of a random shape and its true distances. The garment is brighter than the backdrop,
// since measureContrast removes the polarity.
func renderScene(s sampler) (photo []uint8, distances []float32) {
	const backdropLuminance, garmentContrast = 0.25, 0.4
	polygon := s.drawPolygon()
	fabric, backdrop := s.drawFabric(), s.drawBackdrop(polygon)
	edgeWidth, noiseDeviation := 1+s.drawOptional(0.4, -0.1, 0.9), s.drawUniform(0, 0.09)+s.drawOptional(0.2, 0, 0.14)
	isAreaSampled := s.drawBool(0.4)
	for index := range Size * Size {
		at := point{float64(index%Size) + 0.5 - Size/2, float64(index/Size) + 0.5 - Size/2}
		distance := measureDistance(polygon, at)
		coverage := clampToUnit(0.5 - distance/edgeWidth)
		if isAreaSampled && math.Abs(distance) < 0.8 {
			coverage = measureCoverage(polygon, at)
		}
		contrast := coverage*fabric(at) + (1-coverage)*backdrop(at) + noiseDeviation*s.NormFloat64()
		photo = append(photo, uint8(255*clampToUnit(backdropLuminance+garmentContrast*contrast)+0.5))
		distances = append(distances, float32(min(max(distance, -MaxDistance), MaxDistance)))
	}
	return photo, distances
}
