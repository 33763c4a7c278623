package decoding

// This file maps between an image as it is stored and as a viewer displays it, for an EXIF orientation from 1 to 8.

import "image"

// transposeIfRotated converts a stored size to the displayed one, and the reverse.
func transposeIfRotated(point image.Point, orientation int) image.Point {
	if orientation >= firstTransposedOrientation {
		return image.Pt(point.Y, point.X)
	}
	return point
}

// mapToStored returns the stored position of a displayed pixel.
func mapToStored(point, displayedSize image.Point, orientation int) image.Point {
	if orientation%4 == 2 || orientation%4 == 3 {
		point.X = displayedSize.X - 1 - point.X
	}
	if orientation%4 == 3 || orientation%4 == 0 {
		point.Y = displayedSize.Y - 1 - point.Y
	}
	return transposeIfRotated(point, orientation)
}

// findStoredArea returns the stored pixels that are displayed as the part.
func (p Part) findStoredArea(storedSize image.Point, orientation int) image.Rectangle {
	size := transposeIfRotated(storedSize, orientation)
	area, halfWidth := image.Rectangle{Max: size}, max(1, size.X/2)
	switch p {
	case LeftHalf:
		area.Max.X = halfWidth
	case RightHalf:
		area.Min.X = size.X - halfWidth
	case wholeImage:
	}
	return mapAreaToStored(area, size, orientation)
}

// mapAreaToStored is mapToStored for an area.
func mapAreaToStored(displayed image.Rectangle, displayedSize image.Point, orientation int) image.Rectangle {
	last := displayed.Max.Sub(image.Pt(1, 1))
	area := image.Rectangle{mapToStored(displayed.Min, displayedSize, orientation), mapToStored(last, displayedSize, orientation)}.Canon()
	area.Max = area.Max.Add(image.Pt(1, 1))
	return area
}

// applyOrientation returns the image as it is displayed. Rotating after the reduction is exact because the image is centered.
func (r *ReducedImage) applyOrientation(orientation int) *ReducedImage {
	if orientation == UprightOrientation {
		return r
	}
	oriented, displayedSize := new(*r), transposeIfRotated(image.Pt(r.Width, r.Height), orientation)
	oriented.Cells, oriented.Width, oriented.Height = make([]cell, len(r.Cells)), displayedSize.X, displayedSize.Y
	for index := range oriented.Cells {
		stored := mapToStored(image.Pt(index%r.Size, index/r.Size), image.Pt(r.Size, r.Size), orientation)
		oriented.Cells[index] = r.Cells[stored.Y*r.Size+stored.X]
	}
	return oriented
}

// Part selects a part of a file's picture.
type Part uint8

// The halves are those of the displayed image.
const (
	wholeImage Part = iota
	LeftHalf
	RightHalf
)
