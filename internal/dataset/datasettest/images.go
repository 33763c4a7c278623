// Package datasettest builds image files for the tests of the data set's packages.
package datasettest

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// EncodePNG returns source as a PNG file.
func EncodePNG(t require.TestingT, source image.Image) []byte {
	var encoded bytes.Buffer
	require.NoError(t, (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&encoded, source))
	return encoded.Bytes()
}

// DrawGray returns an image with the luminances that getLuminance returns.
func DrawGray(width, height int, getLuminance func(x, y int) uint8) *image.Gray {
	gray := image.NewGray(image.Rect(0, 0, width, height))
	for index := range gray.Pix {
		gray.Pix[index] = getLuminance(index%width, index/width)
	}
	return gray
}

// GetTonedGarment returns the luminance of a 16×16 sketch whose toned garment covers 77% of the frame.
func GetTonedGarment(x, y int) uint8 {
	switch min(x, y, 15-x, 15-y) {
	case 0:
		return 255
	case 1:
		return 20
	default:
		return 225
	}
}

// ReadFormatSamples returns the sample files of all formats by name. Call it from a sibling of package decoding.
func ReadFormatSamples(t testing.TB) map[string][]byte {
	paths, err := filepath.Glob("../decoding/testdata/formats/*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	samples := map[string][]byte{}
	for _, path := range paths {
		samples[filepath.Base(path)], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return samples
}

// EncodePNGHeader returns a PNG that declares its dimensions and holds no pixels.
func EncodePNGHeader(t *testing.T, width, height uint32) []byte {
	header := EncodePNG(t, image.NewGray(image.Rect(0, 0, 1, 1)))[:33]
	binary.BigEndian.PutUint32(header[16:], width)
	binary.BigEndian.PutUint32(header[20:], height)
	binary.BigEndian.PutUint32(header[29:], crc32.ChecksumIEEE(header[12:29]))
	return header
}

// GetWhite returns 255 for every pixel.
func GetWhite(int, int) uint8 { return 255 }
