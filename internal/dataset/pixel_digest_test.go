package dataset

import (
	"crypto/sha256"
	"fmt"
	"image"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func decodeWithDigest(t *testing.T, content []byte, target reduction) *reducedImage {
	target.computesDigest = true
	reduced, err := decodeImage(t.Context(), openBytes(content), target)
	require.NoError(t, err)
	return reduced
}

func TestPixelDigestHasItsDocumentedLayout(t *testing.T) {
	t.Parallel()
	content := encodePNG(t, drawGray(3, 2, func(x, y int) uint8 { return uint8(1 + x + 3*y) }))
	expected := sha256.Sum256([]byte{3, 0, 0, 0, 2, 0, 0, 0, 1, 2, 3, 4, 5, 6})
	require.Equal(t, expected, decodeWithDigest(t, content, reduction{size: 2}).pixelDigest)
}

func TestPixelDigestIgnoresFormatMetadataAndModel(t *testing.T) {
	t.Parallel()
	samples := readFormatSamples(t)
	for name, content := range samples {
		actual := decodeWithDigest(t, content, reduction{size: 5, isColor: true}).pixelDigest
		require.NotZero(t, actual, name)
		if picture, _, _ := strings.Cut(strings.TrimSuffix(name, ".png"), "_"); !strings.Contains(name, "lossy") {
			content = samples[picture+".png"]
		}
		require.Equal(t, decodeWithDigest(t, content, reduction{size: 64, isSketch: true}).pixelDigest, actual, name)
	}
}

func TestSideBySideFileIsOrientedBeforeItIsSplit(t *testing.T) {
	t.Parallel()
	size := image.Pt(11, 4)
	getLuminance := func(x, y int) uint8 { return uint8(x + 20*y) }
	for orientation := 1; orientation <= 8; orientation++ {
		stored := image.NewGray(image.Rectangle{Max: transposeIfRotated(size, orientation)})
		for index := range stored.Pix {
			point := mapToStored(image.Pt(index%size.X, index/size.X), size, orientation)
			stored.Pix[stored.PixOffset(point.X, point.Y)] = getLuminance(index%size.X, index/size.X)
		}
		for part, left := range map[imagePart]int{leftHalf: 0, rightHalf: 6} {
			half := encodePNG(t, drawGray(5, 4, func(x, y int) uint8 { return getLuminance(left+x, y) }))
			expected, message := decodeWithDigest(t, half, reduction{size: 10}), fmt.Sprint("orientation ", orientation, ", part ", part)
			actual, err := reduceImage(standardImage{stored}, orientation, reduction{size: 10, part: part, computesDigest: true})
			require.NoError(t, err)
			require.Equal(t, expected, actual, message)
		}
	}
}

func TestCacheKeepsThePixelDigest(t *testing.T) {
	t.Parallel()
	directory := writeMarkedFiles(t, map[string]uint8{"photos/a.png": 1, "sketches/a.png": 2})
	listing, err := Scan(t.Context(), directory)
	require.NoError(t, err)
	options := LoadOptions{Size: 4, ChannelCount: 1, Cache: NewCache(t.TempDir())}
	for _, expectsDecoding := range []bool{true, false} {
		loaded, isDecoded, err := listing.Styles[0].pairs[0][sketchSide].loadImage(t.Context(), directory, sketchSide, options)
		require.NoError(t, err)
		require.Equal(t, expectsDecoding, isDecoded)
		require.Equal(t, decodeWithDigest(t, encodeMarkedImage(t, 2), reduction{size: 1}).pixelDigest, loaded.pixelDigest)
	}
}
