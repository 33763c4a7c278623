package dataset

import (
	"fmt"
	"image"
	"math"
	"slices"
)

// reduction describes the form to which an image is reduced.
type reduction struct {
	size    int
	part    imagePart
	isColor bool
	// crop, unless it is empty, replaces part. It is in displayed pixels.
	crop image.Rectangle
	// isSketch selects the grid of getAnalysisSize, and fills cell.maxDarkness.
	isSketch bool
	// computesDigest fills reducedImage.pixelDigest.
	computesDigest bool
}

// cell is one model pixel before transparency and padding are filled.
type cell struct {
	// planes holds means over the cell's area, from 0 to 255. They are 0 where the image is transparent or absent.
	planes [colorPlaneCount]float64
	// coverage is the fraction of the cell's area that the image covers.
	coverage float64
	// maxDarkness is that of the darkest pixel that touches the cell, on a white backdrop, from 0 to 255.
	maxDarkness float64
}

// reducedImage is an image scaled to fit size×size cells and centered in them.
type reducedImage struct {
	size, planeCount int
	cells            []cell
	// width and height are those of the source, in pixels.
	width, height int
	pixelDigest   PixelDigest
}

// reduceImage averages source by exact area and applies orientation. Two images of one aspect ratio stay aligned at any resolutions.
func reduceImage(source rowSource, orientation int, target reduction) (*reducedImage, error) {
	storedSize := image.Pt(source.getDimensions())
	area := target.part.findStoredArea(storedSize, orientation)
	if !target.crop.Empty() {
		area = mapAreaToStored(target.crop, transposeIfRotated(storedSize, orientation), orientation)
	}
	if !area.In(image.Rectangle{Max: storedSize}) {
		return nil, fmt.Errorf("the crop %v exceeds the image", target.crop)
	}
	width, height := area.Dx(), area.Dy()
	size, planeCount := target.size, grayPlaneCount
	if target.isSketch {
		size = getAnalysisSize(size, max(width, height))
	}
	if target.isColor {
		planeCount = colorPlaneCount
	}
	reduced := &reducedImage{size: size, planeCount: planeCount, cells: make([]cell, size*size), width: width, height: height}
	cellPixels := float64(max(width, height)) / float64(size)
	spans, rowEdges := listSpans(computeCellEdges(width, size, cellPixels), width), computeCellEdges(height, size, cellPixels)
	reader, integrals, readRowCount := newBandReader(source, area, planeCount, target), make([]cell, size), 0
	for row := range size {
		top, bottom := rowEdges[row], rowEdges[row+1]
		for y := int(top); float64(y) < bottom; y = readRowCount {
			// A band has either the rows that lie wholly in these cells, or one row that other cells share.
			if y == readRowCount {
				if readRowCount++; float64(y) >= top {
					readRowCount = max(readRowCount, int(bottom))
				}
				sums, err := reader.readBand(y, readRowCount)
				if err != nil {
					return nil, err
				}
				integrateBand(integrals, sums, readRowCount-y, spans)
			}
			weight := (min(bottom, float64(y+1)) - max(top, float64(y))) / (cellPixels * cellPixels)
			addIntegrals(reduced.cells[row*size:][:size], integrals, weight)
		}
	}
	if target.computesDigest {
		reduced.pixelDigest = computePixelDigest(reader.getLuminances(), orientation)
	}
	return reduced.applyOrientation(orientation), nil
}

// addIntegrals adds the result of integrateBand to cells. weight is the fraction of a cell that one pixel covers.
func addIntegrals(cells, integrals []cell, weight float64) {
	for column := range cells {
		c, integral := &cells[column], &integrals[column]
		c.planes[opacityPlane] += weight * integral.planes[opacityPlane]
		c.planes[luminancePlane] += weight * integral.planes[luminancePlane]
		c.planes[redPlane] += weight * integral.planes[redPlane]
		c.planes[bluePlane] += weight * integral.planes[bluePlane]
		if c.coverage += weight * integral.coverage; integral.maxDarkness > c.maxDarkness {
			c.maxDarkness = integral.maxDarkness
		}
	}
}

// findBounds returns the cells that the image covers.
func (r *reducedImage) findBounds() image.Rectangle {
	first := slices.IndexFunc(r.cells, func(value cell) bool { return value.coverage >= minCoverage })
	return image.Rect(first%r.size, first/r.size, r.size-first%r.size, r.size-first/r.size) // The image is centered.
}

// listValues returns a plane of the cells in area, with backdrop behind transparent pixels.
func (r *reducedImage) listValues(area image.Rectangle, plane int, backdrop float64) []float64 {
	values := make([]float64, 0, area.Dx()*area.Dy())
	for y := area.Min.Y; y < area.Max.Y; y++ {
		for x := area.Min.X; x < area.Max.X; x++ {
			values = append(values, r.cells[y*r.size+x].flattenAlpha(plane, backdrop))
		}
	}
	return values
}

// listBorder is listValues for the outermost cells of area.
func (r *reducedImage) listBorder(area image.Rectangle, plane int, backdrop float64) (values []float64) {
	for y := area.Min.Y; y < area.Max.Y; y++ {
		step := max(1, area.Dx()-1)
		if y == area.Min.Y || y == area.Max.Y-1 {
			step = 1
		}
		for x := area.Min.X; x < area.Max.X; x += step {
			values = append(values, r.cells[y*r.size+x].flattenAlpha(plane, backdrop))
		}
	}
	return values
}

// computeCellEdges returns the size+1 cell boundaries along one axis, in source pixels, clamped to the image.
func computeCellEdges(length, size int, cellPixels float64) []float64 {
	edges := make([]float64, size+1)
	for index := range edges {
		edges[index] = min(max(float64(length)/2+(float64(index)-float64(size)/2)*cellPixels, 0), float64(length))
	}
	return edges
}

// span is the part of a row that one column of cells covers: from firstShare into the pixel first, to lastShare into last.
type span struct {
	column, first, last           int
	firstShare, lastShare, length float64
}

// listSpans returns the spans between edges that are not empty.
func listSpans(edges []float64, width int) (spans []span) {
	for column, right := range edges[1:] {
		if left := edges[column]; left < right {
			first, last := int(left), min(int(right), width-1)
			spans = append(spans, span{column, first, last, left - float64(first), right - float64(last), right - left})
		}
	}
	return spans
}

// integrateBand sets each span's entry of integrals to the integrals of the step functions that the rowCount rows of source define.
func integrateBand(integrals []cell, source *band, rowCount int, spans []span) {
	const scale = white / math.MaxUint16
	for index := range spans {
		s := &spans[index]
		integral := &integrals[s.column]
		integral.coverage = s.length * float64(rowCount)
		for plane, row := range source.sums {
			if row != nil {
				var sum int64
				for _, value := range row[s.first:s.last] {
					sum += int64(value)
				}
				integral.planes[plane] = scale * (float64(sum) - s.firstShare*float64(row[s.first]) + s.lastShare*float64(row[s.last]))
			} else if plane == opacityPlane {
				integral.planes[plane] = white * integral.coverage
			} else {
				integral.planes[plane] = integral.planes[luminancePlane]
			}
		}
		if source.maxDarknesses != nil {
			var maxDarkness uint16
			for _, darkness := range source.maxDarknesses[s.first : s.last+int(math.Ceil(s.lastShare))] {
				maxDarkness = max(maxDarkness, darkness)
			}
			integral.maxDarkness = scale * float64(maxDarkness)
		}
	}
}
