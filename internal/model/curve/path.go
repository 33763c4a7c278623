// Package curve provides polylines and cubic Bézier paths in the plane, fits the latter to the former, and rasterizes drawings
// of such paths. Pixel (x, y) covers the square from (x, y) to (x+1, y+1).
package curve

import "math"

// Point is a position or a vector.
type Point struct{ X, Y float64 }

// Add returns p + other.
func (p Point) Add(other Point) Point { return Point{p.X + other.X, p.Y + other.Y} }

// Subtract returns p - other.
func (p Point) Subtract(other Point) Point { return Point{p.X - other.X, p.Y - other.Y} }

// Scale returns factor × p.
func (p Point) Scale(factor float64) Point { return Point{factor * p.X, factor * p.Y} }

// Dot returns the dot product.
func (p Point) Dot(other Point) float64 { return p.X*other.X + p.Y*other.Y }

// GetLength returns the Euclidean norm.
func (p Point) GetLength() float64 { return math.Sqrt(p.Dot(p)) }

// Normalize returns the unit vector in the direction of p, or 0 for 0.
func (p Point) Normalize() Point { return p.Scale(1 / max(p.GetLength(), 1e-9)) }

// Cubic is a Bézier segment: its start, two control points and its end.
type Cubic [4]Point

func newLine(start, end Point) Cubic {
	third := end.Subtract(start).Scale(1.0 / 3)
	return Cubic{start, start.Add(third), end.Subtract(third), end}
}

// IsLine reports whether c is a straight line at a constant speed, up to rounding errors.
func (c *Cubic) IsLine() bool {
	line := newLine(c[0], c[3])
	return c[1].Subtract(line[1]).GetLength()+c[2].Subtract(line[2]).GetLength() < 1e-6
}

func computeBasis(t float64) (start, first, second, end float64) {
	u := 1 - t
	return u * u * u, 3 * u * u * t, 3 * u * t * t, t * t * t
}

func (c *Cubic) computePoint(t float64) Point {
	b0, b1, b2, b3 := computeBasis(t)
	return Point{b0*c[0].X + b1*c[1].X + b2*c[2].X + b3*c[3].X, b0*c[0].Y + b1*c[1].Y + b2*c[2].Y + b3*c[3].Y}
}

func (c *Cubic) computeVelocity(t float64) Point {
	u := 1 - t
	return c[1].Subtract(c[0]).Scale(3 * u * u).Add(c[2].Subtract(c[1]).Scale(6 * u * t)).Add(c[3].Subtract(c[2]).Scale(3 * t * t))
}

func (c *Cubic) splitInHalves() (first, second Cubic) {
	middle, handle := c.computePoint(0.5), c.computeVelocity(0.5).Scale(1.0/6)
	return Cubic{c[0], c[0].Add(c[1]).Scale(0.5), middle.Subtract(handle), middle},
		Cubic{middle, middle.Add(handle), c[2].Add(c[3]).Scale(0.5), c[3]}
}

// Path is a nonempty sequence of segments, each of which starts at the end of the previous one.
type Path []Cubic

// IsClosed reports whether p returns to its start. A dot, which is one segment of length 0, is not closed.
func (p Path) IsClosed() bool { return len(p) > 1 && p[0][0] == p[len(p)-1][3] }

// Flatten returns a polyline within tolerance of p.
func (p Path) Flatten(tolerance float64) Polyline {
	points := Polyline{p[0][0]}
	for i := range p {
		c := &p[i]
		bend := max(c[0].Add(c[2]).Subtract(c[1].Scale(2)).GetLength(), c[1].Add(c[3]).Subtract(c[2].Scale(2)).GetLength())
		count := 1 + int(math.Sqrt(0.75*bend/tolerance)) // Wang's bound
		for step := 1; step <= count; step++ {
			points = append(points, c.computePoint(float64(step)/float64(count)))
		}
	}
	return points
}
