package dataset

import (
	"image"
	"math"
	"slices"
)

const (
	// maxBorderDepthShare is the largest distance of a printed border from the edge of its page, as a share of the page.
	maxBorderDepthShare = 0.15
	// borderCornerShare is the part of each end of a side that may belong to the margin or to a rounded corner.
	borderCornerShare = 0.15
	// maxBorderWidthShare is the widest printed line, as a share of the longer side of the page.
	maxBorderWidthShare = 0.015
	// minBorderShare is the part of a side along which the line must be straight and thin. Text or a garment may touch the rest.
	minBorderShare = 0.75
	// minBorderInk is the ink of the darkest pixel of a printed line, which may be light gray.
	minBorderInk = 32
)

// pageSide addresses the cells of a sheet by their position along one of its sides and their depth below it.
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
func (s pageSide) findBorderLine(peaks []float64) (depths []int) {
	corner := int(borderCornerShare * float64(s.length))
	maxWidth := 2 + int(maxBorderWidthShare*float64(max(s.length, s.depthCount)))
	maxDepth := min(s.depthCount, int(maxBorderDepthShare*float64(s.depthCount))+maxWidth+1)
	// ends holds the positions and the end depths of the outermost strokes that are thin.
	var ends []image.Point
	for position := corner; position < s.length-corner; position++ {
		start, end := -1, 0
		for ; end < maxDepth && (start < 0 || peaks[s.getIndex(position, end)] >= minBorderInk); end++ {
			if start < 0 && peaks[s.getIndex(position, end)] >= minBorderInk {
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

// removePageBorder erases the printed border of a template page and all that is outside it. A border
// is a thin straight line along all four sides, around a drawing. means and peaks hold size×size values of ink.
func removePageBorder(means, peaks []float64, sheet image.Rectangle, size int) {
	remaining := slices.Clone(peaks)
	var erased []int
	for _, side := range listPageSides(sheet, size) {
		depths := side.findBorderLine(peaks)
		if depths == nil {
			return
		}
		for position, end := range depths {
			for depth := range end {
				erased, remaining[side.getIndex(position, depth)] = append(erased, side.getIndex(position, depth)), 0
			}
		}
	}
	// A garment's outline is at least as long as the page is wide. With less, the rectangle is the garment.
	if len(slices.DeleteFunc(remaining, func(peak float64) bool { return peak < minBorderInk })) < min(sheet.Dx(), sheet.Dy()) {
		return
	}
	for _, index := range erased {
		means[index], peaks[index] = 0, 0
	}
}
