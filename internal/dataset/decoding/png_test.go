package decoding

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"hash/crc32"
	"image/png"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodeRandomPNG filters each row at random. With few values, the predictors are often equally close.
func encodeRandomPNG(t *testing.T, random *rand.Rand, surplusCount int) []byte {
	width, height, colorType := 1+random.IntN(40), 1+random.IntN(20), []byte{0, 2, 6}[random.IntN(3)]
	valueCount, isGray := []int{2, 5, 256}[random.IntN(3)], random.IntN(4) == 0
	var samples []byte
	for range height {
		if samples = append(samples, byte(random.IntN(5))); isGray {
			samples[len(samples)-1] = 0
		}
		for range width {
			value := byte(random.IntN(valueCount))
			pixel := []byte{value, byte(random.IntN(valueCount)), byte(random.IntN(valueCount)), byte(random.IntN(valueCount))}
			if isGray {
				pixel = []byte{value, value, value, 0xff}
			}
			samples = append(samples, pixel[:pngChannelCounts[colorType]]...)
		}
	}
	var compressed bytes.Buffer
	writer := zlib.NewWriter(&compressed)
	_, err := writer.Write(append(samples, 0)[:len(samples)+surplusCount])
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	encodeChunk := func(kind string, payload []byte) []byte {
		chunk := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), []byte(kind), payload)
		return binary.BigEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk[4:]))
	}
	return slices.Concat([]byte(pngSignature), encodeChunk("IHDR", []byte{0, 0, 0, byte(width), 0, 0, 0, byte(height), 8, colorType, 0, 0, 0}),
		encodeChunk("IDAT", compressed.Next(3)), encodeChunk("IDAT", compressed.Bytes()), encodeChunk("IEND", nil))
}

func TestPlainPNGHasTheLibrarysPixels(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(4, 0))
	for range 600 {
		content := encodeRandomPNG(t, random, 0)
		expected, err := png.Decode(bytes.NewReader(content))
		require.NoError(t, err)
		actual, width := decodePlainPNG(content), expected.Bounds().Dx()
		expectedRow, actualRow := newPixelRow(width, colorPlaneCount), newPixelRow(width, colorPlaneCount)
		for y := range expected.Bounds().Dy() {
			require.NoError(t, StandardImage{expected}.readRow(y, expectedRow))
			require.NoError(t, actual.readRow(y, actualRow))
			require.Equal(t, expectedRow, actualRow)
		}
		require.Nil(t, decodePlainPNG(content[:random.IntN(len(content))]))
		content[random.IntN(len(content))] ^= 1 << random.IntN(8)
		require.Nil(t, decodePlainPNG(content))
		require.Nil(t, decodePlainPNG(encodeRandomPNG(t, random, 1-2*random.IntN(2))))
	}
}
