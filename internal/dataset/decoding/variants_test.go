package decoding

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/color"
	"image/jpeg"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/bmp"

	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
)

// drawChromaBlocks returns an image of an odd size whose chroma is constant in each block of the given ratio.
func drawChromaBlocks(ratio image.YCbCrSubsampleRatio) *image.YCbCr {
	picture := image.NewYCbCr(image.Rect(0, 0, 21, 13), ratio)
	for index := range picture.Y {
		picture.Y[index] = uint8(60 + index/2)
	}
	for index := range picture.Cb {
		picture.Cb[index], picture.Cr[index] = uint8(100+index%50), uint8(150-index%40)
	}
	return picture
}

func encodeColorJPEG(t *testing.T) []byte {
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, drawChromaBlocks(image.YCbCrSubsampleRatio420), nil))
	return encoded.Bytes()
}

func requireSimilarPhoto(t *testing.T, original, variant []byte) {
	expected, err := readColorPhoto(original)
	require.NoError(t, err)
	actual, err := readColorPhoto(variant)
	require.NoError(t, err)
	require.InDeltaSlice(t, expected, actual, 2)
}

func TestJPEGWithoutHuffmanTablesIsRead(t *testing.T) {
	original := encodeColorJPEG(t)
	start, end := bytes.Index(original, []byte{0xff, huffmanTableMarker}), bytes.Index(original, []byte{0xff, startOfScanMarker})
	requireSamePhoto(t, original, slices.Concat(original[:start], original[end:]))
}

func TestJPEGWithRepeatedComponentIDsIsRead(t *testing.T) {
	original := encodeColorJPEG(t)
	variant := slices.Clone(original)
	frame := variant[bytes.Index(variant, []byte{0xff, baselineFrameMarker})+segmentHeaderBytes:]
	scan := variant[bytes.Index(variant, []byte{0xff, startOfScanMarker})+segmentHeaderBytes:]
	for index := range 3 {
		frame[firstComponentOffset+index*componentBytes], scan[1+2*index] = 0, 0
	}
	requireSimilarPhoto(t, original, variant)
}

func TestBMPWithAnUnusedColorTableIsRead(t *testing.T) {
	const headerBytes, colorCount, pixelOffsetPosition, colorCountPosition = bmpFileHeaderBytes + bmpInfoHeaderBytes, 16, 10, 46
	var encoded bytes.Buffer
	require.NoError(t, bmp.Encode(&encoded, drawChromaBlocks(image.YCbCrSubsampleRatio444)))
	variant := slices.Insert(slices.Clone(encoded.Bytes()), headerBytes, make([]byte, 4*colorCount)...)
	variant[pixelOffsetPosition], variant[colorCountPosition] = headerBytes+4*colorCount, colorCount
	requireSamePhoto(t, encoded.Bytes(), variant)
}

// encodeSubsampledTIFF returns one uncompressed strip of units of unitSize pixels.
func encodeSubsampledTIFF(picture *image.YCbCr, unitSize image.Point) []byte {
	const headerBytes, shortType = 8, 3
	var strip []byte
	size := picture.Rect.Size()
	for top := 0; top < size.Y; top += unitSize.Y {
		for left := 0; left < size.X; left += unitSize.X {
			for index := range unitSize.X * unitSize.Y {
				strip = append(strip, picture.YCbCrAt(left+index%unitSize.X, top+index/unitSize.X).Y)
			}
			strip = append(strip, picture.YCbCrAt(left, top).Cb, picture.YCbCrAt(left, top).Cr)
		}
	}
	entries := [][]int{
		{tagWidth, size.X}, {tagHeight, size.Y}, {tagBitsPerSample, 8}, {tagPhotometric, photometricYCbCr}, {tagStripOffsets, headerBytes},
		{tagSamplesPerPixel, 3}, {tagStripByteCounts, len(strip)}, {tagChromaSubsampling, unitSize.X, unitSize.Y},
	}
	file := append(binary.LittleEndian.AppendUint32([]byte("II*\x00"), uint32(headerBytes+len(strip))), strip...)
	file = binary.LittleEndian.AppendUint16(file, uint16(len(entries)))
	for _, entry := range entries {
		for _, value := range slices.Concat([]int{entry[0], shortType, len(entry) - 1, 0}, entry[1:], []int{0})[:6] {
			file = binary.LittleEndian.AppendUint16(file, uint16(value))
		}
	}
	return binary.LittleEndian.AppendUint32(file, 0)
}

