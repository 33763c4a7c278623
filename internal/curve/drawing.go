package curve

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

// Transform returns a copy of d in which each point p is scale × p + offset.
func (d Drawing) Transform(scale float64, offset Point) Drawing {
	result := make(Drawing, len(d))
	for i, layer := range d {
		result[i] = Layer{layer.Name, make([]Shape, len(layer.Shapes))}
		for j, shape := range layer.Shapes {
			paths := make([]Path, len(shape.Paths))
			for k, path := range shape.Paths {
				paths[k] = make(Path, len(path))
				for index, segment := range path {
					for corner, point := range segment {
						paths[k][index][corner] = point.Scale(scale).Add(offset)
					}
				}
			}
			result[i].Shapes[j] = Shape{paths, scale * shape.Width, shape.Ink}
		}
	}
	return result
}
