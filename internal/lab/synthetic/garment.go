// Package synthetic draws garment photos and sketches in parametric studio styles.
//
// All lengths are in frame units: the image is FrameUnits wide at every resolution, so one style gives the same
// picture at 16, 32 and 64 pixels. Every result is a function of its seed.
package synthetic

import (
	"math"
	"math/rand/v2"
)

const (
	// FrameUnits is the width and height of an image in frame units.
	FrameUnits = 16
	// CategoryCount is the number of garment categories.
	CategoryCount = 5
)

// Garment is one photo with the ground truth from which its sketches are drawn. Planes have Size×Size values.
type Garment struct {
	Size     int
	Category int
	// Photo is luminance, the only plane available to training.
	Photo []uint8
	// Distance is the signed distance to the outline in frame units, negative inside.
	Distance []float64
	// Mask is the fraction of each pixel that the garment covers.
	Mask []float64
	// Tone is the garment's contrast with the background, before the camera's lighting and noise.
	Tone []float64
	// CenterX is the position of the garment's vertical axis.
	CenterX float64

	arcLength   []float64 // position of the nearest outline point along the outline
	top, bottom float64
}

type point struct{ x, y float64 }

func newGarment(size, category int) *Garment {
	pixelCount := size * size
	planes := make([]float64, 4*pixelCount)
	return &Garment{
		Size: size, Category: category,
		Distance: planes[:pixelCount], Mask: planes[pixelCount : 2*pixelCount],
		Tone: planes[2*pixelCount : 3*pixelCount], arcLength: planes[3*pixelCount:],
	}
}

// getPixelWidth returns the width of a pixel in frame units.
func (g *Garment) getPixelWidth() float64 { return FrameUnits / float64(g.Size) }

// getPixelCenter returns the center of pixel index in frame units.
func (g *Garment) getPixelCenter(index int) (x, y float64) {
	return (float64(index%g.Size) + 0.5) * g.getPixelWidth(), (float64(index/g.Size) + 0.5) * g.getPixelWidth()
}

// coverBelow returns the fraction of a pixel in which a field of unit slope, equal to value at the center, is negative.
func (g *Garment) coverBelow(value float64) float64 {
	return clampToUnit(0.5 - value*float64(g.Size)/FrameUnits)
}

// CoverLine returns the fraction of a pixel that is covered by a line of the given width at the given distance.
func (g *Garment) CoverLine(distance, width float64) float64 {
	return g.coverBelow(distance-width/2) - g.coverBelow(distance+width/2)
}

// sampleHalfOutline returns the right half of a symmetric outline, from the top of the axis to its bottom.
func sampleHalfOutline(random *rand.Rand, category int) []point {
	sampleRange := func(low, high float64) float64 { return sampleUniform(random, low, high) }
	top, bottom := sampleRange(1.5, 3.5), sampleRange(12.5, 14.5)
	switch category {
	case 0: // T-shirt
		return []point{
			{0, top}, {1.2, top}, {sampleRange(5.5, 6.8), top + sampleRange(1, 2.5)}, {sampleRange(5, 6), top + 5},
			{3.4, top + 4.5}, {sampleRange(3, 4), bottom}, {0, bottom},
		}
	case 1: // dress
		return []point{
			{0, top}, {sampleRange(1.8, 2.8), top}, {sampleRange(2, 2.8), top + 4}, {sampleRange(4.5, 6.5), bottom}, {0, bottom},
		}
	case 2: // trousers
		return []point{
			{0, top}, {sampleRange(3.2, 4.2), top}, {sampleRange(4.5, 6), bottom}, {sampleRange(1, 1.8), bottom},
			{0, top + sampleRange(4, 6)},
		}
	case 3: // skirt
		return []point{{0, top + 2}, {sampleRange(2.2, 3.5), top + 2}, {sampleRange(4.5, 6.5), bottom - 1}, {0, bottom - 1}}
	default: // jacket
		return []point{
			{0, top + 2}, {2, top}, {sampleRange(4.5, 5.5), top + 1}, {sampleRange(5.8, 6.8), bottom - 2},
			{4, bottom - 2}, {4, bottom}, {0, bottom},
		}
	}
}

