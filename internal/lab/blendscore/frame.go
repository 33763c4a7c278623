package blendscore

import "github.com/sketchmix/sketchmix/internal/lab/synthetic"

// Every metric works on a grid of one cell per frame unit. Larger images are area-averaged to it, so that scores
// are comparable across model sizes.
const (
	gridSize  = synthetic.FrameUnits
	cellCount = gridSize * gridSize
)

// plane holds one value per grid cell in row-major order.
type plane [cellCount]float64

// sketch is the ink of a size×size image, as drawn and per cell.
type sketch struct {
	pixels []uint8
	size   int
	cells  *plane
}

// frame is the ground-truth geometry of one garment.
type frame struct {
	mask, distance, tone plane
	edge                 plane // coverage of an outline of width 0.8
	centerX              float64
}

func newFrame(garment *synthetic.Garment) *frame {
	edge := make([]float64, len(garment.Distance))
	for index, distance := range garment.Distance {
		edge[index] = garment.CoverLine(distance, 0.8)
	}
	return &frame{
		mask: *reduceImage(garment.Mask, garment.Size, 1), distance: *reduceImage(garment.Distance, garment.Size, 1),
		tone: *reduceImage(garment.Tone, garment.Size, 1), edge: *reduceImage(edge, garment.Size, 1), centerX: garment.CenterX,
	}
}

// reduceImage area-averages a size×size image to the grid and divides it by fullScale.
func reduceImage[T uint8 | float64](pixels []T, size int, fullScale float64) *plane {
	factor := size / gridSize
	gain := 1 / (fullScale * float64(factor*factor))
	var reduced plane
	for y := range size {
		row := reduced[y/factor*gridSize:]
		for x, value := range pixels[y*size : (y+1)*size] {
			row[x/factor] += gain * float64(value)
		}
	}
	return &reduced
}

// getCell returns the value at (x, y), or 0 outside the grid.
func (p *plane) getCell(x, y int) float64 {
	if x < 0 || y < 0 || x >= gridSize || y >= gridSize {
		return 0
	}
	return p[y*gridSize+x]
}

// blurPlane returns the 3×3 box average with zero padding.
func blurPlane(source *plane) *plane {
	var horizontal, blurred plane
	for index := range horizontal {
		x, y := index%gridSize, index/gridSize
		horizontal[index] = source.getCell(x-1, y) + source[index] + source.getCell(x+1, y)
	}
	for index := range blurred {
		x, y := index%gridSize, index/gridSize
		blurred[index] = (horizontal.getCell(x, y-1) + horizontal[index] + horizontal.getCell(x, y+1)) / 9
	}
	return &blurred
}

// region is a list of cell indices.
type region []int

func selectRegion(contains func(index int) bool) region {
	var selected region
	for index := range cellCount {
		if contains(index) {
			selected = append(selected, index)
		}
	}
	return selected
}

func (r region) sumPlane(values *plane) (sum float64) {
	for _, index := range r {
		sum += values[index]
	}
	return sum
}

// averagePlane returns the mean of values in the region, or 0 if the region is empty.
func (r region) averagePlane(values *plane) float64 {
	return r.sumPlane(values) / float64(max(1, len(r)))
}

func computeDotProduct(left, right []float64) (sum float64) {
	for index, value := range left {
		sum += value * right[index]
	}
	return sum
}

// addScaled adds scale*source to destination.
func addScaled(destination, source []float64, scale float64) {
	for index, value := range source {
		destination[index] += scale * value
	}
}
