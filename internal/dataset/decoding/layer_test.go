package decoding

import (
	"image"
	"image/color"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
)

func TestCropIsInDisplayedPixelsInEveryFormat(t *testing.T) {
	t.Parallel()
	samples, crop := datasettest.ReadFormatSamples(t), image.Rect(1, 2, 5, 5)
	for name, content := range samples {
		whole, err := DecodeLayer(t.Context(), content, 16)
		require.NoError(t, err, name)
		if !whole.Opaque() {
			continue
		}
		picture, _, _ := strings.Cut(strings.TrimSuffix(name, ".png"), "_")
		expected, err := DecodeCrop(t.Context(), samples[picture+".png"], crop, 4, 1)
		require.NoError(t, err, name)
		actual, err := DecodeCrop(t.Context(), content, crop, 4, 1)
		require.NoError(t, err, name)
		require.Equal(t, crop.Size(), image.Pt(actual.Width, actual.Height), name)
		require.InDeltaSlice(t, expected.Pixels, actual.Pixels, 6, name)
	}
	photo := datasettest.EncodePNG(t, datasettest.DrawGray(6, 4, func(x, y int) uint8 { return uint8(x + 10*y) }))
	cropped, err := DecodeCrop(t.Context(), photo, image.Rect(3, 1, 5, 3), 2, 1)
	require.NoError(t, err)
	require.Equal(t, []uint8{13, 14, 23, 24}, cropped.Pixels)
	_, err = DecodeCrop(t.Context(), photo, image.Rect(3, 1, 7, 3), 2, 1)
	require.ErrorContains(t, err, "exceeds the image")
}

func TestLayerKeepsColorsAndTransparency(t *testing.T) {
	t.Parallel()
	source := image.NewNRGBA(image.Rect(0, 0, 4, 2))
	source.SetNRGBA(1, 0, color.NRGBA{200, 100, 50, 128})
	source.SetNRGBA(3, 1, color.NRGBA{0, 255, 0, 255})
	layer, err := DecodeLayer(t.Context(), datasettest.EncodePNG(t, source), 4)
	require.NoError(t, err)
	require.Equal(t, source, layer)
}
