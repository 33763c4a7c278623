package cleanup

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// The size of an A4 page at 75 dpi, at which a 0.34 mm pen is one pixel wide.
const pageWidth, pageHeight = 620, 877

func isOnCircle(x, y int, penWidth float64) bool {
	return math.Abs(math.Hypot(float64(x-pageWidth/2), float64(y-pageHeight/2))-200) < penWidth/2
}

// encodePage returns a page with a circle of the ink's luminance on what getPaper returns.
func encodePage(t *testing.T, penWidth float64, ink uint8, getPaper func(x, y int) uint8) []byte {
	return datasettest.EncodePNG(t, datasettest.DrawGray(pageWidth, pageHeight, func(x, y int) uint8 {
		if isOnCircle(x, y, penWidth) {
			return ink
		}
		return getPaper(x, y)
	}))
}

func requireSketch(t *testing.T, content []byte, size int) []uint8 {
	sketch, err := readSketch(t, content, size)
	require.NoError(t, err)
	return sketch
}

// measureLineWidth returns the width of the page's circle in pixels of full ink.
func measureLineWidth(sketch []uint8, size int) (width float64) {
	for _, ink := range sketch {
		width += float64(ink) / decoding.White / (2 * math.Pi * 200 * float64(size) / pageHeight)
	}
	return width
}

func TestThinLineStaysVisibleAndLighterThanAThickOne(t *testing.T) {
	thin, medium := encodePage(t, 1, 0, datasettest.GetWhite), encodePage(t, 3, 0, datasettest.GetWhite)
	for _, size := range []int{16, 32, 128, 256} {
		sketch := requireSketch(t, thin, size)
		require.Greater(t, slices.Max(sketch), uint8(140), "size %d", size)
		require.InDelta(t, 0.6, measureLineWidth(sketch, size), 0.2, "size %d", size)
		require.Less(t, measureLineWidth(sketch, size), measureLineWidth(requireSketch(t, medium, size), size), "size %d", size)
	}
}

func TestWideLineKeepsItsWidth(t *testing.T) {
	require.InDelta(t, 14.0*128/pageHeight, measureLineWidth(requireSketch(t, encodePage(t, 14, 0, datasettest.GetWhite), 128), 128), 0.02)
}

func TestDenseHatchBesideThinLinesKeepsItsTone(t *testing.T) {
	sketch := requireSketch(t, encodePage(t, 1, 0, func(x, y int) uint8 {
		if x%4 == 0 && max(x-pageWidth/2, pageWidth/2-x, y-pageHeight/2, pageHeight/2-y) < 100 {
			return 0
		}
		return 255
	}), 32)
	require.InDelta(t, decoding.White/4, sketch[16*32+16], 6)
}

func TestScannerLidBesideOffWhitePaperIsNotInk(t *testing.T) {
	expected := requireSketch(t, encodePage(t, 14, 0, datasettest.GetWhite), 32)
	random := rand.New(rand.NewPCG(1, 2))
	for name, lid := range map[string]struct {
		luminance uint8
		isVisible func(x, y int) bool
	}{
		"white strip":  {255, func(x, _ int) bool { return x > pageWidth-50 }},
		"black corner": {15, func(x, y int) bool { return x < 30 || y > pageHeight-60 }},
		"white frame":  {255, func(x, y int) bool { return min(x, y, pageWidth-x, pageHeight-y) < 40 }},
	} {
		scan := encodePage(t, 14, 0, func(x, y int) uint8 {
			if lid.isVisible(x, y) {
				return lid.luminance
			}
			return 222 + uint8(random.IntN(2))*6
		})
		require.InDeltaSlice(t, expected, requireSketch(t, scan, 32), 2, name)
	}
}

func TestLightLinesAreRefusedWhateverSurroundsThem(t *testing.T) {
	for name, getPaper := range map[string]func(x, y int) uint8{
		"gray paper":       func(int, int) uint8 { return 110 },
		"light gray paper": func(int, int) uint8 { return 150 },
		"black with a margin": func(x, y int) uint8 {
			if min(x, y, pageWidth-x, pageHeight-y) < 60 {
				return 255
			}
			return 0
		},
	} {
		for _, penWidth := range []float64{1, 14} {
			_, err := readSketch(t, encodePage(t, penWidth, 255, getPaper), 16)
			require.ErrorContains(t, err, "not dark lines on light paper", "%s, pen width %v", name, penWidth)
		}
	}
}

