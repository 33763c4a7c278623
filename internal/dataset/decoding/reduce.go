package decoding

import (
	"fmt"
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/common/slicepool"
)

const (
	// minAnalysisSize is the coarsest grid on which a scan's sheet and strokes are measured: 2.3 mm per cell on A4.
	minAnalysisSize = 128
	// MinScanSidePixels is the size below which an image is not a scan, so that a flat rectangle in it is a drawing.
	MinScanSidePixels = 96
)

// Reduction describes the form to which an image is reduced.
type Reduction struct {
	Size    int
	Part    Part
	IsColor bool
	// Crop, unless it is empty, replaces Part. It is in displayed pixels.
	Crop image.Rectangle
	// IsSketch selects the grid of getAnalysisSize, and fills cell.MaxDarkness.
	IsSketch bool
	// ComputesDigest fills ReducedImage.PixelDigest.
	ComputesDigest bool
}

// cell is one model pixel before transparency and padding are filled.
type cell struct {
	// Planes holds means over the cell's area, from 0 to 255. They are 0 where the image is transparent or absent.
	Planes [colorPlaneCount]float64
	// Coverage is the fraction of the cell's area that the image covers.
	Coverage float64
	// MaxDarkness is that of the darkest pixel that touches the cell, on a white backdrop, from 0 to 255.
	MaxDarkness float64
}

// ReducedImage is an image scaled to fit Size×Size cells and centered in them.
type ReducedImage struct {
	Size, PlaneCount int
	Cells            []cell
	// Width and height are those of the source, in pixels.
	Width, Height int
	PixelDigest   PixelDigest
}

var cellPool slicepool.Pool[cell]

// ReleaseCells lets a later reduction reuse Cells, to which the caller must keep no reference.
func (r *ReducedImage) ReleaseCells() {
	cellPool.PutSlice(r.Cells)
	r.Cells = nil
}

// ReduceImage averages source by exact area and applies orientation. Two images of one aspect ratio stay aligned at any resolutions.
func ReduceImage(source rowSource, orientation int, target Reduction) (*ReducedImage, error) {
	storedSize := image.Pt(source.getDimensions())
	area := target.Part.findStoredArea(storedSize, orientation)
	if !target.Crop.Empty() {
		area = mapAreaToStored(target.Crop, transposeIfRotated(storedSize, orientation), orientation)
	}
	if !area.In(image.Rectangle{Max: storedSize}) {
		return nil, fmt.Errorf("the crop %v exceeds the image", target.Crop)
	}
	width, height := area.Dx(), area.Dy()
	size, planeCount := target.Size, grayPlaneCount
	if target.IsSketch {
		size = getAnalysisSize(size, max(width, height))
	}
	if target.IsColor {
		planeCount = colorPlaneCount
	}
	reduced := &ReducedImage{Size: size, PlaneCount: planeCount, Cells: cellPool.GetZeroedSlice(size * size), Width: width, Height: height}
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
			addIntegrals(reduced.Cells[row*size:][:size], integrals, weight)
		}
	}
	if target.ComputesDigest {
		reduced.PixelDigest = computePixelDigest(reader.getLuminances(), orientation)
	}
	return reduced.applyOrientation(orientation), nil
}

// addIntegrals adds the result of integrateBand to cells. weight is the fraction of a cell that one pixel covers.
func addIntegrals(cells, integrals []cell, weight float64) {
	for column := range cells {
		c, integral := &cells[column], &integrals[column]
		c.Planes[OpacityPlane] += weight * integral.Planes[OpacityPlane]
		c.Planes[LuminancePlane] += weight * integral.Planes[LuminancePlane]
		c.Planes[redPlane] += weight * integral.Planes[redPlane]
		c.Planes[bluePlane] += weight * integral.Planes[bluePlane]
		if c.Coverage += weight * integral.Coverage; integral.MaxDarkness > c.MaxDarkness {
			c.MaxDarkness = integral.MaxDarkness
		}
	}
}

