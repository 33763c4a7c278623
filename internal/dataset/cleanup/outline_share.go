package cleanup

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// maxLighterShare is the share of a drawing that may be lighter than its border. Paper is the lightest part of a sketch.
const maxLighterShare = 0.02

// MeasureOutlineShare follows each row and column from both ends to its first dark pixel, and returns the share of those that
// belong to a line and not to a filled area. It returns 0 for an image that is not on paper.
func MeasureOutlineShare(luminances []uint8, size int) float64 {
	type ray struct{ start, step int }
	var rays []ray
	var border []float64
	for index := range size {
		rays = append(rays, ray{index * size, 1}, ray{(index+1)*size - 1, -1}, ray{index, size}, ray{(size-1)*size + index, -size})
	}
	for _, r := range rays {
		border = append(border, float64(luminances[r.start]))
	}
	paper, lighterCount := int(decoding.ComputeMedian(border)), 0
	for _, luminance := range luminances {
		if int(luminance) > paper+paperTolerance {
			lighterCount++
		}
	}
	if paper < minPaperLuminance || float64(lighterCount) > maxLighterShare*float64(len(luminances)) {
		return 0
	}
	contrast, darknesses := paper-int(slices.Min(luminances)), make([]int, size)
	var edgeCount, lineCount float64
	for _, r := range rays {
		for index := range darknesses {
			darknesses[index] = paper - int(luminances[r.start+index*r.step])
		}
		if first := slices.IndexFunc(darknesses, func(darkness int) bool { return darkness > max(toneTolerance, contrast/6) }); first >= 0 {
			if edgeCount++; 4*measureLineContrast(darknesses[first:], size) >= contrast {
				lineCount++
			}
		}
	}
	return lineCount / max(1, edgeCount)
}

// measureLineContrast returns by how much the start of darknesses exceeds the lightest value within a line's width after it.
func measureLineContrast(darknesses []int, size int) (contrast int) {
	const risePixels, linesPerSide = 3, 12
	line := darknesses[:min(len(darknesses), risePixels+size/linesPerSide)]
	for index, darkness := range line[:min(len(line), risePixels)] {
		contrast = max(contrast, darkness-slices.Min(line[index:]))
	}
	return contrast
}
