package curve

import "math"

// Shape is a stroke with round caps and joins, or a fill by the nonzero winding rule. It is opaque.
type Shape struct {
	// Paths has one element in a stroke. A fill's paths are closed, and its holes have the opposite direction.
	Paths []Path
	// Width is 0 for a fill.
	Width float64
	// Ink is 0 for white and 255 for black.
	Ink uint8
}

// Layer is a named group of shapes, from the bottom to the top.
type Layer struct {
	Name   string
	Shapes []Shape
}

// Drawing is a sequence of layers, from the bottom to the top.
type Drawing []Layer

// mapPaths returns a copy of d with converted paths, and with widths that are multiplied by widthFactor.
func (d Drawing) mapPaths(convert func(Path) Path, widthFactor float64) Drawing {
	result := make(Drawing, len(d))
	for i, layer := range d {
		result[i] = Layer{layer.Name, make([]Shape, len(layer.Shapes))}
		for j, shape := range layer.Shapes {
			paths := make([]Path, len(shape.Paths))
			for k, path := range shape.Paths {
				paths[k] = convert(path)
			}
			result[i].Shapes[j] = Shape{paths, widthFactor * shape.Width, shape.Ink}
		}
	}
	return result
}

// Transform returns a copy of d in which each point p is scale × p + offset.
func (d Drawing) Transform(scale float64, offset Point) Drawing {
	return d.mapPaths(func(path Path) Path {
		result := make(Path, len(path))
		for i, segment := range path {
			for j, point := range segment {
				result[i][j] = point.Scale(scale).Add(offset)
			}
		}
		return result
	}, scale)
}

// Warp returns the image of d under the smooth function mapPoint, within tolerance. Strokes keep their widths.
func (d Drawing) Warp(mapPoint func(Point) Point, tolerance float64) Drawing {
	return d.mapPaths(func(path Path) (result Path) {
		for _, segment := range path {
			result = appendWarped(result, segment, mapPoint, tolerance, maxSplitCount)
		}
		return result
	}, 1)
}

// maxSplitCount bounds the halvings of one segment.
const maxSplitCount = 4

// appendWarped maps the ends of segment and the velocities there, so smooth nodes stay smooth.
func appendWarped(path Path, segment Cubic, mapPoint func(Point) Point, tolerance float64, splitCount int) Path {
	const step = 1e-3
	mapHandle := func(node, handle Point) Point {
		return mapPoint(node).Add(mapPoint(node.Add(handle.Subtract(node).Scale(step))).Subtract(mapPoint(node)).Scale(1 / step))
	}
	warped := Cubic{mapPoint(segment[0]), mapHandle(segment[0], segment[1]), mapHandle(segment[3], segment[2]), mapPoint(segment[3])}
	for _, t := range [...]float64{0.25, 0.5, 0.75} {
		if splitCount > 0 && warped.computePoint(t).Subtract(mapPoint(segment.computePoint(t))).GetLength() > tolerance {
			first, second := segment.splitInHalves()
			return appendWarped(appendWarped(path, first, mapPoint, tolerance, splitCount-1), second, mapPoint, tolerance, splitCount-1)
		}
	}
	return append(path, warped)
}

// ComputeBounds returns the corners of the bounding box of the paths, without the strokes' widths.
func (d Drawing) ComputeBounds() (low, high Point) {
	low, high = Point{math.Inf(1), math.Inf(1)}, Point{math.Inf(-1), math.Inf(-1)}
	for _, layer := range d {
		for _, shape := range layer.Shapes {
			for _, path := range shape.Paths {
				for _, point := range path.Flatten(flatteningTolerance) {
					low, high = Point{min(low.X, point.X), min(low.Y, point.Y)}, Point{max(high.X, point.X), max(high.Y, point.Y)}
				}
			}
		}
	}
	return low, high
}
