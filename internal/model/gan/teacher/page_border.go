package teacher

import (
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
)

const (
	// maxBorderDepthShare is the largest distance of a printed border from the outermost ink, as a share of the page.
	maxBorderDepthShare = 0.15
	// borderCornerShare is the part of each end of a side that may belong to the margin or to a rounded corner.
	borderCornerShare = 0.15
	// maxBorderWidthShare is the widest printed line, as a share of the longer side of the page.
	maxBorderWidthShare = 0.015
	// minBorderShare is the part of a side along which the line must be straight and thin. Text or a garment may touch the rest.
	minBorderShare = 0.75
	// minBorderInk is the ink of a printed line, which may be thin and light gray.
	minBorderInk = 0.07
	// maxBorderSlope is the tilt of a scan. The side of a flared garment has more.
	maxBorderSlope = 0.04
	// minEnclosedShare is the part of the image that the drawing inside a border encloses. Seams and darts enclose nothing.
	minEnclosedShare = 0.04
	// minRectangularShare is the part of its bounding box from which a garment may have straight lines on four sides.
	minRectangularShare = 0.85
)

// pageSide addresses the pixels of a page by their position along one of its sides and their depth below it.
type pageSide struct{ origin, positionStride, depthStride, length, depthCount int }

func listPageSides(sheet image.Rectangle, size int) [4]pageSide {
	first, last, width, height := sheet.Min.Y*size+sheet.Min.X, (sheet.Max.Y-1)*size+sheet.Max.X-1, sheet.Dx(), sheet.Dy()
	return [4]pageSide{
		{first, 1, size, width, height}, {last, -1, -size, width, height},
		{first, size, 1, height, width}, {last, -size, -1, height, width},
	}
}

func (s pageSide) getIndex(position, depth int) int {
	return s.origin + position*s.positionStride + depth*s.depthStride
}

// findBorderLine returns, for each position, the depth at which a thin straight line along the side ends, or nil if there is none.
// The line may be tilted, as in a scan.
func (s pageSide) findBorderLine(inks []float32) (depths []int) {
	corner := int(borderCornerShare * float64(s.length))
	maxWidth := 2 + int(maxBorderWidthShare*float64(max(s.length, s.depthCount)))
	maxDepth := min(s.depthCount, int(maxBorderDepthShare*float64(s.depthCount))+maxWidth+1)
	// ends holds the positions and the end depths of the outermost strokes that are thin.
	var ends []image.Point
	for position := corner; position < s.length-corner; position++ {
		start, end := -1, 0
		for ; end < maxDepth && (start < 0 || inks[s.getIndex(position, end)] >= minBorderInk); end++ {
			if start < 0 && inks[s.getIndex(position, end)] >= minBorderInk {
				start = end
			}
		}
		if start >= 0 && end < maxDepth && end-start <= maxWidth {
			ends = append(ends, image.Pt(position, end))
		}
	}
	minCount := max(2, int(minBorderShare*float64(s.length-2*corner)))
	if len(ends) < minCount {
		return nil
	}
	var slopes, offsets []float64
	for index, end := range ends[len(ends)/2:][:len(ends)/2] {
		slopes = append(slopes, float64(end.Y-ends[index].Y)/float64(end.X-ends[index].X))
	}
	slope := computeMedian(slopes)
	if math.Abs(slope) > maxBorderSlope {
		return nil
	}
	for _, end := range ends {
		offsets = append(offsets, float64(end.Y)-slope*float64(end.X))
	}
	offset := computeMedian(offsets)
	if len(slices.DeleteFunc(offsets, func(value float64) bool { return math.Abs(value-offset) > 1 })) < minCount {
		return nil
	}
	for position := range s.length {
		depths = append(depths, min(s.depthCount, int(offset+slope*float64(position)+1.5)))
	}
	return depths
}

// computeMedian sorts values.
func computeMedian(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// findBounds returns the bounding box of the values above threshold.
func findBounds(picture plane.Plane, threshold float32) (bounds image.Rectangle) {
	for index, value := range picture.Values {
		if pixel := image.Pt(index%picture.Width, index/picture.Width); value > threshold && !pixel.In(bounds) {
			bounds = bounds.Union(image.Rectangle{pixel, pixel.Add(image.Pt(1, 1))})
		}
	}
	return bounds
}

// removePageBorder returns sketch without the printed border of a template page and all that is outside it, or false if it has
// none. A border is a thin straight line along all four sides of an enclosed drawing. A boxy garment can look the same, so the
// photo decides: findMask returns its garment.
func removePageBorder(sketch plane.Plane, findMask func() plane.Plane) (plane.Plane, bool) {
	remaining := sketch
	remaining.Values = slices.Clone(sketch.Values)
	for _, side := range listPageSides(findBounds(sketch, minBorderInk), sketch.Width) {
		depths := side.findBorderLine(sketch.Values)
		if depths == nil {
			return sketch, false
		}
		for position, end := range depths {
			for depth := range end {
				remaining.Values[side.getIndex(position, depth)] = 0
			}
		}
	}
	mask := findMask()
	bounds := findBounds(mask, 0.5)
	if mask.ComputeMean()*float32(len(mask.Values)) >= minRectangularShare*float32(bounds.Dx()*bounds.Dy()) ||
		registration.ComputeHull(remaining).ComputeMean() < minEnclosedShare {
		return sketch, false
	}
	return remaining, true
}
