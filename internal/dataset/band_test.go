package dataset

import (
	"image"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// plainSource hides an image's type from newBandReader.
type plainSource struct{ rowSource }

func TestByteBandsEqualTheSumsOfRows(t *testing.T) {
	t.Parallel()
	random, pixels := rand.New(rand.NewPCG(3, 0)), rand.NewChaCha8([32]byte{})
	for index := range 300 {
		bounds := image.Rect(0, 0, 2+random.IntN(70), 2+random.IntN([]int{40, 900}[index%2]))
		colors := image.NewYCbCr(bounds, image.YCbCrSubsampleRatio(random.IntN(6)))
		for _, plane := range [][]uint8{colors.Y, colors.Cb, colors.Cr} {
			_, _ = pixels.Read(plane)
		}
		source := standardImage{[]image.Image{colors, &image.Gray{Pix: colors.Y, Stride: colors.YStride, Rect: bounds}}[random.IntN(2)]}
		orientation, target := 1+random.IntN(8), reduction{
			size: 1 << random.IntN(7), part: imagePart(random.IntN(3)), isColor: index%3 == 0, isSketch: index%3 == 1, computesDigest: true,
		}
		expected, err := reduceImage(plainSource{source}, orientation, target)
		require.NoError(t, err)
		actual, err := reduceImage(source, orientation, target)
		require.NoError(t, err)
		require.Equal(t, expected.pixelDigest, actual.pixelDigest)
		for position, value := range actual.cells {
			if difference := value.planes[opacityPlane] - expected.cells[position].planes[opacityPlane]; max(difference, -difference) < 1e-9 {
				value.planes[opacityPlane] = expected.cells[position].planes[opacityPlane]
			}
			if value != expected.cells[position] {
				require.Equal(t, expected.cells[position], value, "image %d, cell %d", index, position)
			}
		}
	}
}
