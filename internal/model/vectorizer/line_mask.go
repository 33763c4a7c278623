package vectorizer

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// A line exceeds its background by at least this much ink.
const (
	minLineContrast    = 0.06
	minContrastOnGrain = 0.21
)

// bitmap is a binary image on the grid. Its pixels are 0 or 1, and its margin is 0.
type bitmap struct {
	width  int
	pixels []uint8
}

// getPoint returns the center of a grid pixel in sketch pixels.
func (b bitmap) getPoint(index int32) curve.Point {
	x, y := index%int32(b.width), index/int32(b.width)
	return curve.Point{X: (float64(x) + 0.5) / gridScale, Y: (float64(y) + 0.5) / gridScale}
}

func (b bitmap) getIndex(point curve.Point) int {
	return int(gridScale*point.Y)*b.width + int(gridScale*point.X)
}

// segmentLines selects the grid's pixels above half of the local peak of contrast, without the valleys between adjacent lines.
// contrast has the sketch's resolution. It also returns the indexes of the pixels.
func segmentLines(contrast plane.Plane, minContrast float32) (mask bitmap, indexes []int32) {
	// These taps have a standard deviation of 0.35 pixels.
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	smooth := enlargePlane(tape, contrast.Blur(0.43), gridScale)
	values, width := smooth.Values, smooth.Width
	peaks := plane.New(contrast.Width, contrast.Height)
	computeCellMaxima(smooth).ReduceNeighborhoods(kernel.Maximum, peaks.Values)
	mask = bitmap{width, make([]uint8, len(values))}
	indexes = make([]int32, 0, len(values)/8)
	for y := range smooth.Height {
		for cellX, peak := range peaks.GetRow(y / gridScale) {
			for index := y*width + gridScale*cellX; peak > minContrast && index < y*width+gridScale*(cellX+1); index++ {
				if value := values[index]; value > minRidgeShare*peak && isLinePixel(values, index, width, peak) {
					mask.pixels[index], indexes = 1, append(indexes, int32(index))
				}
			}
		}
	}
	return mask, mask.fillPinholes(indexes)
}

// computeCellMaxima returns the maximum of the grid's pixels in each pixel of the sketch.
func computeCellMaxima(grid plane.Plane) plane.Plane {
	result := plane.New(grid.Width/gridScale, grid.Height/gridScale)
	columns, cells := make([]float32, grid.Width), make([]float32, grid.Width)
	for y := range result.Height {
		kernel.ApplyFlat(kernel.Maximum, kernel.Constants{}, columns, grid.GetRow(gridScale*y), grid.GetRow(gridScale*y+1))
		kernel.ApplyFlat(kernel.Maximum, kernel.Constants{}, columns, columns, grid.GetRow(gridScale*y+2))
		reduceNeighbors(kernel.Maximum, cells, columns, columns, 1)
		for x := range result.Width {
			result.Values[y*result.Width+x] = cells[gridScale*x+1]
		}
	}
	return result
}

// minRidgeShare is the least share of the local peak that a line has between two darker crossings.
const minRidgeShare = 0.3

// isLinePixel accepts the pixels above half of peak that lie in no valley, and lighter ones on a ridge. It compares the eigenvalues
// of the Hessian matrix with peak.
func isLinePixel(values []float32, index, width int, peak float32) bool {
	const unit = gridScale * gridScale / 4.0
	value := values[index]
	if value >= max(0.5*peak, min(0.7, 0.94*peak)) {
		return true
	}
	secondX := unit * (values[index-2] + values[index+2] - 2*value)
	secondY := unit * (values[index-2*width] + values[index+2*width] - 2*value)
	mixed := unit * (values[index-width-1] + values[index+width+1] - values[index-width+1] - values[index+width-1])
	mean := (secondX + secondY) / 2
	spread := float32(math.Sqrt(float64((secondX-mean)*(secondX-mean) + mixed*mixed)))
	// A saddle that is as deep as it is narrow is the gap between two dashes, unless the pixels have broken a diagonal line.
	isRidge := mean-spread < -0.48*peak && (mean < -0.12*peak || mixed*mixed > 0.75*spread*spread)
	return isRidge || (value > 0.5*peak && (mean <= 0.03*peak || mean+spread <= 0.14*peak))
}

// fillPinholes sets the holes of up to one sketch pixel, each of which would become a loop. It appends their pixels to indexes.
func (b bitmap) fillPinholes(indexes []int32) []int32 {
	const maxArea = gridScale * gridScale
	width := int32(b.width)
	hole := make([]int32, 0, maxArea+4)
	for _, index := range indexes {
		// The first pixel of a hole has set pixels to its left and above it.
		if b.pixels[index+1] != 0 || b.pixels[index+1-width] == 0 {
			continue
		}
		hole, b.pixels[index+1] = append(hole[:0], index+1), 1
		for next := 0; next < len(hole) && len(hole) <= maxArea; next++ {
			for _, neighbor := range [...]int32{hole[next] + 1, hole[next] - 1, hole[next] + width, hole[next] - width} {
				if b.pixels[neighbor] == 0 {
					hole, b.pixels[neighbor] = append(hole, neighbor), 1
				}
			}
		}
		if len(hole) <= maxArea {
			indexes = append(indexes, hole...)
			continue
		}
		for _, pixel := range hole {
			b.pixels[pixel] = 0
		}
	}
	return indexes
}

// maxLineRadius bounds measureRadius, in sketch pixels.
const maxLineRadius = 9

type gridOffset struct {
	x, y     int
	distance float64
}

// listGridOffsets returns the offsets within maxLineRadius in the order of their lengths.
var listGridOffsets = sync.OnceValue(func() (offsets []gridOffset) {
	const reach = gridScale * maxLineRadius
	for y := -reach; y <= reach; y++ {
		for x := -reach; x <= reach; x++ {
			if distance := math.Hypot(float64(x), float64(y)); distance <= reach {
				offsets = append(offsets, gridOffset{x, y, distance / gridScale})
			}
		}
	}
	slices.SortStableFunc(offsets, func(first, second gridOffset) int { return cmp.Compare(first.distance, second.distance) })
	return offsets
})

// measureRadius returns the distance from point to the nearest pixel that is not set, in sketch pixels.
func (b bitmap) measureRadius(point curve.Point) float64 {
	index := b.getIndex(point)
	for _, offset := range listGridOffsets() {
		if b.pixels[index+offset.y*b.width+offset.x] == 0 {
			return offset.distance
		}
	}
	return maxLineRadius
}
