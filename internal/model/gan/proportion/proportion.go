// Package proportion measures how a style changes a garment's shape, such as longer or with a narrower waist, and applies that
// change. The result is a statistic of real sketches, so it must never be uploaded. journal/proportions.md has the measurements.
package proportion

import "math"

// Parameters is a warp of a garment's bounding box, whose top and bottom stay. The first widthTermCount are the Legendre
// coefficients of the logarithm of the width's factor over the height. The others move rows. Zeros are the identity.
type Parameters [6]float64

const (
	widthTermCount = 4
	// The bounds keep the order of the rows, and the width's factor below 5.
	maxWidthTerm, maxRowTerm = 0.4, 0.12
)

// IsIdentity reports whether p moves nothing.
func (p Parameters) IsIdentity() bool { return p == Parameters{} }

// Limit returns p with each term within its bounds.
func (p Parameters) Limit() Parameters {
	for i, value := range p {
		bound := maxWidthTerm
		if i >= widthTermCount {
			bound = maxRowTerm
		}
		p[i] = min(max(value, -bound), bound)
	}
	return p
}

// mapRow takes and returns a row from -1 at the top to 1 at the bottom. It also returns the logarithm of its width's factor.
func (p Parameters) mapRow(y float64) (mappedY, logFactor float64) {
	t := min(max(y, -1), 1)
	second, third := (3*t*t-1)/2, (5*t*t-3)*t/2
	return y + p[4]*(second-1) + p[5]*(third-t), p[0] + p[1]*t + p[2]*second + p[3]*third
}

// MapPoint takes and returns an offset from the center of the garment's bounding box, in halves of that box's height.
func (p Parameters) MapPoint(x, y float64) (mappedX, mappedY float64) {
	mappedY, logFactor := p.mapRow(y)
	return x * math.Exp(logFactor), mappedY
}