func readSketch(t testing.TB, content []byte, size int) ([]uint8, error) {
	reduced, err := decoding.DecodeImage(t.Context(), decoding.OpenBytes(content), decoding.Reduction{Size: size, IsSketch: true})
	if err != nil {
		return nil, err
	}
	return ConvertToSketch(reduced, size)
}

func TestPhotoIsPaddedWithItsBackgroundAndAlignedWithItsSketch(t *testing.T) {
	isGarment := func(x, y int) bool { return x >= 3 && x < 6 && y >= 2 && y < 7 }
	drawScene := func(scale int, background, garment uint8) []byte {
		return datasettest.EncodePNG(t, datasettest.DrawGray(10*scale, 16*scale, func(x, y int) uint8 {
			if isGarment(x/scale, y/scale) {
				return garment
			}
			return background
		}))
	}
	photo, err := readPhoto(drawScene(7, 40, 200), 16, 1)
	require.NoError(t, err)
	sketch, err := readSketch(t, drawScene(3, 255, 0), 16)
	require.NoError(t, err)
	for index := range photo {
		expected := [2]uint8{40, 0}
		if isGarment(index%16-3, index/16) {
			expected = [2]uint8{200, 255}
		}
		require.Equal(t, expected, [2]uint8{photo[index], sketch[index]}, "pixel %d", index)
	}
}

func TestOffWhiteScanGivesTheSketchOfTheCleanFile(t *testing.T) {
	clean := datasettest.DrawGray(16, 16, datasettest.GetTonedGarment)
	expected := dataset.InvertPixels(clean.Pix)
	unchanged, err := readSketch(t, datasettest.EncodePNG(t, clean), 16)
	require.NoError(t, err)
	require.Equal(t, expected, unchanged)
	random := rand.New(rand.NewPCG(1, 2))
	for _, paper := range []float64{250, 235, 200, 150} {
		scan := datasettest.DrawGray(128, 128, func(x, y int) uint8 {
			return decoding.RoundToByte(float64(datasettest.GetTonedGarment(x/8, y/8))*paper/255 + 3*random.NormFloat64())
		})
		actual, err := readSketch(t, datasettest.EncodePNG(t, scan), 16)
		require.NoError(t, err)
		require.InDeltaSlice(t, expected, actual, 2, "paper luminance %v", paper)
	}
}

func TestUnusableSketchIsRefusedWithItsCause(t *testing.T) {
	valid := datasettest.EncodePNG(t, datasettest.DrawGray(16, 16, datasettest.GetTonedGarment))
	inverted := datasettest.DrawGray(16, 16, func(x, y int) uint8 { return 255 - datasettest.GetTonedGarment(x, y) })
	for expected, content := range map[string][]byte{
		"file is empty":                          nil,
		"content is not PNG, JPEG":               []byte("<html>"),
		"corrupt or unsupported PNG":             valid[:len(valid)/2],
		"sketch is blank":                        datasettest.EncodePNG(t, datasettest.DrawGray(16, 16, func(int, int) uint8 { return 240 })),
		"not dark lines on light paper":          datasettest.EncodePNG(t, inverted),
		"10000x8001 pixels exceeds the limit of": datasettest.EncodePNGHeader(t, 10_000, 8001),
		"70000x1 pixels exceeds the limit of":    datasettest.EncodePNGHeader(t, 70_000, 1),
	} {
		_, err := readSketch(t, content, 16)
		require.ErrorContains(t, err, expected)
	}
}

func readPhoto(content []byte, size, channelCount int) ([]uint8, error) {
	photo, err := decoding.DecodePhoto(context.Background(), content, size, channelCount)
	if err != nil {
		return nil, err
	}
	return photo.Pixels, nil
}

func TestThinDarkFrameIsNotInk(t *testing.T) {
	for _, side := range []int{32, 256, 700} {
		for _, frameWidth := range []int{1, 1 + side/64} {
			encodeSquare := func(frameWidth int, paper uint8) []byte {
				return datasettest.EncodePNG(t, datasettest.DrawGray(side, side, func(x, y int) uint8 {
					if distance := min(x, y, side-1-x, side-1-y); distance < frameWidth {
						return 0
					} else if distance >= side/4 && distance <= side/4+side/64 {
						return 255 - paper
					}
					return paper
				}))
			}
			size := min(side, 256)
			require.Equal(t, requireSketch(t, encodeSquare(0, 255), size), requireSketch(t, encodeSquare(frameWidth, 255), size), side, frameWidth)
			_, err := readSketch(t, encodeSquare(frameWidth, 0), size)
			require.ErrorIs(t, err, ErrNotOnLightPaper)
		}
	}
}
