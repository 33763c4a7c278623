package layout

import (
	"math"
	"math/rand/v2"
	"slices"
)

// errorGridSideCount is the number of an ErrorGrid's cells on each axis of the garment's bounding box and its margin.
const errorGridSideCount = 8

// ErrorGrid prefers the crops from those parts of the garment in which a network has large errors. Few uniform crops show a small
// mark such as a pocket, which then stays blurred. It holds the running mean of the crops' squared errors by the cell of their
// centers, or 0 before the first crop. No choice depends on a crop's own sketch, so the expected ink of an input stays the same.
type ErrorGrid [errorGridSideCount * errorGridSideCount]float32

// GetErrorCell returns the index in an ErrorGrid of a pixel with the given planes.
func GetErrorCell(planes [PlaneCount]uint8) int {
	const cellLevelCount = 256 / errorGridSideCount
	return int(planes[BoxY])/cellLevelCount*errorGridSideCount + int(planes[BoxX])/cellLevelCount
}

// AcceptCrop decides at random whether to train on a crop whose center is in cell.
func (g *ErrorGrid) AcceptCrop(cell int, random *rand.Rand) bool {
	const exponent, minProbability = 1.5, 0.05
	return !(g[cell] > 0 && random.Float64() > max(minProbability, math.Pow(float64(g[cell]/slices.Max(g[:])), exponent)))
}

// AddError records the squared error of a crop whose center is in cell.
func (g *ErrorGrid) AddError(cell int, squaredError float32) {
	const meanRate = 0.08
	if g[cell] == 0 {
		g[cell] = squaredError
	} else {
		g[cell] += meanRate * (squaredError - g[cell])
	}
}
