package finder

import (
	"image"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// A picture inside a plain margin, as on a lookbook page, looks much like a rectangular garment on a plain backdrop. It is taken
// as a picture only if its four edges are straight, its corners are sharp, and the network finds a large, distinct object in it that
// is no rectangle.
const (
	// maxMarginDifference is the mean difference from the margin's color that compression causes in a row or column.
	maxMarginDifference = 4.1 / 255
	// minEdgeShare of the pixels along each edge of a picture differ from the margin by more than minEdgeDifference.
	minEdgeShare, minEdgeDifference = 0.85, 8.1 / 255
	// A sharp corner has minCornerShare of the difference from the margin that its two edges predict. One corner may lack it by chance.
	minCornerShare, minSharpCornerCount = 0.7, 3
	// minPictureSide is the smallest width and height of a picture, in pixels of Size.
	minPictureSide = 40
	// A garment covers minGarmentShare of its picture, and spans minGarmentExtent of its width or height. A motif is smaller.
	minGarmentShare, minGarmentExtent = 0.15, 0.6
	// maxBoundsShare is the share of its bounding box from which an object is a rectangular panel, such as the center of a scarf.
	maxBoundsShare = 0.93
	// In a plain fabric the network invents a garment, which covers more than maxBorderShare of the border or is uncertain.
	maxBorderShare = 0.1
	// maxUncertainShare bounds the area whose logits are within uncertainLogit of 0, relative to the garment's.
	maxUncertainShare, uncertainLogit = 0.45, 2
	// minRectangleShare is the share of the area inside a margin from which a mask counts as a rectangle.
	minRectangleShare = 0.85
)

// sideCount is the number of sides of getEdge.
const sideCount = 4

// getEdge returns the outermost column or row of area: the left, right, top or bottom one for a side from 0 to 3.
// It also returns area without that line.
func getEdge(area image.Rectangle, side int) (line, remainder image.Rectangle) {
	line, remainder = area, area
	switch side {
	case 0:
		line.Max.X, remainder.Min.X = area.Min.X+1, area.Min.X+1
	case 1:
		line.Min.X, remainder.Max.X = area.Max.X-1, area.Max.X-1
	case 2:
		line.Max.Y, remainder.Min.Y = area.Min.Y+1, area.Min.Y+1
	default:
		line.Min.Y, remainder.Max.Y = area.Max.Y-1, area.Max.Y-1
	}
	return line, remainder
}

// averageValues returns the mean of values in area.
func averageValues(values plane.Plane, area image.Rectangle) float64 {
	var sum float64
	for y := area.Min.Y; y < area.Max.Y; y++ {
		for _, value := range values.GetRow(y)[area.Min.X:area.Max.X] {
			sum += float64(value)
		}
	}
	return sum / float64(area.Dx()*area.Dy())
}

// countSharpCorners returns the number of corners of area that are not rounded, as those of a folded garment are. differences holds
// each pixel's difference from the margin. The outermost pixels of area may be partly margin, so a corner is compared with its edges.
func countSharpCorners(differences plane.Plane, area image.Rectangle) (count int) {
	const blockSize, offset = 2, 4
	averageBlock := func(x, y int) float64 { return averageValues(differences, image.Rect(x, y, x+blockSize, y+blockSize)) }
	listPositions := func(start, end int) [2][2]int {
		return [2][2]int{{start, start + offset}, {end - blockSize, end - blockSize - offset}}
	}
	for _, x := range listPositions(area.Min.X, area.Max.X) {
		for _, y := range listPositions(area.Min.Y, area.Max.Y) {
			corner, inner := averageBlock(x[0], y[0]), averageBlock(x[1], y[1])
			edgeProduct := averageBlock(x[0], y[1]) * averageBlock(x[1], y[0])
			if corner > maxMarginDifference && corner*inner > minCornerShare*edgeProduct {
				count++
			}
		}
	}
	return count
}

// trimMargin returns the area that a margin in the color of the first pixel surrounds on all sides, and each pixel's difference
// from that color.
func trimMargin(photo []plane.Plane) (area image.Rectangle, differences plane.Plane, hasMargin bool) {
	differences = plane.New(Size, Size)
	for _, channel := range photo {
		for index, value := range channel.Values {
			differences.Values[index] = max(differences.Values[index], value-channel.Values[0], channel.Values[0]-value)
		}
	}
	area = image.Rect(0, 0, Size, Size)
	for side := range sideCount {
		start := area
		for line, remainder := getEdge(area, side); averageValues(differences, line) <= maxMarginDifference; {
			if area = remainder; min(area.Dx(), area.Dy()) < minPictureSide {
				return area, differences, false
			}
			line, remainder = getEdge(area, side)
		}
		if area == start {
			return area, differences, false
		}
	}
	return area, differences, true
}

// isRectangleInMargin reports whether mask is a rectangle inside a plain margin. That is either a rectangular garment, or a picture
// whose garment was not found.
func isRectangleInMargin(photo []plane.Plane, mask plane.Plane) bool {
	area, differences, hasMargin := trimMargin(photo)
	return hasMargin && min(averageValues(differences.SelectAbove(maxMarginDifference), area), averageValues(mask, area)) >= minRectangleShare
}

// findPicture returns the area of trimMargin if its edges are straight, without the pixels that it shares with the margin.
func findPicture(photo []plane.Plane) (picture image.Rectangle, isFound bool) {
	picture, differences, hasMargin := trimMargin(photo)
	if !hasMargin || countSharpCorners(differences, picture) < minSharpCornerCount {
		return picture, false
	}
	picture = picture.Inset(1)
	isDifferent := differences.SelectAbove(minEdgeDifference)
	for side := range sideCount {
		if line, _ := getEdge(picture, side); averageValues(isDifferent, line) < minEdgeShare {
			return picture, false
		}
	}
	return picture, true
}

func selectRectangle(area image.Rectangle) plane.Plane {
	return plane.Generate(Size, Size, func(x, y int) float32 { return plane.ConvertBool(image.Pt(x, y).In(area)) })
}

// replaceMargin pads picture with the median of its border, as an imported photo is padded. It also returns that border.
func replaceMargin(photo []plane.Plane, picture image.Rectangle) (padded []plane.Plane, border plane.Plane) {
	inside := selectRectangle(picture)
	border = inside.MultiplyValues(selectRectangle(picture.Inset(borderWidth)).Invert())
	return padWithBorderMedian(photo, inside, border), border
}

// padWithBorderMedian replaces the pixels outside the mask inside with the median of those under the mask border.
func padWithBorderMedian(photo []plane.Plane, inside, border plane.Plane) []plane.Plane {
	return plane.MapChannels(photo, func(channel plane.Plane) plane.Plane {
		var samples []float32
		for index, value := range channel.Values {
			if border.Values[index] > 0 {
				samples = append(samples, value)
			}
		}
		median := plane.ComputeQuantile(samples, 0.5)
		return channel.CombineValues(inside, func(value, share float32) float32 { return share*value + (1-share)*median })
	})
}

// isGarmentOfPicture reports whether the positive logits are those of a garment in picture, and not of a motif or a fabric.
func isGarmentOfPicture(logits, border plane.Plane, picture image.Rectangle) bool {
	mask := logits.SelectAbove(0).KeepLargeComponents(minComponentRatio)
	var bounds image.Rectangle
	for index, value := range mask.Values {
		if x, y := index%Size, index/Size; value > 0 {
			bounds = bounds.Union(image.Rect(x, y, x+1, y+1))
		}
	}
	isUncertain := logits.MapValues(func(logit float32) float32 { return plane.ConvertBool(max(logit, -logit) < uncertainLogit) })
	share := averageValues(mask, picture)
	extent := max(float64(bounds.Dx())/float64(picture.Dx()), float64(bounds.Dy())/float64(picture.Dy()))
	return share >= minGarmentShare && extent >= minGarmentExtent && averageValues(mask, bounds) < maxBoundsShare &&
		averageValues(isUncertain, picture) < maxUncertainShare*share &&
		mask.MultiplyValues(border).ComputeMean() < maxBorderShare*border.ComputeMean()
}
