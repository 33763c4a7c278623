package dataset

import "math"

// cell is one model pixel before transparency and padding are filled. Each field is a mean over the cell's area.
type cell struct {
	luminance float64 // premultiplied by opacity, 0 to 255
	opacity   float64 // 0 where the image is transparent or absent
	coverage  float64 // 0 where the image is absent
}

// reducedImage is an image scaled to fit size×size cells and centered in them.
type reducedImage struct {
	size        int
	cells       []cell
	aspectRatio float64 // width divided by height
}

// reduceImage averages source by exact area. Two images of one aspect ratio stay aligned at any resolutions.
func reduceImage(source rowSource, size int) *reducedImage {
	width, height := source.getDimensions()
	reduced := &reducedImage{size: size, cells: make([]cell, size*size), aspectRatio: float64(width) / float64(height)}
	cellPixels := float64(max(width, height)) / float64(size)
	columnEdges, rowEdges := computeCellEdges(width, size, cellPixels), computeCellEdges(height, size, cellPixels)
	luminance, opacity := make([]uint16, width), make([]uint16, width)
	for row := range size {
		top, bottom := rowEdges[row], rowEdges[row+1]
		for y := int(top); float64(y) < bottom; y++ {
			source.readRow(y, luminance, opacity)
			weight := (min(bottom, float64(y+1)) - max(top, float64(y))) / (cellPixels * cellPixels)
			for column := range size {
				left, right := columnEdges[column], columnEdges[column+1]
				target := &reduced.cells[row*size+column]
				target.luminance += weight * integrateRow(luminance, left, right) * (255.0 / math.MaxUint16)
				target.opacity += weight * integrateRow(opacity, left, right) * (1.0 / math.MaxUint16)
				target.coverage += weight * (right - left)
			}
		}
	}
	return reduced
}

// computeCellEdges returns the size+1 cell boundaries along one axis, in source pixels, clamped to the image.
func computeCellEdges(length, size int, cellPixels float64) []float64 {
	edges := make([]float64, size+1)
	for index := range edges {
		edges[index] = min(max(float64(length)/2+(float64(index)-float64(size)/2)*cellPixels, 0), float64(length))
	}
	return edges
}

// integrateRow returns the integral from left to right of the step function that row defines.
func integrateRow(row []uint16, left, right float64) float64 {
	if left >= right {
		return 0
	}
	first, last := int(left), min(int(right), len(row)-1)
	var sum uint64
	for _, value := range row[first:last] {
		sum += uint64(value)
	}
	return float64(sum) - (left-float64(first))*float64(row[first]) + (right-float64(last))*float64(row[last])
}

// applyOrientation returns the image as a viewer displays it for an EXIF orientation from 1 to 8. Rotating after the
// reduction is exact because the image is centered.
func (r *reducedImage) applyOrientation(orientation int) *reducedImage {
	if orientation == uprightOrientation {
		return r
	}
	oriented := &reducedImage{size: r.size, cells: make([]cell, len(r.cells)), aspectRatio: r.aspectRatio}
	isTransposed := orientation >= 5
	if isTransposed {
		oriented.aspectRatio = 1 / r.aspectRatio
	}
	for index := range oriented.cells {
		x, y := index%r.size, index/r.size
		if orientation%4 == 2 || orientation%4 == 3 {
			x = r.size - 1 - x
		}
		if orientation%4 == 3 || orientation%4 == 0 {
			y = r.size - 1 - y
		}
		if isTransposed {
			x, y = y, x
		}
		oriented.cells[index] = r.cells[y*r.size+x]
	}
	return oriented
}
