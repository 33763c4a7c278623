package decoding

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
		source := StandardImage{[]image.Image{colors, &image.Gray{Pix: colors.Y, Stride: colors.YStride, Rect: bounds}}[random.IntN(2)]}
		orientation, target := 1+random.IntN(8), Reduction{
			Size: 1 << random.IntN(7), Part: Part(random.IntN(3)), IsColor: index%3 == 0, IsSketch: index%3 == 1, ComputesDigest: true,
		}
		expected, err := ReduceImage(plainSource{source}, orientation, target)
		require.NoError(t, err)
		actual, err := ReduceImage(source, orientation, target)
		require.NoError(t, err)
		require.Equal(t, expected.PixelDigest, actual.PixelDigest)
		for position, value := range actual.Cells {
			if difference := value.Planes[OpacityPlane] - expected.Cells[position].Planes[OpacityPlane]; max(difference, -difference) < 1e-9 {
				value.Planes[OpacityPlane] = expected.Cells[position].Planes[OpacityPlane]
			}
			if value != expected.Cells[position] {
				require.Equal(t, expected.Cells[position], value, "image %d, cell %d", index, position)
			}
		}
	}
}
