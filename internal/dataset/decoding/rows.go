package decoding

import (
	"image"
	"image/color"
	"math"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// The planes of a pixelRow and of a cell. Green follows from the other colors, so that luminance needs one plane only.
const (
	OpacityPlane = iota
	LuminancePlane
	redPlane
	bluePlane
	colorPlaneCount
	grayPlaneCount = redPlane
)

// pixelRow holds grayPlaneCount or colorPlaneCount planes of equal length, premultiplied by opacity.
type pixelRow [][]uint16

func newPixelRow(width, planeCount int) pixelRow {
	row := make(pixelRow, planeCount)
	for plane := range row {
		row[plane] = make([]uint16, width)
	}
	return row
}

// selectColumns returns a row that aliases the columns from left up to right.
func (r pixelRow) selectColumns(left, right int) pixelRow {
	selected := make(pixelRow, len(r))
	for plane := range r {
		selected[plane] = r[plane][left:right]
	}
	return selected
}

// setPixel takes premultiplied 16-bit components.
func (r pixelRow) setPixel(x int, red, green, blue, opacity uint32) {
	r[OpacityPlane][x], r[LuminancePlane][x] = uint16(opacity), uint16(dataset.ComputeLuma(red, green, blue))
	if len(r) == colorPlaneCount {
		r[redPlane][x], r[bluePlane][x] = uint16(red), uint16(blue)
	}
}

// rowSource is a decoded image.
type rowSource interface {
	getDimensions() (width, height int)
	// readRow fills row with the first pixels of row y. y must not decrease from one call to the next.
	readRow(y int, row pixelRow) error
}

// StandardImage adapts the result of a library's decoder, whose bounds start at the origin.
type StandardImage struct{ image.Image }

func (s StandardImage) getDimensions() (width, height int) { return s.Bounds().Dx(), s.Bounds().Dy() }

func (s StandardImage) readRow(y int, row pixelRow) error {
	switch typed := s.Image.(type) {
	case *image.Gray:
		widenRow(typed.Pix[y*typed.Stride:], row)
		for _, plane := range row[grayPlaneCount:] {
			copy(plane, row[LuminancePlane])
		}
	case *image.YCbCr:
		readYCbCrRow(typed, y, row)
	case *image.NYCbCrA:
		readYCbCrRow(&typed.YCbCr, y, row)
		for _, plane := range row {
			for x, value := range plane {
				plane[x] = uint16(uint32(value) * uint32(typed.A[y*typed.AStride+x]) / 0xff)
			}
		}
	case *image.RGBA:
		for x := range row[OpacityPlane] {
			pixel := (*[4]uint8)(typed.Pix[y*typed.Stride+4*x:])
			row.setPixel(x, uint32(pixel[0])*byteScale, uint32(pixel[1])*byteScale, uint32(pixel[2])*byteScale, uint32(pixel[3])*byteScale)
		}
	default:
		// Every image type of the standard library implements RGBA64Image.
		generic := s.Image.(image.RGBA64Image)
		for x := range row[OpacityPlane] {
			value := generic.RGBA64At(x, y)
			row.setPixel(x, uint32(value.R), uint32(value.G), uint32(value.B), uint32(value.A))
		}
	}
	return nil
}

func readYCbCrRow(source *image.YCbCr, y int, row pixelRow) {
	luma := source.Y[y*source.YStride:]
	widenRow(luma, row)
	if len(row) < colorPlaneCount {
		return
	}
	reds, blues := row[redPlane], row[bluePlane]
	for x := range reds {
		offset := source.COffset(x, y)
		red, _, blue := color.YCbCrToRGB(luma[x], source.Cb[offset], source.Cr[offset])
		reds[x], blues[x] = uint16(red)*0x101, uint16(blue)*0x101
	}
}

func widenRow(luma []uint8, row pixelRow) {
	luminance, opacity := row[LuminancePlane], row[OpacityPlane]
	for x := range luminance {
		luminance[x], opacity[x] = uint16(luma[x])*0x101, math.MaxUint16
	}
}
