package dataset

import "image"

// measureLineStructure describes the line cells of a grid of the given width. crossingCount is the median number of lines in the rows
// that have any, or in the columns if that is higher. enclosedShare is the share of the cells between lines that no path from the
// grid's border reaches: near 1 for an outline, and near 0 for stripes.
func measureLineStructure(isLine []bool, width int) (crossingCount, enclosedShare float64) {
	height, isExterior := len(isLine)/width, findExterior(isLine, width)
	var gapCount, enclosedCount float64
	for _, axis := range []struct{ count, start, length, stride int }{{height, width, width, 1}, {width, 1, height, width}} {
		var lineCounts []float64
		for row := range axis.count {
			lineCount, previous := 0.0, -1
			for position := range axis.length {
				if !isLine[row*axis.start+position*axis.stride] {
					continue
				}
				if previous < 0 || position > previous+1 {
					lineCount++
				}
				for gap := previous + 1; previous >= 0 && gap < position; gap++ {
					gapCount++
					if !isExterior[row*axis.start+gap*axis.stride] {
						enclosedCount++
					}
				}
				previous = position
			}
			if lineCount > 0 {
				lineCounts = append(lineCounts, lineCount)
			}
		}
		if len(lineCounts) > 0 {
			crossingCount = max(crossingCount, computeMedian(lineCounts))
		}
	}
	return crossingCount, enclosedCount / max(1, gapCount)
}

// findExterior returns the cells that a 4-connected path from the grid's border reaches without crossing a line cell.
func findExterior(isLine []bool, width int) []bool {
	isExterior, bounds := make([]bool, len(isLine)), image.Rect(0, 0, width, len(isLine)/width)
	var stack []image.Point
	for index := range isLine {
		if point := image.Pt(index%width, index/width); !point.In(bounds.Inset(1)) {
			stack = append(stack, point)
		}
	}
	for len(stack) > 0 {
		point := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if index := point.Y*width + point.X; point.In(bounds) && !isLine[index] && !isExterior[index] {
			isExterior[index] = true
			stack = append(stack, point.Add(image.Pt(1, 0)), point.Sub(image.Pt(1, 0)), point.Add(image.Pt(0, 1)), point.Sub(image.Pt(0, 1)))
		}
	}
	return isExterior
}
