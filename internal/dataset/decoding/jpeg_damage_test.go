package decoding

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

const sectorBytes = 512

// encodeNoiseJPEG returns a file with the standard Huffman tables, in which zeros yield more blocks than the data that they replace.
func encodeNoiseJPEG(t *testing.T) []byte {
	t.Helper()
	picture, encoded := image.NewGray(image.Rect(0, 0, 96, 96)), &bytes.Buffer{}
	_, _ = rand.NewChaCha8([32]byte{}).Read(picture.Pix)
	require.NoError(t, jpeg.Encode(encoded, picture, &jpeg.Options{Quality: 90}))
	return encoded.Bytes()
}

func readFlatJPEG(t *testing.T) []byte {
	t.Helper()
	content, err := os.ReadFile("testdata/progressive/flat_baseline.jpg")
	require.NoError(t, err)
	require.NotEmpty(t, listZeroRuns(content))
	return content
}

func replaceWithZeros(content []byte, offset, length int) []byte {
	return slices.Concat(content[:offset], make([]byte, length), content[offset+length:])
}

func TestJPEGWithASectorOfZerosIsRefused(t *testing.T) {
	t.Parallel()
	for name, content := range map[string][]byte{"standard tables": encodeNoiseJPEG(t), "optimized tables": readFlatJPEG(t)} {
		for offset := len(content) / 2; offset+sectorBytes+2*maxPaddingBytes < len(content); offset += 97 {
			damaged := replaceWithZeros(content, offset, sectorBytes)
			for _, variant := range [][]byte{damaged, damaged[:len(damaged)-2]} {
				_, err := readColorPhoto(variant)
				require.ErrorContains(t, err, "corrupt", "%s, offset %d", name, offset)
			}
		}
	}
}

func TestZerosOfAFlatAreaOrOfPaddingAreNoDamage(t *testing.T) {
	t.Parallel()
	zeros := make([]byte, sectorBytes)
	requirePaddingIgnored := func(content []byte, padding ...[]byte) {
		requireSamePhoto(t, content, slices.Concat(content[:len(content)-2], slices.Concat(padding...), content[len(content)-2:]))
	}
	for _, content := range [][]byte{encodeNoiseJPEG(t), readFlatJPEG(t)} {
		requirePaddingIgnored(content, zeros)
		requirePaddingIgnored(content, bytes.Repeat([]byte{0xff}, sectorBytes))
		requirePaddingIgnored(content, []byte("extraneous bytes"))
		requireSamePhoto(t, content, slices.Concat(content, zeros, []byte("trailer")))
	}
	requirePaddingIgnored(encodeNoiseJPEG(t), zeros, []byte("extraneous bytes"))
}

func TestSamsungTrailerWithoutAnEndMarkerIsNoLeftoverData(t *testing.T) {
	t.Parallel()
	trailer := append(bytes.Repeat([]byte("\x00\x00\x01\x0a\x0e\x00\x00\x00Image_UTC_Data1700000000000"), 30), "SEFT"...)
	for _, content := range [][]byte{encodeNoiseJPEG(t), readFlatJPEG(t)} {
		unterminated := slices.Concat(content[:len(content)-2], trailer)
		requireSamePhoto(t, content, unterminated)
		_, err := readColorPhoto(replaceWithZeros(unterminated, len(content)/2, sectorBytes))
		require.ErrorContains(t, err, "corrupt")
	}
}

func TestJPEGWithAShortRunOfZerosIsRefused(t *testing.T) {
	t.Parallel()
	content := encodeNoiseJPEG(t)
	var violation error
	if _, err := readColorPhoto(replaceWithZeros(content, len(content)/2, minZeroRunBytes/2)); err == nil {
		violation = errors.New("a JPEG file in which zeros have replaced a part of a scan is read without an error")
	}
	knownbug.ExpectFailure(t, "damaged-jpeg", violation)
}

func TestTIFFWithASectorOfZerosInAJPEGStripIsRefused(t *testing.T) {
	t.Parallel()
	strip := encodeNoiseJPEG(t)
	const headerBytes, longType = 8, 4
	// The tags are the width, the height, the bit depth, the compression, the photometric, and the strip's offset and length.
	fields := [][2]int{{256, 96}, {257, 96}, {258, 8}, {259, compressionJPEG}, {262, 1}, {273, headerBytes}, {279, len(strip)}}
	content := append(binary.LittleEndian.AppendUint32([]byte("II*\x00"), uint32(headerBytes+len(strip))), strip...)
	content = binary.LittleEndian.AppendUint16(content, uint16(len(fields)))
	for _, field := range fields {
		for _, value := range []int{field[0] | longType<<16, 1, field[1]} {
			content = binary.LittleEndian.AppendUint32(content, uint32(value))
		}
	}
	content = binary.LittleEndian.AppendUint32(content, 0)
	requireSamePhoto(t, strip, content)
	_, err := readColorPhoto(replaceWithZeros(content, len(strip)/2, sectorBytes))
	require.ErrorContains(t, err, "zeros have replaced")
}
