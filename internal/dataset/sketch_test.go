package dataset

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The size of an A4 page at 75 dpi, at which a 0.34 mm pen is one pixel wide.
const pageWidth, pageHeight = 620, 877

func isOnCircle(x, y int, penWidth float64) bool {
	return math.Abs(math.Hypot(float64(x-pageWidth/2), float64(y-pageHeight/2))-200) < penWidth/2
}

// encodePage returns a page with a circle of the ink's luminance on what getPaper returns.
func encodePage(t *testing.T, penWidth float64, ink uint8, getPaper func(x, y int) uint8) []byte {
	return encodePNG(t, drawGray(pageWidth, pageHeight, func(x, y int) uint8 {
		if isOnCircle(x, y, penWidth) {
			return ink
		}
		return getPaper(x, y)
	}))
}

func getWhite(int, int) uint8 { return 255 }

func requireSketch(t *testing.T, content []byte, size int) []uint8 {
	sketch, err := readSketch(t, content, size)
	require.NoError(t, err)
	return sketch
}

// measureLineWidth returns the width of the page's circle in pixels of full ink.
func measureLineWidth(sketch []uint8, size int) (width float64) {
	for _, ink := range sketch {
		width += float64(ink) / white / (2 * math.Pi * 200 * float64(size) / pageHeight)
	}
	return width
}

func TestThinLineStaysVisibleAndLighterThanAThickOne(t *testing.T) {
	thin, medium := encodePage(t, 1, 0, getWhite), encodePage(t, 3, 0, getWhite)
	for _, size := range []int{16, 32, 128, 256} {
		sketch := requireSketch(t, thin, size)
		require.Greater(t, slices.Max(sketch), uint8(140), "size %d", size)
		require.InDelta(t, 0.6, measureLineWidth(sketch, size), 0.2, "size %d", size)
		require.Less(t, measureLineWidth(sketch, size), measureLineWidth(requireSketch(t, medium, size), size), "size %d", size)
	}
}

func TestWideLineKeepsItsWidth(t *testing.T) {
	require.InDelta(t, 14.0*128/pageHeight, measureLineWidth(requireSketch(t, encodePage(t, 14, 0, getWhite), 128), 128), 0.02)
}

func TestDenseHatchBesideThinLinesKeepsItsTone(t *testing.T) {
	sketch := requireSketch(t, encodePage(t, 1, 0, func(x, y int) uint8 {
		if x%4 == 0 && max(x-pageWidth/2, pageWidth/2-x, y-pageHeight/2, pageHeight/2-y) < 100 {
			return 0
		}
		return 255
	}), 32)
	require.InDelta(t, white/4, sketch[16*32+16], 6)
}

func TestScannerLidBesideOffWhitePaperIsNotInk(t *testing.T) {
	expected := requireSketch(t, encodePage(t, 14, 0, getWhite), 32)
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
