package curve

import (
	"image"
	"image/draw"
	"math"

	"golang.org/x/image/vector"
)

// flatteningTolerance is in pixels.
const flatteningTolerance = 0.08

// canvas paints one shape at a time: it collects the shape's coverage, and then blends the covered pixels.
type canvas struct {
	ink *image.Alpha
	// coverage is all zeros between shapes.
	coverage []uint8
	// covered has the indexes of the pixels that the current stroke covers.
	covered    []int32
	rasterizer vector.Rasterizer
}

// Rasterize returns the antialiased ink of the part of d from (0, 0) to size.
func (d Drawing) Rasterize(size image.Point) *image.Alpha {
	c := canvas{ink: image.NewAlpha(image.Rectangle{Max: size}), coverage: make([]uint8, size.X*size.Y)}
	for _, layer := range d {
		for _, shape := range layer.Shapes {
			if shape.Width > 0 {
				c.paintStroke(shape)
			} else {
				c.paintFill(shape)
			}
		}
	}
	return c.ink
}

func blendInk(below, ink, coverage uint8) uint8 {
	return uint8((uint32(below)*uint32(^coverage) + uint32(ink)*uint32(coverage) + 127) / 255)
}

// paintFill works in horizontal bands, which bound the rasterizer's memory.
func (c *canvas) paintFill(shape Shape) {
	const bandHeight = 64
	polylines, boxes := make([]Polyline, len(shape.Paths)), make([]image.Rectangle, len(shape.Paths))
	for i, path := range shape.Paths {
		polylines[i] = path.Flatten(flatteningTolerance)
		for _, point := range polylines[i] {
			x, y := int(math.Floor(point.X)), int(math.Floor(point.Y))
			boxes[i] = boxes[i].Union(image.Rect(x, y, x+1, y+1))
		}
	}
	for top := 0; top < c.ink.Rect.Dy(); top += bandHeight {
		var bounds image.Rectangle
		band := image.Rect(0, top, c.ink.Rect.Dx(), top+bandHeight).Intersect(c.ink.Rect)
		for _, box := range boxes {
			bounds = bounds.Union(box.Intersect(band))
		}
		if bounds.Empty() {
			continue
		}
		c.rasterizer.Reset(bounds.Dx(), bounds.Dy())
		for i, points := range polylines {
			if boxes[i].Overlaps(band) {
				c.addEdges(points, bounds)
			}
		}
		c.blendRectangle(bounds, shape.Ink)
	}
}

// addEdges clamps the edges above and below bounds to its borders, where they cover nothing.
func (c *canvas) addEdges(points Polyline, bounds image.Rectangle) {
	origin, height := Point{float64(bounds.Min.X), float64(bounds.Min.Y)}, float64(bounds.Dy())
	for i := 1; i < len(points); i++ {
		start, end := points[i-1].Subtract(origin), points[i].Subtract(origin)
		if (start.Y > 0 || end.Y > 0) && (start.Y < height || end.Y < height) {
			c.rasterizer.MoveTo(float32(start.X), float32(start.Y))
			c.rasterizer.LineTo(float32(end.X), float32(end.Y))
		}
	}
}

func (c *canvas) blendRectangle(bounds image.Rectangle, ink uint8) {
	width := bounds.Dx()
	mask := &image.Alpha{Pix: c.coverage[:width*bounds.Dy()], Stride: width, Rect: c.rasterizer.Bounds()}
	c.rasterizer.DrawOp = draw.Src
	c.rasterizer.Draw(mask, mask.Rect, image.Opaque, image.Point{})
	for y := range bounds.Dy() {
		row := c.ink.Pix[c.ink.PixOffset(bounds.Min.X, bounds.Min.Y+y):][:width]
		for x, coverage := range mask.Pix[y*width:][:width] {
			if coverage == math.MaxUint8 {
				row[x] = ink
			} else if coverage != 0 {
				row[x] = blendInk(row[x], ink, coverage)
			}
		}
	}
	clear(mask.Pix)
}

// paintStroke derives the coverage from the distance to the centerline. Package vector has no strokes, and its time grows with the
// area of the bounding box.
func (c *canvas) paintStroke(shape Shape) {
	c.covered = c.covered[:0]
	points := shape.Paths[0].Flatten(flatteningTolerance)
	for i := 1; i < len(points); i++ {
		c.coverSegment(points[i-1], points[i], shape.Width)
	}
	for _, index := range c.covered {
		c.ink.Pix[index], c.coverage[index] = blendInk(c.ink.Pix[index], shape.Ink, c.coverage[index]), 0
	}
}

func (c *canvas) coverSegment(start, end Point, width float64) {
	if start.Y > end.Y {
		start, end = end, start
	}
	reach, step := width/2+0.5, end.Subtract(start)
	inverseSquaredLength, inverseHeight, maxCoverage := 1/max(step.Dot(step), 1e-12), 1/max(step.Y, 1e-12), min(width, 1)
	innerRadius := reach - maxCoverage
	// The segment covers no pixel farther than this from its line in a row.
	bandReach := reach * (step.GetLength() + 1e-6) * inverseHeight
	for y := max(0, int(start.Y-reach+0.5)); y < min(c.ink.Rect.Dy(), int(end.Y+reach+0.5)); y++ {
		// Only the part of the segment within reach of the row can cover it.
		offsetY := float64(y) + 0.5 - start.Y
		first, second := step.X*clampUnit((offsetY-reach)*inverseHeight), step.X*clampUnit((offsetY+reach)*inverseHeight)
		crossing := step.X * offsetY * inverseHeight
		left := int(start.X + max(min(first, second)-reach, crossing-bandReach) + 0.5)
		right := int(start.X + min(max(first, second)+reach, crossing+bandReach) + 0.5)
		for x := max(0, left); x < min(c.ink.Rect.Dx(), right); x++ {
			index, offset := y*c.ink.Stride+x, Point{float64(x) + 0.5 - start.X, offsetY}
			if c.coverage[index] == math.MaxUint8 {
				continue
			}
			coverage, offset := maxCoverage, offset.Subtract(step.Scale(clampUnit(offset.Dot(step)*inverseSquaredLength)))
			if squaredDistance := offset.Dot(offset); squaredDistance >= reach*reach {
				continue
			} else if squaredDistance > innerRadius*innerRadius {
				coverage = reach - math.Sqrt(squaredDistance)
			}
			if level := int(math.MaxUint8*coverage + 0.5); level > int(c.coverage[index]) {
				if c.coverage[index] == 0 {
					c.covered = append(c.covered, int32(index))
				}
				c.coverage[index] = uint8(level)
			}
		}
	}
}

func clampUnit(value float64) float64 {
	if value > 1 {
		return 1
	}
	if value > 0 {
		return value
	}
	return 0
}
