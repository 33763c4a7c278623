package decoding

import (
	"image/color"
	"math"
	"slices"
)

// ycbcrEncoding is a TIFF's definition of its YCbCr samples. Cameras and video tools write a narrower range than JPEG's.
type ycbcrEncoding struct {
	// coefficients are the shares of red, green and blue in the luma.
	coefficients []float64
	// limits are the sample values of black and white, and of no and full Cb and Cr.
	limits []float64
}

// readYCbCrEncoding returns nil for JPEG's encoding, and for an invalid one.
func readYCbCrEncoding(directory *tiffDirectory) *ycbcrEncoding {
	coefficients, limits := []float64{0.299, 0.587, 0.114}, []float64{0, 255, 128, 255, 128, 255}
	stored := &ycbcrEncoding{directory.getRationals(tagLumaCoefficients, coefficients), directory.getRationals(tagReferenceRange, limits)}
	isClose := func(first, second float64) bool { return math.Abs(first-second) < 1e-3 }
	for pair := range slices.Chunk(stored.limits, 2) {
		if pair[0] >= pair[1] || pair[1] > White {
			return nil
		}
	}
	if stored.coefficients[1] == 0 || slices.EqualFunc(stored.coefficients, coefficients, isClose) && slices.EqualFunc(stored.limits, limits, isClose) {
		return nil
	}
	return stored
}

// convertToRGB takes samples of 8 bits, and returns values of 16 bits. A nil receiver is JPEG's encoding.
func (e *ycbcrEncoding) convertToRGB(y, cb, cr uint8) (colors [3]uint32) {
	const maxChroma = 127
	if e == nil {
		colors[0], colors[1], colors[2], _ = color.YCbCr{Y: y, Cb: cb, Cr: cr}.RGBA()
		return colors
	}
	scaleSample := func(sample uint8, index int) float64 {
		return (float64(sample) - e.limits[2*index]) / (e.limits[2*index+1] - e.limits[2*index])
	}
	luma := White * scaleSample(y, 0)
	red := luma + maxChroma*scaleSample(cr, 2)*(2-2*e.coefficients[0])
	blue := luma + maxChroma*scaleSample(cb, 1)*(2-2*e.coefficients[2])
	for channel, value := range [...]float64{red, (luma - e.coefficients[0]*red - e.coefficients[2]*blue) / e.coefficients[1], blue} {
		colors[channel] = uint32(RoundToByte(value)) * 0x101
	}
	return colors
}
