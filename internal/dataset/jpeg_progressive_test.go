package dataset

import (
	"image"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubsampledProgressiveJPEGWithRestartMarkersIsRead(t *testing.T) {
	t.Parallel()
	readFixture := func(name string) []byte {
		content, err := os.ReadFile("testdata/progressive/" + name + ".jpg")
		require.NoError(t, err)
		return content
	}
	listSamples := func(content []byte) (samples []uint8) {
		decoded, err := decodeJPEG(openBytes(content))
		require.NoError(t, err)
		picture := decoded.(standardImage).Image.(*image.YCbCr)
		for index := range picture.Rect.Dx() * picture.Rect.Dy() {
			pixel := picture.YCbCrAt(index%picture.Rect.Dx(), index/picture.Rect.Dx())
			samples = append(samples, pixel.Y, pixel.Cb, pixel.Cr)
		}
		return samples
	}
	expected := listSamples(readFixture("baseline"))
	for _, name := range []string{"restart_rows", "restart_blocks", "restart_separate_dc"} {
		content := readFixture(name)
		require.InDeltaSlice(t, expected, listSamples(content), 1, name)
		for length := range content {
			for _, damaged := range [][]byte{content[:length], slices.Concat(content[:length], make([]byte, len(content)-length))} {
				require.Nil(t, decodeSplitJPEG(damaged), "%s with only its first %d bytes", name, length)
			}
		}
	}
}
