package decoding

import (
	"os"
	"path/filepath"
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
		decoded, err := decodeJPEG(OpenBytes(content))
		require.NoError(t, err)
		width, height := decoded.getDimensions()
		row := newPixelRow(width, colorPlaneCount)
		for y := range height {
			require.NoError(t, decoded.readRow(y, row))
			for _, value := range slices.Concat(row[redPlane:]...) {
				samples = append(samples, uint8(value>>8))
			}
		}
		return samples
	}
	for name, baselineName := range map[string]string{
		"restart_rows": "baseline", "restart_blocks": "baseline", "restart_separate_dc": "baseline",
		"tall_chroma": "tall_chroma_baseline", "tall_chroma_separate_dc": "tall_chroma_baseline",
		"sequential": "baseline", "tall_chroma_sequential": "tall_chroma_baseline", "tall_chroma_partly_interleaved": "tall_chroma_baseline",
		"separate_refinement": "baseline", "contrast_separate_refinement": "contrast_baseline", "interleaved_refinement": "baseline",
	} {
		content := readFixture(name)
		require.InDeltaSlice(t, listSamples(readFixture(baselineName)), listSamples(content), 3, name)
		for length := range content {
			for _, damaged := range [][]byte{content[:length], slices.Concat(content[:length], make([]byte, len(content)-length))} {
				_, err := decodeJPEGFrame(damaged)
				require.Error(t, err, "%s with only its first %d bytes", name, length)
			}
		}
	}
}

func TestJPEGWithoutAScanIsRefused(t *testing.T) {
	t.Parallel()
	_, err := decodeJPEGFrame([]byte("\xff\xd8\xff\xc2\x00\x0b\x08\x00\x10\x00\x10\x01\x01\x11\x00\xff\xd9"))
	require.ErrorContains(t, err, "has no scan")
}

func FuzzDecodeJPEGFrame(f *testing.F) {
	paths, err := filepath.Glob("testdata/*/*.jpg")
	require.NoError(f, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		_, config, err := decodeHeader(OpenBytes(content))
		if err != nil || config.Width*config.Height > 1<<18 {
			return
		}
		if frame, err := decodeJPEGFrame(content); err == nil {
			require.Equal(t, [2]int{config.Width, config.Height}, [2]int{frame.width, frame.height})
			require.NoError(t, frame.readRow(frame.height-1, newPixelRow(frame.width, colorPlaneCount)))
		}
	})
}
