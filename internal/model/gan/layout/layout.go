// Package layout computes the input planes that give each pixel's position in its garment. The color models train on crops, so
// without them no network can learn a hem band, a center line or a one-sided shadow. journal/layout-planes.md compares the
// candidates.
//
// The planes are part of the -v3 models' definition: any change alters the pixels of stored generators.
package layout

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// The planes, in the order of their channels. Each is a value from -1 to 1, stored as a byte from 0 to 255.
const (
	// BoxX is the horizontal position in the bounding box. It is steepest at the center, where thin marks are most common.
	BoxX = iota
	// BoxY is the vertical position in the bounding box.
	BoxY
	// RowX is the position between the outermost garment pixels of the row, and 0 on the backdrop.
	RowX
	// PartX is the position across one leg, sleeve or body in the row, and 0 on the backdrop.
	PartX
	// Depth is the distance to the outline, positive inside and steepest on the outline.
	Depth
	// WaveY is a triangle wave with three periods over the garment's height, and 0 on the backdrop. A small network cannot form
	// a row of buttons from BoxY alone.
	WaveY
	PlaneCount
)

// AppendPlanes returns a square prepared photo with PlaneCount further interleaved channels, which depend only on the mask in
// its first channel. Call it after any warp and before any crop.
func AppendPlanes(prepared []uint8, size int) []uint8 {
	channelCount, mask := len(prepared)/(size*size), plane.New(size, size)
	for index := range mask.Values {
		mask.Values[index] = float32(prepared[index*channelCount] >> 7)
	}
	planes, extended := plane.EncodeBytes(ComputePlanes(mask)...), make([]uint8, size*size*(channelCount+PlaneCount))
	for index := range mask.Values {
		pixel := extended[index*(channelCount+PlaneCount):]
		copy(pixel, prepared[index*channelCount:][:channelCount])
		*(*[PlaneCount]uint8)(pixel[channelCount:]) = [PlaneCount]uint8(planes[index*PlaneCount:])
	}
	return extended
}

// ComputePlanes returns the PlaneCount planes of a mask, scaled from [-1, 1] to [0, 1] and not clamped.
func ComputePlanes(mask plane.Plane) []plane.Plane {
	const depthGain, depthKnee = 1.3, 0.078 // depthKnee is a share of the image's side.
	planes, inside, outside := ComputePositions(mask), mask.Invert().ComputeDistances(), mask.ComputeDistances()
	for index := range mask.Values {
		depth := (inside.Values[index] - outside.Values[index]) / (depthKnee * float32(mask.Width))
		planes[Depth].Values[index] = (1 + float32(depthGain*compressValue(depth))) / 2
	}
	return planes
}

// ComputePositions is ComputePlanes with a constant Depth, which is most of its cost.
func ComputePositions(mask plane.Plane) []plane.Plane {
	// The gains leave a range for marks just outside the garment.
	const boxXGain, boxXSlope, boxYGain, periodCount = 1.25, 3, 0.9, 3
	planes, columns, rows := make([]plane.Plane, PlaneCount), span{mask.Width, 0}, span{mask.Height, 0}
	for index := range planes {
		planes[index] = plane.New(mask.Width, mask.Height)
	}
	for y := range mask.Height {
		if row := fillRow(mask.GetRow(y), planes[RowX].GetRow(y), planes[PartX].GetRow(y)); row.start < row.end {
			columns, rows = span{min(columns.start, row.start), max(columns.end, row.end)}, span{min(rows.start, y), y + 1}
		}
	}
	boxX := make([]float32, mask.Width)
	for x := range boxX {
		boxX[x] = boxXGain * compressValue(boxXSlope*columns.locatePixel(x))
	}
	for y := range mask.Height {
		copy(planes[BoxX].GetRow(y), boxX)
		boxY := rows.locatePixel(y)
		wave := float32(1 - 4*math.Abs(math.Remainder(float64(boxY)*periodCount/2-0.25, 1)))
		kernel.ApplyFlat(kernel.Combine, kernel.Constants{0, 0, boxYGain * boxY}, planes[BoxY].GetRow(y), mask.GetRow(y), mask.GetRow(y))
		kernel.ApplyFlat(kernel.Scale, kernel.Constants{wave}, planes[WaveY].GetRow(y), mask.GetRow(y))
		for _, signed := range planes {
			row := signed.GetRow(y)
			kernel.ApplyFlat(kernel.Combine, kernel.Constants{0.5, 0, 0.5}, row, row, row)
		}
	}
	return planes
}

// span is the range of the pixels from start to end-1.
type span struct{ start, end int }

// locatePixel returns the position of a pixel's center, which is -1 and 1 at the edges of s.
func (s span) locatePixel(index int) float32 {
	return float32(2*index+1-s.start-s.end) / float32(s.end-s.start)
}

// fillRow writes the planes RowX and PartX for one row of a mask, and returns the span of its garment pixels, which may be empty.
func fillRow(mask, rowX, partX []float32) span {
	row := span{slices.Index(mask, 1), len(mask)}
	if row.start < 0 {
		return span{}
	}
	for mask[row.end-1] == 0 {
		row.end--
	}
	for part := row; part.start < row.end; part.start = part.end + 1 {
		for part.end = part.start; part.end < row.end && mask[part.end] > 0; {
			part.end++
		}
		for x := part.start; x < part.end; x++ {
			rowX[x], partX[x] = row.locatePixel(x), part.locatePixel(x)
		}
	}
	return row
}

// compressValue maps any value to (-1, 1), with a slope of 1 at 0.
func compressValue(value float32) float32 { return value / (1 + float32(math.Abs(float64(value)))) }
