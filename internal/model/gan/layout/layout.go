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
	const depthGain, depthKnee = 1.3, 0.078 // depthKnee is a share of the image's side.
	channelCount, mask := len(prepared)/(size*size), plane.New(size, size)
	for index := range mask.Values {
		mask.Values[index] = float32(prepared[index*channelCount] >> 7)
	}
	inside, outside := mask.Invert().ComputeDistances(), mask.ComputeDistances()
	extended := make([]uint8, size*size*(channelCount+PlaneCount))
	for index, planes := range ComputePositions(mask) {
		pixel := extended[index*(channelCount+PlaneCount):]
		copy(pixel, prepared[index*channelCount:][:channelCount])
		*(*[PlaneCount]uint8)(pixel[channelCount:]) = planes
		depth := (inside.Values[index] - outside.Values[index]) / (depthKnee * float32(size))
		pixel[channelCount+Depth] = encodeValue(float32(depthGain * compressValue(depth)))
	}
	return extended
}

// ComputePositions returns the planes of each pixel of a mask without Depth, which is most of their cost.
func ComputePositions(mask plane.Plane) [][PlaneCount]uint8 {
	// The gains leave a range for marks just outside the garment.
	const boxXGain, boxXSlope, boxYGain, periodCount = 1.25, 3, 0.9, 3
	columns, rows := span{mask.Width, 0}, span{mask.Height, 0}
	if box := mask.FindBounds(); !box.Empty() {
		columns, rows = span{box.Min.X, box.Max.X}, span{box.Min.Y, box.Max.Y}
	}
	pixels, backdrop, zero := make([][PlaneCount]uint8, len(mask.Values)), make([][PlaneCount]uint8, mask.Width), encodeValue(0)
	for x := range backdrop {
		boxX := float32(boxXGain * compressValue(boxXSlope*columns.locatePixel(x)))
		backdrop[x] = [PlaneCount]uint8{BoxX: encodeValue(boxX), RowX: zero, PartX: zero, WaveY: zero}
	}
	for y := range mask.Height {
		row, position := pixels[y*mask.Width:][:mask.Width], rows.locatePixel(y)
		boxY, wave := encodeValue(float32(boxYGain*position)), float32(1-4*math.Abs(math.Remainder(float64(position)*periodCount/2-0.25, 1)))
		copy(row, backdrop)
		for x := range row {
			row[x][BoxY] = boxY
		}
		fillGarment(row, mask.GetRow(y), encodeValue(wave))
	}
	return pixels
}

// RemapPlanes sets result to the bilinear interpolation of a square image of planes at (sourceX, sourceY). It replicates border pixels.
func RemapPlanes(result, pixels [][PlaneCount]uint8, size int, sourceX, sourceY plane.Plane) {
	const one = 256 // The weights are fixed-point numbers.
	locatePixel := func(position float32) (first, fraction int) {
		scaled := int(plane.Clamp(position, 0, float32(size-1))*one + 0.5)
		first = min(scaled/one, size-2)
		return first, scaled - first*one
	}
	for index := range result {
		left, x := locatePixel(sourceX.Values[index])
		top, y := locatePixel(sourceY.Values[index])
		upper, lower := pixels[top*size+left:][:2], pixels[(top+1)*size+left:][:2]
		for i := range PlaneCount {
			sum := (one-y)*((one-x)*int(upper[0][i])+x*int(upper[1][i])) + y*((one-x)*int(lower[0][i])+x*int(lower[1][i]))
			result[index][i] = uint8(uint(sum+one*one/2) / (one * one))
		}
	}
}

func encodeValue(value float32) uint8 { return plane.EncodeByte((1 + value) / 2) }

// span is the range of the pixels from start to end-1.
type span struct{ start, end int }

// locatePixel returns the position of a pixel's center, which is -1 and 1 at the edges of s.
func (s span) locatePixel(index int) float32 {
	return float32(2*index+1-s.start-s.end) / float32(s.end-s.start)
}

// fillGarment sets the planes RowX, PartX and WaveY of the garment's pixels in one row of a mask.
func fillGarment(pixels [][PlaneCount]uint8, mask []float32, wave uint8) {
	row := span{slices.Index(mask, 1), len(mask)}
	if row.start < 0 {
		return
	}
	for mask[row.end-1] == 0 {
		row.end--
	}
	for part := row; part.start < row.end; part.start = part.end + 1 {
		for part.end = part.start; part.end < row.end && mask[part.end] > 0; {
			part.end++
		}
		for x := part.start; x < part.end; x++ {
			pixels[x][RowX], pixels[x][PartX], pixels[x][WaveY] = encodeValue(row.locatePixel(x)), encodeValue(part.locatePixel(x)), wave
		}
	}
}

// compressValue maps any value to (-1, 1), with a slope of 1 at 0.
func compressValue(value float32) float32 { return value / (1 + float32(math.Abs(float64(value)))) }
