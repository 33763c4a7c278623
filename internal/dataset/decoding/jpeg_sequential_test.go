package decoding

import (
	"bytes"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireLibrarySamples reports whether decodeSequentialJPEG takes content.
func requireLibrarySamples(t *testing.T, content []byte) bool {
	actual := decodeSequentialJPEG(content)
	if actual == nil {
		return false
	}
	expected, err := jpeg.Decode(bytes.NewReader(content))
	require.NoError(t, err)
	require.True(t, areImagesEqual(expected, actual), "the samples differ from those of image/jpeg")
	return true
}

func areImagesEqual(expected, actual image.Image) bool {
	for y := range expected.Bounds().Dy() {
		for x := range expected.Bounds().Dx() {
			if expected.At(x, y) != actual.At(x, y) {
				return false
			}
		}
	}
	return expected.Bounds() == actual.Bounds()
}

// encodeRandomJPEG covers flat blocks, long codes, and samples that are clamped.
func encodeRandomJPEG(t *testing.T, random *rand.Rand) []byte {
	bounds, amplitude := image.Rect(0, 0, 1+random.IntN(50), 1+random.IntN(50)), 1<<random.IntN(12)
	gray, colors := image.NewGray(bounds), image.NewRGBA(bounds)
	for _, pixels := range [][]uint8{gray.Pix, colors.Pix} {
		for index, mean := 0, random.IntN(256); index < len(pixels); index++ {
			pixels[index] = uint8(min(255, max(0, mean+random.IntN(amplitude)-amplitude/2)))
		}
	}
	var content bytes.Buffer
	require.NoError(t, jpeg.Encode(&content, []image.Image{gray, colors}[random.IntN(2)], &jpeg.Options{Quality: 1 + random.IntN(100)}))
	return content.Bytes()
}

func TestSequentialJPEGHasTheLibrarysSamples(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	for range 400 {
		require.True(t, requireLibrarySamples(t, encodeRandomJPEG(t, random)))
	}
	paths, err := filepath.Glob("testdata/*/*.jpg")
	require.NoError(t, err)
	var takenNames []string
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if requireLibrarySamples(t, content) {
			takenNames = append(takenNames, filepath.Base(path))
		}
	}
	require.Subset(t, takenNames, []string{"baseline.jpg", "color_lossy.jpg", "gray_lossy_orientation_2.jpg", "color_lossy_restart.jpg"})
}

func TestDamagedJPEGIsDeclinedOrDecodedAlike(t *testing.T) {
	t.Parallel()
	restarted, err := os.ReadFile("testdata/formats/color_lossy_restart.jpg")
	require.NoError(t, err)
	random, takenCount := rand.New(rand.NewPCG(2, 0)), 0
	for index := range 4000 {
		content := slices.Clone(restarted)
		if index%2 == 0 {
			content = encodeRandomJPEG(t, random)
		}
		content[2+random.IntN(len(content)-2)] ^= 1 << random.IntN(8)
		if _, config, err := decodeHeader(OpenBytes(content)); err == nil && config.Width*config.Height < 1<<16 && requireLibrarySamples(t, content) {
			takenCount++
		}
	}
	require.Greater(t, takenCount, 400)
}
