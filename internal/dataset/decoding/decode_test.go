package decoding

import (
	"bytes"
	"context"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/tiff"
	"pgregory.net/rapid"

	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
)

func TestLossyWebPPhotoKeepsTheFullRange(t *testing.T) {
	samples := datasettest.ReadFormatSamples(t)
	expected, err := readPhoto(samples["gray.png"], 16, 1)
	require.NoError(t, err)
	actual, err := readPhoto(samples["gray_lossy.webp"], 16, 1)
	require.NoError(t, err)
	require.InDeltaSlice(t, expected, actual, 4)
}

func TestColorGivesTheSamePhotoInPNGAndTIFF(t *testing.T) {
	colored := image.NewNRGBA(image.Rect(0, 0, 9, 7))
	_, _ = rand.NewChaCha8([32]byte{}).Read(colored.Pix)
	premultiplied := image.NewRGBA64(colored.Rect)
	draw.Draw(premultiplied, colored.Rect, colored, image.Point{}, draw.Src)
	expected, err := readPhoto(datasettest.EncodePNG(t, colored), 9, 1)
	require.NoError(t, err)
	for _, source := range []image.Image{colored, premultiplied} {
		var encoded bytes.Buffer
		require.NoError(t, tiff.Encode(&encoded, source, nil))
		actual, err := readPhoto(encoded.Bytes(), 9, 1)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestColorGivesTheSameLuminanceInPNGAndJPEG(t *testing.T) {
	red := image.NewPaletted(image.Rect(0, 0, 8, 8), color.Palette{color.RGBA{R: 255, A: 255}})
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, red, nil))
	for _, content := range [][]byte{datasettest.EncodePNG(t, red), encoded.Bytes()} {
		photo, err := readPhoto(content, 1, 1)
		require.NoError(t, err)
		require.Equal(t, []uint8{76}, photo)
	}
}

// The reference enlarges the padded image to a common multiple of both grids and averages whole pixels.
func TestReductionEqualsExactAreaAverage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		width, height := rapid.IntRange(1, 12).Draw(t, "width"), rapid.IntRange(1, 12).Draw(t, "height")
		size := rapid.IntRange(1, 6).Draw(t, "size")
		pixels := rapid.SliceOfN(rapid.Uint8(), width*height, width*height).Draw(t, "pixels")
		source := StandardImage{datasettest.DrawGray(width, height, func(x, y int) uint8 { return pixels[y*width+x] })}
		reduced, err := ReduceImage(source, UprightOrientation, Reduction{Size: size})
		require.NoError(t, err)
		side := max(width, height)
		luminances, coverages := make([]float64, size*size), make([]float64, size*size)
		for y := range 2 * size * height {
			for x := range 2 * size * width {
				index := (y+(side-height)*size)/(2*side)*size + (x+(side-width)*size)/(2*side)
				luminances[index] += float64(pixels[y/(2*size)*width+x/(2*size)]) / float64(4*side*side)
				coverages[index] += 1 / float64(4*side*side)
			}
		}
		for index, actual := range reduced.Cells {
			require.InDelta(t, luminances[index], actual.Planes[LuminancePlane], 1e-6)
			require.InDelta(t, coverages[index], actual.Coverage, 1e-6)
		}
	})
}

func TestCutOutPhotoContrastsWithItsBackdrop(t *testing.T) {
	for garment, backdrop := range map[uint8]uint8{30: 255, 250: 0} {
		cutOut := image.NewNRGBA(image.Rect(0, 0, 3, 3))
		cutOut.SetNRGBA(1, 1, color.NRGBA{R: garment, G: garment, B: garment, A: 255})
		photo, err := readPhoto(datasettest.EncodePNG(t, cutOut), 3, 1)
		require.NoError(t, err)
		require.Equal(t, []uint8{backdrop, garment}, photo[3:5])
	}
}

func FuzzReadOrientation(f *testing.F) {
	for _, content := range datasettest.ReadFormatSamples(f) {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, fileFormat := range formats {
			orientation := fileFormat.readOrientation(OpenBytes(content))
			require.True(t, orientation >= 1 && orientation <= 8, "orientation %d", orientation)
		}
	})
}

func TestHalvesAreThoseOfTheDisplayedImage(t *testing.T) {
	samples := datasettest.ReadFormatSamples(t)
	readLeftHalf := func(name string) []float64 {
		reduced, err := DecodeImage(t.Context(), OpenBytes(samples[name]), Reduction{Size: 4, Part: LeftHalf})
		require.NoError(t, err)
		return reduced.ListValues(reduced.FindBounds(), LuminancePlane, White)
	}
	for _, orientation := range "2345678" {
		name := "gray_lossy_orientation_" + string(orientation) + ".jpg"
		require.InDeltaSlice(t, readLeftHalf("gray.png"), readLeftHalf(name), 4, name)
	}
}

func readPhoto(content []byte, size, channelCount int) ([]uint8, error) {
	photo, err := DecodePhoto(context.Background(), content, size, channelCount)
	if err != nil {
		return nil, err
	}
	return photo.Pixels, nil
}