// segment is a line segment with the terms of the point-to-segment distance precomputed.
type segment struct {
	start, direction     point
	inverseSquaredLength float64
}

func newSegment(start, end point) segment {
	direction := point{end.x - start.x, end.y - start.y}
	return segment{start, direction, 1 / (direction.x*direction.x + direction.y*direction.y + 1e-12)}
}

// projectPoint returns the squared distance from (x, y) to the segment and the nearest point's position in [0, 1].
func (s *segment) projectPoint(x, y float64) (squaredDistance, fraction float64) {
	x, y = x-s.start.x, y-s.start.y
	fraction = clampToUnit((x*s.direction.x + y*s.direction.y) * s.inverseSquaredLength)
	x, y = x-fraction*s.direction.x, y-fraction*s.direction.y
	return x*x + y*y, fraction
}

// crossesRay reports whether the segment crosses the ray from (x, y) towards positive x.
func (s *segment) crossesRay(x, y float64) bool {
	return (s.start.y > y) != (s.start.y+s.direction.y > y) && x < s.start.x+(y-s.start.y)*s.direction.x/s.direction.y
}

// sampleSilhouette returns a procedural garment without its Tone and Photo.
func sampleSilhouette(random *rand.Rand, category, size int) *Garment {
	outline := sampleHalfOutline(random, category)
	garment := newGarment(size, category)
	garment.CenterX, garment.top = FrameUnits/2+sampleUniform(random, -0.8, 0.8), FrameUnits
	edges, startLengths := make([]segment, len(outline)-1), make([]float64, len(outline))
	for i := range edges {
		edges[i] = newSegment(outline[i], outline[i+1])
		startLengths[i+1] = startLengths[i] + math.Hypot(edges[i].direction.x, edges[i].direction.y)
		garment.top, garment.bottom = min(garment.top, outline[i].y), max(garment.bottom, outline[i].y)
	}
	for index := range garment.Distance {
		x, y := garment.getPixelCenter(index)
		axisDistance := math.Abs(x - garment.CenterX)
		nearest, arcLength, sign := math.Inf(1), 0.0, 1.0
		for i := range edges {
			if squaredDistance, fraction := edges[i].projectPoint(axisDistance, y); squaredDistance < nearest {
				nearest, arcLength = squaredDistance, startLengths[i]+fraction*(startLengths[i+1]-startLengths[i])
			}
			if edges[i].crossesRay(axisDistance, y) {
				sign = -sign
			}
		}
		garment.Distance[index] = sign * math.Sqrt(nearest)
		garment.Mask[index] = garment.coverBelow(garment.Distance[index])
		garment.arcLength[index] = math.Copysign(arcLength, x-garment.CenterX)
	}
	return garment
}

func sampleUniform(random *rand.Rand, low, high float64) float64 {
	return low + (high-low)*random.Float64()
}

func clampToUnit(value float64) float64 {
	if value < 0 {
		return 0
	}
	if value > 1 {
		return 1
	}
	return value
}

func quantizeUnit(value float64) uint8 { return uint8(clampToUnit(value)*255 + 0.5) }

// interpolatePlane samples a square plane bilinearly at (x, y) in frame units, repeating its border.
func interpolatePlane(plane []float64, size int, x, y float64) float64 {
	scale, last := float64(size)/FrameUnits, float64(size-1)
	x, y = min(max(x*scale-0.5, 0), last), min(max(y*scale-0.5, 0), last)
	left, top := int(x), int(y)
	right, bottom := min(left+1, size-1), min(top+1, size-1)
	x, y = x-float64(left), y-float64(top)
	upper := plane[top*size+left]*(1-x) + plane[top*size+right]*x
	lower := plane[bottom*size+left]*(1-x) + plane[bottom*size+right]*x
	return upper*(1-y) + lower*y
}
