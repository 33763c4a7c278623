package dataset

import (
	"image"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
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
	for name, baselineName := range map[string]string{
		"restart_rows": "baseline", "restart_blocks": "baseline", "restart_separate_dc": "baseline",
		"tall_chroma": "tall_chroma_baseline", "tall_chroma_separate_dc": "tall_chroma_baseline",
		"sequential": "baseline", "tall_chroma_sequential": "tall_chroma_baseline", "tall_chroma_partly_interleaved": "tall_chroma_baseline",
		"separate_refinement": "baseline", "contrast_separate_refinement": "contrast_baseline",
	} {
		content := readFixture(name)
		require.InDeltaSlice(t, listSamples(readFixture(baselineName)), listSamples(content), 1, name)
		for length := range content {
			for _, damaged := range [][]byte{content[:length], slices.Concat(content[:length], make([]byte, len(content)-length))} {
				require.Nil(t, decodeSplitJPEG(damaged), "%s with only its first %d bytes", name, length)
			}
		}
	}
}

func TestKnownBugInterleavedRefinementOfSeparateDCScansIsRefused(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("testdata/progressive/interleaved_refinement.jpg")
	require.NoError(t, err)
	_, violation := decodeJPEG(openBytes(content))
	knownbug.ExpectFailure(t, "field/01", violation)
}

func TestProgressiveJPEGWithoutAScanIsRefused(t *testing.T) {
	t.Parallel()
	frame := encodeSegment(progressiveFrameMarker, []byte{8, 0, 16, 0, 16, 3, 1, unitSampling, 0, 2, unitSampling, 0, 3, unitSampling, 0})
	require.Nil(t, decodeSplitJPEG(slices.Concat([]byte{0xff, startOfImageMarker}, frame, []byte{0xff, endOfImageMarker})))
}
