package decoding

import (
	"crypto/sha256"
	"fmt"
	"image"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
)

func decodeWithDigest(t *testing.T, content []byte, target Reduction) *ReducedImage {
	target.ComputesDigest = true
	reduced, err := DecodeImage(t.Context(), OpenBytes(content), target)
	require.NoError(t, err)
	return reduced
}

func TestPixelDigestHasItsDocumentedLayout(t *testing.T) {
	t.Parallel()
	content := datasettest.EncodePNG(t, datasettest.DrawGray(3, 2, func(x, y int) uint8 { return uint8(1 + x + 3*y) }))
	expected := sha256.Sum256([]byte{3, 0, 0, 0, 2, 0, 0, 0, 1, 2, 3, 4, 5, 6})
	require.Equal(t, expected, decodeWithDigest(t, content, Reduction{Size: 2}).PixelDigest)
}

func TestPixelDigestIgnoresFormatMetadataAndModel(t *testing.T) {
	t.Parallel()
	samples := datasettest.ReadFormatSamples(t)
	for name, content := range samples {
		actual := decodeWithDigest(t, content, Reduction{Size: 5, IsColor: true}).PixelDigest
		require.NotZero(t, actual, name)
		if picture, _, _ := strings.Cut(strings.TrimSuffix(name, ".png"), "_"); !strings.Contains(name, "lossy") {
			content = samples[picture+".png"]
		}
		require.Equal(t, decodeWithDigest(t, content, Reduction{Size: 64, IsSketch: true}).PixelDigest, actual, name)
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
		for part, left := range map[Part]int{LeftHalf: 0, RightHalf: 6} {
			half := datasettest.EncodePNG(t, datasettest.DrawGray(5, 4, func(x, y int) uint8 { return getLuminance(left+x, y) }))
			expected, message := decodeWithDigest(t, half, Reduction{Size: 10}), fmt.Sprint("orientation ", orientation, ", part ", part)
			actual, err := ReduceImage(StandardImage{stored}, orientation, Reduction{Size: 10, Part: part, ComputesDigest: true})
			require.NoError(t, err)
			require.Equal(t, expected, actual, message)
		}
	}
}
