package dataset

import (
	"image"
	"image/color"
	"math"
)

// The planes of a pixelRow and of a cell. Green follows from the other colors, so that luminance needs one plane only.
const (
	opacityPlane = iota
	luminancePlane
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
	r[opacityPlane][x], r[luminancePlane][x] = uint16(opacity), uint16(computeLuma(red, green, blue))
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

// The ITU-R BT.601 weights, which JPEG uses, in units of 2⁻¹⁶.
const redWeight, greenWeight, blueWeight = 19595, 38470, 7471

// computeLuma takes components of at most 16 bits.
func computeLuma(red, green, blue uint32) uint32 {
	return (redWeight*red + greenWeight*green + blueWeight*blue + 1<<15) >> 16
}

// standardImage adapts the result of a library's decoder, whose bounds start at the origin.
type standardImage struct{ image.Image }

func (s standardImage) getDimensions() (width, height int) { return s.Bounds().Dx(), s.Bounds().Dy() }

func (s standardImage) readRow(y int, row pixelRow) error {
	switch typed := s.Image.(type) {
	case *image.Gray:
		widenRow(typed.Pix[y*typed.Stride:], row)
		for _, plane := range row[grayPlaneCount:] {
			copy(plane, row[luminancePlane])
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
		for x := range row[opacityPlane] {
			pixel := (*[4]uint8)(typed.Pix[y*typed.Stride+4*x:])
			row.setPixel(x, uint32(pixel[0])*byteScale, uint32(pixel[1])*byteScale, uint32(pixel[2])*byteScale, uint32(pixel[3])*byteScale)
		}
	default:
		// Every image type of the standard library implements RGBA64Image.
		generic := s.Image.(image.RGBA64Image)
		for x := range row[opacityPlane] {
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
	luminance, opacity := row[luminancePlane], row[opacityPlane]
	for x := range luminance {
		luminance[x], opacity[x] = uint16(luma[x])*0x101, math.MaxUint16
	}
}
