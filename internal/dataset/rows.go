package dataset

import (
	"image"
	"math"
)

// rowSource is a decoded image.
type rowSource interface {
	getDimensions() (width, height int)
	// readRow fills luminance (premultiplied by opacity) and opacity with the first len(luminance) pixels of row y.
	readRow(y int, luminance, opacity []uint16)
}

// computeLuma returns the ITU-R BT.601 luma of 16-bit components, which is what JPEG stores.
func computeLuma(red, green, blue uint32) uint32 {
	return (19595*red + 38470*green + 7471*blue + 1<<15) >> 16
}

// standardImage adapts the result of a library's decoder, whose bounds start at the origin.
type standardImage struct{ image.Image }

func (s standardImage) getDimensions() (width, height int) { return s.Bounds().Dx(), s.Bounds().Dy() }

func (s standardImage) readRow(y int, luminance, opacity []uint16) {
	switch typed := s.Image.(type) {
	case *image.Gray:
		widenRow(typed.Pix[y*typed.Stride:], luminance, opacity)
	case *image.YCbCr:
		widenRow(typed.Y[y*typed.YStride:], luminance, opacity)
	case *image.NYCbCrA:
		luma, alpha := typed.Y[y*typed.YStride:], typed.A[y*typed.AStride:]
		for x := range luminance {
			luminance[x], opacity[x] = uint16(uint32(luma[x])*uint32(alpha[x])*0x101/0xff), uint16(alpha[x])*0x101
		}
	default:
		// Every image type of the standard library implements RGBA64Image.
		generic := s.Image.(image.RGBA64Image)
		for x := range luminance {
			value := generic.RGBA64At(x, y)
			luminance[x], opacity[x] = uint16(computeLuma(uint32(value.R), uint32(value.G), uint32(value.B))), value.A
		}
	}
}

func widenRow(luma []uint8, luminance, opacity []uint16) {
	for x := range luminance {
		luminance[x], opacity[x] = uint16(luma[x])*0x101, math.MaxUint16
	}
}

// luminanceImage stores rows in the form that readRow returns.
type luminanceImage struct {
	width, height int
	values        []uint16 // per row: luminance, then opacity
}

func newLuminanceImage(width, height int) *luminanceImage {
	return &luminanceImage{width, height, make([]uint16, 2*width*height)}
}

func (l *luminanceImage) getDimensions() (width, height int) { return l.width, l.height }

func (l *luminanceImage) getRow(y int) (luminance, opacity []uint16) {
	row := l.values[2*y*l.width:]
	return row[:l.width], row[l.width : 2*l.width]
}

func (l *luminanceImage) readRow(y int, luminance, opacity []uint16) {
	storedLuminance, storedOpacity := l.getRow(y)
	copy(luminance, storedLuminance)
	copy(opacity, storedOpacity)
}
