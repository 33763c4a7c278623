package dataset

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
func (p imagePart) findStoredArea(storedSize image.Point, orientation int) image.Rectangle {
	size := transposeIfRotated(storedSize, orientation)
	area, halfWidth := image.Rectangle{Max: size}, max(1, size.X/2)
	switch p {
	case leftHalf:
		area.Max.X = halfWidth
	case rightHalf:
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
func (r *reducedImage) applyOrientation(orientation int) *reducedImage {
	if orientation == uprightOrientation {
		return r
	}
	oriented, displayedSize := new(*r), transposeIfRotated(image.Pt(r.width, r.height), orientation)
	oriented.cells, oriented.width, oriented.height = make([]cell, len(r.cells)), displayedSize.X, displayedSize.Y
	for index := range oriented.cells {
		stored := mapToStored(image.Pt(index%r.size, index/r.size), image.Pt(r.size, r.size), orientation)
		oriented.cells[index] = r.cells[stored.Y*r.size+stored.X]
	}
	return oriented
}
