package decoding

import (
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

const (
	photometricWhiteIsZero = 0
	photometricBlackIsZero = 1
	photometricRGB         = 2
	photometricPalette     = 3
	photometricCMYK        = 5
	photometricYCbCr       = 6

	associatedAlpha   = 1
	unassociatedAlpha = 2
)

// tiffPixelFormat describes how a TIFF's samples encode color.
type tiffPixelFormat struct {
	order         binary.ByteOrder
	photometric   int
	bitsPerSample int
	sampleCount   int // per pixel
	colorCount    int // the samples before any extra samples
	planeCount    int // 1, or sampleCount if each sample is stored separately
	alphaKind     int // of the first extra sample; any other value marks a channel that is not transparency
	isDifferenced bool
	colorMap      []int64 // all red values, then green, then blue
	// unitSize is the width and height of the pixels that share their chroma. It is zero without subsampling, and in a JPEG stream.
	unitSize image.Point
	// ycbcr is nil unless the samples are YCbCr in another encoding than JPEG's.
	ycbcr *ycbcrEncoding
}

func readTIFFPixelFormat(directory *tiffDirectory) (*tiffPixelFormat, error) {
	const maxSampleCount = 16
	f := &tiffPixelFormat{
		order: directory.order, photometric: directory.getValue(tagPhotometric, photometricWhiteIsZero),
		bitsPerSample: directory.getValue(tagBitsPerSample, 1), sampleCount: directory.getValue(tagSamplesPerPixel, 1),
		planeCount: 1,
	}
	compression, predictor := directory.getValue(tagCompression, compressionNone), directory.getValue(tagPredictor, 1)
	f.isDifferenced = predictor == 2 && compression != compressionNone && compression != compressionPackBits
	if directory.getValue(tagPlanarLayout, 1) == 2 {
		f.planeCount = f.sampleCount
	}
	colorCounts := map[int]int{
		photometricWhiteIsZero: 1, photometricBlackIsZero: 1, photometricRGB: 3, photometricPalette: 1, photometricCMYK: 4,
	}
	factors := append(directory.getValues(tagChromaSubsampling, 2), 2, 2)[:2]
	if slices.Equal(factors, []int64{1, 1}) {
		colorCounts[photometricYCbCr] = 3
	} else if f.photometric == photometricYCbCr && compression != compressionJPEG && slices.Min(factors) >= 1 && slices.Max(factors) <= 4 &&
		f.sampleCount == 3 && f.planeCount == 1 && f.bitsPerSample == 8 && !f.isDifferenced {
		colorCounts[photometricYCbCr], f.unitSize = 3, image.Pt(int(factors[0]), int(factors[1]))
	}
	if compression == compressionJPEG {
		colorCounts = map[int]int{photometricBlackIsZero: 1, photometricRGB: 3, photometricCMYK: 4, photometricYCbCr: 3}
	}
	f.colorCount = colorCounts[f.photometric]
	depths := slices.Compact(directory.getValues(tagBitsPerSample, maxSampleCount))
	switch {
	case f.colorCount == 0 || f.sampleCount < f.colorCount || f.sampleCount > maxSampleCount:
		return nil, fmt.Errorf("photometric interpretation %d with %d samples per pixel", f.photometric, f.sampleCount)
	case len(depths) == 0 && directory.entries[tagBitsPerSample] != nil:
		return nil, errors.New("the bits per sample are outside the file")
	case len(depths) > 1 || !slices.Contains([]int{1, 2, 4, 8, 16}, f.bitsPerSample):
		return nil, fmt.Errorf("%v bits per sample", depths)
	case directory.getValue(tagSampleFormat, 1) != 1 || predictor > 2:
		return nil, errors.New("signed or floating-point samples")
	case compression == compressionJPEG && (f.planeCount > 1 || f.sampleCount > f.colorCount):
		return nil, errors.New("JPEG compression with separate planes or extra samples")
	}
	if f.sampleCount > f.colorCount {
		f.alphaKind = directory.getValue(tagExtraSamples, unassociatedAlpha)
	}
	if f.photometric == photometricYCbCr {
		f.ycbcr = readYCbCrEncoding(directory)
	}
	if f.photometric == photometricPalette {
		expectedCount := 3 << f.bitsPerSample
		if f.colorMap = directory.getValues(tagColorMap, expectedCount); len(f.colorMap) < expectedCount {
			return nil, fmt.Errorf("color map of %d values, expected %d", len(f.colorMap), expectedCount)
		}
	}
	return f, nil
}

// unpackPlane stores one plane's row in the interleaved samples.
func (f *tiffPixelFormat) unpackPlane(encoded []byte, plane int, samples []uint16) {
	mask := uint16(1<<f.bitsPerSample - 1)
	for index, bitOffset := plane, 0; index < len(samples); index, bitOffset = index+f.planeCount, bitOffset+f.bitsPerSample {
		var value uint16
		if f.bitsPerSample == 16 {
			value = f.order.Uint16(encoded[bitOffset/8:])
		} else {
			value = uint16(encoded[bitOffset/8]) >> (8 - f.bitsPerSample - bitOffset%8)
		}
		if f.isDifferenced && index >= f.sampleCount {
			value += samples[index-f.sampleCount]
		}
		samples[index] = value & mask
	}
}

// convertRow converts interleaved samples to premultiplied pixels.
func (f *tiffPixelFormat) convertRow(samples []uint16, row pixelRow) {
	const full = math.MaxUint16
	scale := uint32(full / (1<<f.bitsPerSample - 1))
	for x := range row[OpacityPlane] {
		pixel := samples[x*f.sampleCount:]
		getSample := func(index int) uint32 { return uint32(pixel[index]) * scale }
		// base is the value of full brightness: the alpha if the samples are premultiplied.
		alpha, base := uint32(full), uint32(full)
		if f.alphaKind == associatedAlpha || f.alphaKind == unassociatedAlpha {
			alpha = getSample(f.colorCount)
		}
		if f.alphaKind == associatedAlpha {
			base = alpha
		}
		var colors [dataset.ColorChannelCount]uint32
		for channel := range colors {
			value := getSample(min(channel, f.colorCount-1))
			switch f.photometric {
			case photometricWhiteIsZero:
				value = base - min(base, value)
			case photometricPalette:
				// Writers scale an 8-bit palette by 256 or by 257.
				value = uint32(uint8(f.colorMap[int(pixel[0])+channel*len(f.colorMap)/dataset.ColorChannelCount]>>8)) * 0x101
			case photometricYCbCr:
				value = f.ycbcr.convertToRGB(uint8(getSample(0)>>8), uint8(getSample(1)>>8), uint8(getSample(2)>>8))[channel]
			case photometricCMYK:
				value = (base - min(base, value)) * (base - min(base, getSample(3))) / max(1, base)
			}
			if f.alphaKind == unassociatedAlpha {
				value = value * alpha / full
			}
			colors[channel] = value
		}
		row.setPixel(x, colors[0], colors[1], colors[2], alpha)
	}
}
