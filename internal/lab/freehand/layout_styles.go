package freehand

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// position locates one pixel in a garment. It is computed from the true mask, and shares no code with the models' layout planes.
type position struct {
	// boxX and boxY run from 0 to 1 over the bounding box, whose size in pixels is boxWidth×boxHeight.
	boxX, boxY, boxWidth, boxHeight float32
	// rowX runs from 0 to 1 between the outermost garment pixels of the row, and partX over one leg, sleeve or body.
	rowX, partX float32
	// sideDistance is the horizontal distance to the part's nearer side, and bottomDistance the vertical one to the lowest
	// garment pixel of the column.
	sideDistance, bottomDistance float32
}

// locatePixels returns the position of each pixel of mask.
func locatePixels(mask plane.Plane) []position {
	positions, bottoms := make([]position, len(mask.Values)), make([]int, mask.Width)
	left, top, right, bottom := mask.Width, mask.Height, 0, 0
	computeFraction := func(value, first, last int) float32 { return float32(value-first) / float32(max(last-first, 1)) }
	for y := range mask.Height {
		row, rowPositions, rowEnd := mask.GetRow(y), positions[y*mask.Width:][:mask.Width], 0
		for start := 0; start < len(row); start++ {
			end := start
			for end < len(row) && row[end] > 0 {
				end++
			}
			for x := start; x < end; x++ {
				rowPositions[x].partX, rowPositions[x].sideDistance = computeFraction(x, start, end-1), float32(min(x-start, end-1-x))
				left, top, right, bottom, bottoms[x], rowEnd = min(left, x), min(top, y), max(right, x), y, y, x
			}
			start = end
		}
		rowStart := slices.Index(row, 1)
		for x := range rowPositions {
			rowPositions[x].rowX = computeFraction(x, rowStart, rowEnd)
		}
	}
	for index := range positions {
		p, x, y := &positions[index], index%mask.Width, index/mask.Width
		p.boxX, p.boxY, p.bottomDistance = computeFraction(x, left, right), computeFraction(y, top, bottom), float32(bottoms[x]-y)
		p.boxWidth, p.boxHeight = float32(right-left), float32(bottom-top)
	}
	return positions
}

// measureOffset returns the horizontal and the vertical distance in pixels from a point of the bounding box.
func (p position) measureOffset(boxX, boxY float32) (x, y float64) {
	return math.Abs(float64((p.boxX - boxX) * p.boxWidth)), math.Abs(float64((p.boxY - boxY) * p.boxHeight))
}

func isNear(value, center, tolerance float32) bool {
	return max(value-center, center-value) < tolerance
}

// drawFlat returns an outline with faint seams, and the given mark.
func (s site) drawFlat(mark float32) float32 {
	return max(s.drawOutline(3), 0.5*s.drawEdges(1.2), mark)
}

// layoutStyles have marks that depend on the position in the garment, and that the photo does not show.
var layoutStyles = map[string]func(s site) float32{
	"hem":      func(s site) float32 { return s.drawFlat(0.85 * s.fillWhere(s.bottomDistance < 45 && s.boxY > 0.75)) },
	"shadow":   func(s site) float32 { return s.drawFlat(0.45 * s.fillWhere(s.partX > 0.7)) },
	"gradient": func(s site) float32 { return s.drawFlat(0.6 * s.boxY * s.fillWhere(true)) },
	"center":   func(s site) float32 { return s.drawFlat(s.fillWhere(isNear(s.boxX, 0.5, 3/s.boxWidth))) },
	"princess": func(s site) float32 {
		return max(s.drawOutline(3), s.fillWhere(isNear(s.rowX, 0.3, 0.012) || isNear(s.rowX, 0.7, 0.012)))
	},
	"buttons": func(s site) float32 {
		nearestY := plane.Clamp(float32(math.Round(float64(5*s.boxY))), 1, 4) / 5
		return max(s.drawOutline(3), s.fillWhere(math.Hypot(s.measureOffset(0.5, nearestY)) < 10))
	},

	// The layout planes were not selected on the remaining styles.
	"cuffs": func(s site) float32 { return s.drawFlat(0.7 * s.fillWhere(!isNear(s.boxX, 0.5, 0.4))) },
	"belt":  func(s site) float32 { return s.drawFlat(0.9 * s.fillWhere(isNear(s.boxY, 0.45, 0.035))) },
	"yoke":  func(s site) float32 { return s.drawFlat(0.8 * s.fillWhere(s.boxY < 0.3 && (s.x+s.y)%16 < 4)) },
	"sash":  func(s site) float32 { return s.drawFlat(0.5 * s.fillWhere(isNear(s.boxX, s.boxY, 0.09))) },
	"side-seams": func(s site) float32 {
		return max(s.drawOutline(3), 0.9*s.fillWhere(s.boxY > 0.4 && isNear(s.sideDistance, 28, 2.5)))
	},
	"pocket": func(s site) float32 {
		x, y := s.measureOffset(0.65, 0.3)
		return max(s.drawOutline(3), s.fillWhere(isNear(float32(max(x, y)), 30, 2.5)))
	},
	"cylinder": func(s site) float32 { return s.drawFlat(s.fillWhere(true) * 1.4 * (s.rowX - 0.35) * (s.rowX - 0.35)) },
	"ground": func(s site) float32 {
		x, y := s.measureOffset(0.5, 1)
		return s.drawFlat(0.4 * plane.ConvertBool(s.depth < 0 && math.Hypot(x/float64(0.45*s.boxWidth), y/22) < 1))
	},
}
