package cleanup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

func TestEveryFormatGivesThePixelsOfTheCleanFile(t *testing.T) {
	samples := datasettest.ReadFormatSamples(t)
	for name, content := range samples {
		t.Run(name, func(t *testing.T) {
			picture, _, _ := strings.Cut(strings.TrimSuffix(name, ".png"), "_")
			readPixels := func(content []byte) ([]uint8, error) {
				if picture == "color" {
					return readPhoto(content, 8, dataset.ColorChannelCount)
				}
				return readSketch(t, content, 16)
			}
			expected, err := readPixels(samples[picture+".png"])
			require.NoError(t, err)
			actual, err := readPixels(content)
			require.NoError(t, err)
			if strings.Contains(name, "lossy") {
				require.InDeltaSlice(t, expected, actual, 4)
			} else {
				require.Equal(t, expected, actual)
			}
		})
	}
}

func TestTruncatedFileIsRefusedOrComplete(t *testing.T) {
	for name, content := range datasettest.ReadFormatSamples(t) {
		expected, err := readSketch(t, content, 4)
		require.NoError(t, err)
		for length := len(content) - 1; length > 0; length -= 1 + (len(content)-length)/8 {
			if actual, err := readSketch(t, content[:length], 4); err == nil {
				require.Equal(t, expected, actual, "%s truncated to %d of %d bytes", name, length, len(content))
			}
		}
	}
}

func FuzzDecodeImage(f *testing.F) {
	for _, content := range datasettest.ReadFormatSamples(f) {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if photo, err := decoding.DecodePhoto(t.Context(), content, 16, dataset.ColorChannelCount); err != nil {
			require.NotContains(t, err.Error(), "runtime error")
		} else {
			require.Len(t, photo.Pixels, 16*16*dataset.ColorChannelCount)
		}
		if sketch, err := readSketch(t, content, 16); err == nil {
			require.Len(t, sketch, 16*16)
		}
	})
}
