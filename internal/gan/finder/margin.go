package finder

import (
	"image"
	"slices"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

const (
	// marginTolerance is the largest difference of a channel within a plain margin, which JPEG compression leaves.
	marginTolerance = 6.0 / 255
	// minFilledShare is the part of a picture's border that differs from its margin. A garment's bounding box has much less.
	minFilledShare = 0.9
)

// findContent returns the bounding box of the pixels of area for which isContent is true.
func findContent(area image.Rectangle, isContent func(x, y int) bool) (content image.Rectangle) {
	for y := area.Min.Y; y < area.Max.Y; y++ {
		for x := area.Min.X; x < area.Max.X; x++ {
			if !image.Pt(x, y).In(content) && isContent(x, y) {
				content = content.Union(image.Rect(x, y, x+1, y+1))
			}
		}
	}
	return content
}

// compareWithCorner returns a function that reports whether a pixel differs from the first one of area by more than tolerance.
func compareWithCorner(photo []plane.Plane, area image.Rectangle, tolerance float32) func(x, y int) bool {
	width := photo[0].Width
	corner := area.Min.Y*width + area.Min.X
	return func(x, y int) bool {
		for _, channel := range photo {
			if difference := channel.Values[y*width+x] - channel.Values[corner]; max(difference, -difference) > tolerance {
				return true
			}
		}
		return false
	}
}

func listBorderPixels(area image.Rectangle) (pixels []image.Point) {
	for x := area.Min.X; x < area.Max.X; x++ {
		pixels = append(pixels, image.Pt(x, area.Min.Y), image.Pt(x, area.Max.Y-1))
	}
	for y := area.Min.Y; y < area.Max.Y; y++ {
		pixels = append(pixels, image.Pt(area.Min.X, y), image.Pt(area.Max.X-1, y))
	}
	return pixels
}

// findPicture returns the filled rectangle inside a plain margin or a pair of bars, as on a lookbook page or in a screenshot.
// It returns false if the photo has neither, apart from the padding to a square, which selectBorder ignores.
func findPicture(photo []plane.Plane) (picture image.Rectangle, isFound bool) {
	size := photo[0].Width
	picture = image.Rect(0, 0, size, size)
	// Padding is exactly uniform, and has one axis. The inset drops the pixels that are mixed with it.
	if unpadded := findContent(picture, compareWithCorner(photo, picture, 0)); unpadded.Dx() == size || unpadded.Dy() == size {
		picture = unpadded.Inset(1)
	}
	for !picture.Empty() {
		differs := compareWithCorner(photo, picture, marginTolerance)
		inner := findContent(picture, differs)
		if inner.Empty() {
			return picture, false // A plain rectangle is a garment, such as a scarf.
		}
		hasMargin := inner.Min.X > picture.Min.X && inner.Max.X < picture.Max.X ||
			inner.Min.Y > picture.Min.Y && inner.Max.Y < picture.Max.Y
		if inner = inner.Inset(1); !hasMargin || min(inner.Dx(), inner.Dy()) < size/4 {
			break
		}
		border := listBorderPixels(inner)
		filled := slices.DeleteFunc(slices.Clone(border), func(pixel image.Point) bool { return !differs(pixel.X, pixel.Y) })
		if float64(len(filled)) < minFilledShare*float64(len(border)) {
			break
		}
		picture, isFound = inner, true
	}
	return picture, isFound
}

// findMaskInPicture is FindMask for the area picture, which it pads to a square with the median of its border, as an import does.
func (f *Finder) findMaskInPicture(photo []plane.Plane, picture image.Rectangle) plane.Plane {
	side := max(picture.Dx(), picture.Dy())
	origin := picture.Min.Sub(image.Pt(side, side).Sub(picture.Size()).Div(2))
	mask := f.findMaskInPhoto(plane.MapChannels(photo, func(channel plane.Plane) plane.Plane {
		var border []float32
		for _, pixel := range listBorderPixels(picture) {
			border = append(border, channel.GetPixel(pixel.X, pixel.Y))
		}
		padding := plane.ComputeQuantile(border, 0.5)
		return plane.Generate(side, side, func(x, y int) float32 {
			if source := origin.Add(image.Pt(x, y)); source.In(picture) {
				return channel.GetPixel(source.X, source.Y)
			}
			return padding
		})
	}))
	return plane.Generate(photo[0].Width, photo[0].Height, func(x, y int) float32 {
		if !image.Pt(x, y).In(picture) {
			return 0
		}
		return mask.GetPixel(x-origin.X, y-origin.Y)
	})
}
