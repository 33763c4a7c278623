package vectorizer

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
)

// A stroke whose mass times contrast is below minStrokeEnergy is a speck. The limit falls for lengths above maxSpeckLength, because
// a small share of a hatch in a blend gives long faint lines.
const minStrokeEnergy, maxSpeckLength = 0.35, 8

// A pen below faintPenContrast lowers that limit.
const faintPenContrast = 0.5

func (s *stroke) isSpeck(penContrast float64) bool {
	minEnergy := minStrokeEnergy * min(1, penContrast*penContrast/(faintPenContrast*faintPenContrast))
	return s.computeMass()*s.contrast*max(1, s.length*s.length/(maxSpeckLength*maxSpeckLength)) < minEnergy
}

// removeSmudges removes specks, and the strokes that are both short and fainter than their pen. Topstitching stays.
func removeSmudges(strokes []*stroke) []*stroke {
	const maxContrastShare, lengthPerShare = 0.75, 11
	if len(strokes) == 0 {
		return nil
	}
	isStitch := findStitches(strokes)
	penContrast := selectQuantile(strokes, penQuantile, func(s *stroke) float64 { return s.contrast }).contrast
	return slices.DeleteFunc(strokes, func(s *stroke) bool {
		return !isStitch[s] && (s.isSpeck(penContrast) || s.lineLength < lengthPerShare*(maxContrastShare-s.contrast/penContrast))
	})
}

// findStitches returns the dashes that form evenly spaced rows. The crossings of a faint hatch have more neighbors.
func findStitches(strokes []*stroke) map[*stroke]bool {
	const maxSpacing, maxOffset, minRowCount, maxNeighborCount = 8, 1, 4, 6
	type dash struct {
		*stroke
		center curve.Point
	}
	cells, isStitch := map[[2]int][]dash{}, map[*stroke]bool{}
	listNeighbors := func(point curve.Point, maxDistance float64) (neighbors []dash) {
		for y := int((point.Y - maxDistance) / maxSpacing); y <= int((point.Y+maxDistance)/maxSpacing); y++ {
			for x := int((point.X - maxDistance) / maxSpacing); x <= int((point.X+maxDistance)/maxSpacing); x++ {
				for _, other := range cells[[2]int{x, y}] {
					if other.center.Subtract(point).GetLength() <= maxDistance {
						neighbors = append(neighbors, other)
					}
				}
			}
		}
		return neighbors
	}
	for _, current := range strokes {
		if path := current.Paths[0]; current.lineLength < maxDashLength {
			center := path[0][0].Add(path[len(path)-1][3]).Scale(0.5)
			cell := [2]int{int(center.X / maxSpacing), int(center.Y / maxSpacing)}
			cells[cell] = append(cells[cell], dash{current, center})
		}
	}
	for _, dashes := range cells {
		for _, first := range dashes {
			neighbors := listNeighbors(first.center, maxSpacing)
			if len(neighbors) > maxNeighborCount {
				continue
			}
			for _, second := range neighbors {
				row, step := []dash{first, second}, second.center.Subtract(first.center)
				for step.GetLength() > 2*maxOffset && len(row) < minRowCount {
					next := listNeighbors(row[len(row)-1].center.Add(step), maxOffset)
					if len(next) == 0 {
						break
					}
					row = append(row, next[0])
				}
				for _, member := range row {
					isStitch[member.stroke] = isStitch[member.stroke] || len(row) == minRowCount
				}
			}
		}
	}
	return isStitch
}