func TestTIFFWithSubsampledChromaIsRead(t *testing.T) {
	for ratio, unitSize := range map[image.YCbCrSubsampleRatio]image.Point{
		image.YCbCrSubsampleRatio422: {2, 1}, image.YCbCrSubsampleRatio420: {2, 2}, image.YCbCrSubsampleRatio410: {4, 2},
	} {
		picture := drawChromaBlocks(ratio)
		requireSimilarPhoto(t, datasettest.EncodePNG(t, picture), encodeSubsampledTIFF(picture, unitSize))
	}
}

// addHEICProperty returns a file of one image with a further essential property.
func addHEICProperty(original []byte, kind string, payload []byte) []byte {
	const associationCountPosition, baseOffsetPosition = 18, 20
	content, property := slices.Clone(original), slices.Concat([]byte{0, 0, 0, byte(8 + len(payload))}, []byte(kind), payload)
	_, properties := readImageProperties(OpenBytes(original))
	start := getBoxOffset(content, "ipma")
	end := start + int(binary.BigEndian.Uint32(content[start:]))
	content[start+associationCountPosition]++
	for parentKind, difference := range map[string]int{"meta": len(property) + 1, "iprp": len(property) + 1, "ipco": len(property), "ipma": 1} {
		addToInteger(content[getBoxOffset(content, parentKind):], difference)
	}
	addToInteger(content[getBoxOffset(content, "iloc")+baseOffsetPosition:], len(property)+1)
	return slices.Concat(content[:start], property, content[start:end], []byte{0x80 | byte(len(properties)+1)}, content[end:])
}

func TestSizeFromTheHeaderIsThatOfTheDecodedImage(t *testing.T) {
	t.Parallel()
	samples := datasettest.ReadFormatSamples(t)
	rotatable, err := os.ReadFile("testdata/rotatable.heic")
	require.NoError(t, err)
	for quarterTurnCount := range byte(4) {
		samples["HEIC with the rotation "+string('0'+quarterTurnCount)] = addHEICProperty(rotatable, "irot", []byte{quarterTurnCount})
	}
	aperture, err := binary.Append(nil, binary.BigEndian, []uint32{170, 1, 140, 1, 0, 1, 0, 1})
	require.NoError(t, err)
	samples["cropped and rotated HEIC"] = addHEICProperty(addHEICProperty(rotatable, "clap", aperture), "irot", []byte{3})
	for name, content := range samples {
		photo, err := DecodePhoto(t.Context(), content, 4, 1)
		require.NoError(t, err, name)
		size, err := ReadDisplayedSize(content)
		require.NoError(t, err, name)
		require.Equal(t, image.Pt(photo.Width, photo.Height), size, name)
	}
}

// addTIFFRationals appends a tag to a result of encodeSubsampledTIFF. Its values are in units of 1/10,000.
func addTIFFRationals(original []byte, tag uint16, values ...uint32) []byte {
	const rationalType, entryBytes = 5, 12
	order, file := binary.LittleEndian, slices.Clone(original[:len(original)-4])
	file[order.Uint32(file[4:])]++
	file = order.AppendUint32(order.AppendUint16(order.AppendUint16(file, tag), rationalType), uint32(len(values)))
	file = order.AppendUint32(order.AppendUint32(file, uint32(len(original)+entryBytes)), 0)
	for _, value := range values {
		file = order.AppendUint32(order.AppendUint32(file, value), 10000)
	}
	return file
}

func TestTIFFFollowsItsYCbCrRangeAndCoefficients(t *testing.T) {
	requireColor := func(stored [3]uint8, expected color.RGBA, tag uint16, values ...uint32) {
		picture, reference := drawChromaBlocks(image.YCbCrSubsampleRatio444), image.NewRGBA(image.Rect(0, 0, 21, 13))
		for index := range picture.Y {
			picture.Y[index], picture.Cb[index], picture.Cr[index] = stored[0], stored[1], stored[2]
			reference.SetRGBA(index%21, index/21, expected)
		}
		requireSimilarPhoto(t, datasettest.EncodePNG(t, reference), addTIFFRationals(encodeSubsampledTIFF(picture, image.Pt(1, 1)), tag, values...))
	}
	const tagCoefficients, tagRange = 529, 532
	red, videoRange := color.RGBA{255, 0, 0, 255}, []uint32{16e4, 235e4, 128e4, 240e4, 128e4, 240e4}
	requireColor([3]uint8{235, 128, 128}, color.RGBA{255, 255, 255, 255}, tagRange, videoRange...)
	requireColor([3]uint8{81, 90, 240}, red, tagRange, videoRange...)
	requireColor([3]uint8{54, 99, 255}, red, tagCoefficients, 2126, 7152, 722)
	requireColor([3]uint8{76, 85, 255}, red, tagRange, 0, 0, 0, 0, 0, 0)
}
