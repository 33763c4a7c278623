package cleanup

// This file finds the sheet of paper in a scan by its edges, which unlike its tone do not depend on the light.

import (
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

const (
	// minSheetFraction is the smallest part of a scan that a sheet covers: A5 on an A4 scanner, less its edges.
	minSheetFraction = 0.35
	// minSheetBorderFraction is the part of a sheet's outermost cells that is bare paper. A garment has concave corners.
	minSheetBorderFraction = 0.8
	// edgeLineCount is the number of lines of cells over which a shadow or a skew of 2° spreads the edge of a sheet.
	edgeLineCount = 4
	// maxDustFraction is the part of a line of cells that may differ from the rest of it.
	maxDustFraction = 0.05
	// maxFrameFraction is the width of the widest dark frame, as a part of the sheet's longer side.
	maxFrameFraction = 1.0 / 32
)

// findSheet returns the cells that show the sheet of paper, without strips of scanner lid or margins around it. It returns the
// whole image unless blank strips end in straight edges without an outline, around a rectangle whose border is bare paper.
func findSheet(reduced *decoding.ReducedImage) image.Rectangle {
	bounds := reduced.FindBounds()
	if max(reduced.Width, reduced.Height) < decoding.MinScanSidePixels {
		return bounds
	}
	sheet := bounds
	for _, edge := range []struct {
		coordinate *int
		step       int
	}{{&sheet.Min.X, 1}, {&sheet.Max.X, -1}, {&sheet.Min.Y, 1}, {&sheet.Max.Y, -1}} {
		var areas []image.Rectangle
		start := *edge.coordinate
		for !sheet.Empty() {
			outer := sheet
			*edge.coordinate += edge.step
			areas = append(areas, subtractRectangle(outer, sheet))
		}
		*edge.coordinate = start + edge.step*measureStripWidth(reduced, areas)
	}
	if sheet == bounds || !isSheet(reduced, sheet, bounds) {
		return bounds
	}
	return sheet
}

// removeDarkFrame returns the cells inside a thin dark frame, whose border would pass for dark paper. Without one, it returns sheet.
func removeDarkFrame(reduced *decoding.ReducedImage, sheet image.Rectangle) image.Rectangle {
	maxWidth := int(math.Ceil(maxFrameFraction * float64(max(sheet.Dx(), sheet.Dy()))))
	for width := 0; width <= maxWidth && !sheet.Inset(width+1).Empty(); width++ {
		if decoding.ComputeMedian(reduced.ListBorder(sheet.Inset(width), decoding.LuminancePlane, decoding.White)) < maxInvertedBorderLuminance {
			continue
		} else if width > 0 {
			return sheet.Inset(width + 1) // The first light line may hold part of the frame.
		}
		break
	}
	return sheet
}

// isSheet reports whether the straight edges around sheet are those of paper and not of a drawing.
func isSheet(reduced *decoding.ReducedImage, sheet, bounds image.Rectangle) bool {
	if float64(sheet.Dx()*sheet.Dy()) < minSheetFraction*float64(bounds.Dx()*bounds.Dy()) {
		return false
	}
	equalized := *reduced
	equalized.Cells = slices.Clone(reduced.Cells)
	equalizeIllumination(&equalized, sheet)
	border := equalized.ListBorder(sheet, decoding.LuminancePlane, decoding.White)
	slices.Sort(border)
	paper := decoding.ComputeMedian(border)
	hasGap := border[len(border)*49/50] > paper+paperTolerance // such as that between two trouser legs
	if hasGap || computeToneFraction(border, paper) < minSheetBorderFraction {
		return false
	}
	outerLines := listOutermostLines(bounds)
	for index, line := range listOutermostLines(sheet) {
		if line.In(outerLines[index]) {
			continue
		}
		// Beside a straight hem, either the line is not bare or the strip is more of the same paper.
		isBare := computeToneFraction(equalized.ListValues(line, decoding.LuminancePlane, decoding.White), paper) >= minSheetBorderFraction
		strip := decoding.ComputeMedian(reduced.ListValues(outerLines[index], decoding.LuminancePlane, decoding.White))
		if !isBare || math.Abs(strip-decoding.ComputeMedian(reduced.ListValues(line, decoding.LuminancePlane, decoding.White))) <= toneTolerance {
			return false
		}
	}
	return true
}

func listOutermostLines(area image.Rectangle) [4]image.Rectangle {
	lines := [...]image.Rectangle{area, area, area, area}
	lines[0].Max.X, lines[1].Min.X, lines[2].Max.Y, lines[3].Min.Y = area.Min.X+1, area.Max.X-1, area.Min.Y+1, area.Max.Y-1
	return lines
}

// measureStripWidth returns the number of areas, which are lines that run from the outside inward, that hold part of a strip beside the sheet.
func measureStripWidth(reduced *decoding.ReducedImage, areas []image.Rectangle) int {
	var lines [][]float64
	lastIndex := len(areas) - 1 - 3*edgeLineCount
	for index := 0; index <= lastIndex; index++ {
		for len(lines) <= index+3*edgeLineCount {
			lines = append(lines, reduced.ListValues(areas[len(lines)], decoding.LuminancePlane, decoding.White))
		}
		steps, changedCount := slices.Clone(lines[index+edgeLineCount]), 0.0
		for position, outer := range lines[index] {
			if steps[position] -= outer; math.Abs(steps[position]) > paperTolerance {
				changedCount++
			}
		}
		medianIndex := len(steps) / 2
		if countAtMost(steps, toneTolerance) <= medianIndex || countAtMost(steps, math.Nextafter(-toneTolerance, math.Inf(-1))) > medianIndex {
			if edgeWidth := measureEdgeWidth(lines[index:][:3*edgeLineCount+1]); edgeWidth > 0 {
				return index + edgeWidth
			}
			return 0
		}
		if changedCount > maxDustFraction*float64(len(steps)) {
			lastIndex = min(lastIndex, index+edgeLineCount) // This is a drawing unless a skewed edge has begun.
		}
	}
	return 0
}

// measureEdgeWidth is measureStripWidth for lines that begin in a strip and end on the sheet. It returns 0 if their change is a
// drawn line or a gradient.
func measureEdgeWidth(lines [][]float64) (width int) {
	var tones []float64
	for _, line := range lines {
		tones = append(tones, decoding.ComputeMedian(slices.Clone(line)))
	}
	strip, paper := tones[0], tones[len(tones)-1]
	hasOutline := slices.Min(tones) < min(strip, paper)-minStrokeContrast // The shadow of a sheet's edge is lighter.
	isGradient := math.Abs(tones[2*edgeLineCount]-paper) > max(toneTolerance/2, math.Abs(strip-paper)/5)
	if math.Abs(strip-paper) <= toneTolerance || hasOutline || isGradient {
		return 0
	}
	exceedsGrain := math.Abs(strip-paper) > paperTolerance+toneTolerance
	for ; width < 2*edgeLineCount; width++ {
		hasSkewedStrip := exceedsGrain && computeToneFraction(lines[width], strip) > maxDustFraction
		if math.Abs(tones[width]-paper) <= toneTolerance && !hasSkewedStrip {
			break
		}
	}
	return width + 1 // The next line may hold part of the strip too.
}

// subtractRectangle returns the part of outer that inner lacks. The two differ in one edge.
func subtractRectangle(outer, inner image.Rectangle) image.Rectangle {
	switch {
	case inner.Min.X != outer.Min.X:
		outer.Max.X = inner.Min.X
	case inner.Max.X != outer.Max.X:
		outer.Min.X = inner.Max.X
	case inner.Min.Y != outer.Min.Y:
		outer.Max.Y = inner.Min.Y
	default:
		outer.Min.Y = inner.Max.Y
	}
	return outer
}