// FindBounds returns the cells that the image covers.
func (r *ReducedImage) FindBounds() image.Rectangle {
	first := slices.IndexFunc(r.Cells, func(value cell) bool { return value.Coverage >= minCoverage })
	return image.Rect(first%r.Size, first/r.Size, r.Size-first%r.Size, r.Size-first/r.Size) // The image is centered.
}

// ListValues returns a plane of the cells in area, with backdrop behind transparent pixels.
func (r *ReducedImage) ListValues(area image.Rectangle, plane int, backdrop float64) []float64 {
	return r.AppendValues(make([]float64, 0, area.Dx()*area.Dy()), area, plane, backdrop)
}

// AppendValues appends the result of ListValues to values.
func (r *ReducedImage) AppendValues(values []float64, area image.Rectangle, plane int, backdrop float64) []float64 {
	for y := area.Min.Y; y < area.Max.Y; y++ {
		for x := area.Min.X; x < area.Max.X; x++ {
			values = append(values, r.Cells[y*r.Size+x].FlattenAlpha(plane, backdrop))
		}
	}
	return values
}

// ListBorder is ListValues for the outermost cells of area.
func (r *ReducedImage) ListBorder(area image.Rectangle, plane int, backdrop float64) (values []float64) {
	for y := area.Min.Y; y < area.Max.Y; y++ {
		step := max(1, area.Dx()-1)
		if y == area.Min.Y || y == area.Max.Y-1 {
			step = 1
		}
		for x := area.Min.X; x < area.Max.X; x += step {
			values = append(values, r.Cells[y*r.Size+x].FlattenAlpha(plane, backdrop))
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
	// end follows the last pixel that the span touches.
	column, first, last, end      int
	firstShare, lastShare, length float64
}

// listSpans returns the spans between edges that are not empty.
func listSpans(edges []float64, width int) (spans []span) {
	for column, right := range edges[1:] {
		if left := edges[column]; left < right {
			first, last := int(left), min(int(right), width-1)
			spans = append(spans, span{column, first, last, last + int(math.Ceil(right-float64(last))), left - float64(first), right - float64(last), right - left})
		}
	}
	return spans
}

// integrateBand sets each span's entry of integrals to the integrals of the step functions that the rowCount rows of source define.
func integrateBand(integrals []cell, source *band, rowCount int, spans []span) {
	const scale = White / math.MaxUint16
	for plane, row := range source.sums {
		for index := 0; index < len(spans) && row != nil; index++ {
			s := &spans[index]
			var sum int64
			for _, value := range row[s.first:s.last] {
				sum += int64(value)
			}
			integrals[s.column].Planes[plane] = scale * (float64(sum) - s.firstShare*float64(row[s.first]) + s.lastShare*float64(row[s.last]))
		}
	}
	isOpaque, repeatsLuminance := source.sums[OpacityPlane] == nil, len(source.sums) == colorPlaneCount && source.sums[redPlane] == nil
	for index := range spans {
		s := &spans[index]
		integral := &integrals[s.column]
		if integral.Coverage = s.length * float64(rowCount); isOpaque {
			integral.Planes[OpacityPlane] = White * integral.Coverage
		}
		if repeatsLuminance {
			integral.Planes[redPlane], integral.Planes[bluePlane] = integral.Planes[LuminancePlane], integral.Planes[LuminancePlane]
		}
		if source.maxDarknesses != nil {
			var maxDarkness uint16
			for _, darkness := range source.maxDarknesses[s.first:s.end] {
				maxDarkness = max(maxDarkness, darkness)
			}
			integral.MaxDarkness = scale * float64(maxDarkness)
		}
	}
}

// getAnalysisSize returns the multiple of size to which a sketch whose longer side has sidePixels is reduced first.
func getAnalysisSize(size, sidePixels int) int {
	if sidePixels < MinScanSidePixels {
		return size
	}
	// A cell must span several pixels, because a stroke's width is measured from the cell's mean and its darkest pixel.
	const minCellPixels = 2
	return size * max(1, min((minAnalysisSize+size-1)/size, sidePixels/(minCellPixels*size)))
}
