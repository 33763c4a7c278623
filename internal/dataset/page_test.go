package dataset

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// getPagePosition returns a pixel's position in [-1, 1].
func getPagePosition(x, y int) (relativeX, relativeY float64) {
	return 2*float64(x)/pageWidth - 1, 2*float64(y)/pageHeight - 1
}

func TestUnevenlyLitPageGivesTheSketchOfTheCleanFile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, fill := range []float64{1, 0.85} {
		encodeLitPage := func(getLight func(x, y float64) float64, noise float64) []byte {
			return encodePNG(t, drawGray(pageWidth, pageHeight, func(x, y int) uint8 {
				reflectance := 1.0
				if isOnCircle(x, y, 14) {
					reflectance = 0.1
				} else if math.Hypot(float64(x-pageWidth/2), float64(y-pageHeight/2)) < 200 {
					reflectance = fill
				}
				return roundToByte(reflectance*getLight(getPagePosition(x, y)) + noise*random.NormFloat64())
			}))
		}
		expected := requireSketch(t, encodeLitPage(func(float64, float64) float64 { return white }, 0), 32)
		for name, getLight := range map[string]func(x, y float64) float64{
			"gradient":        func(x, y float64) float64 { return 190 + 20*x + 25*y },
			"slight gradient": func(_, y float64) float64 { return 230 + 10*y },
			"vignette":        func(x, y float64) float64 { return 235 * math.Pow(1+0.12*(x*x+y*y), -2) },
			"lamp":            func(x, y float64) float64 { return 140 + 100*math.Exp(-((x-0.6)*(x-0.6)+(y+0.7)*(y+0.7))/2) },
		} {
			for index, ink := range requireSketch(t, encodeLitPage(getLight, 2), 32) {
				require.InDelta(t, expected[index], ink, 4+0.04*float64(expected[index]), "%s, fill %v, pixel %d", name, fill, index)
			}
		}
	}
}

// drawPageBorder returns paper with a rectangle at each of margins pixels from its edges, rotated by angle radians.
func drawPageBorder(angle float64, ink uint8, margins ...float64) func(x, y int) uint8 {
	return func(column, row int) uint8 {
		x, y := float64(column-pageWidth/2), float64(row-pageHeight/2)
		depth := min(pageWidth/2-math.Abs(x+angle*y), pageHeight/2-math.Abs(y-angle*x))
		if slices.ContainsFunc(margins, func(margin float64) bool { return math.Abs(depth-margin) < 1.5 }) {
			return ink
		}
		return 255
	}
}

func TestPrintedBorderIsNotInk(t *testing.T) {
	for _, size := range []int{16, 256} {
		expected := requireSketch(t, encodePage(t, 3, 0, getWhite), size)
		for name, getPaper := range map[string]func(x, y int) uint8{
			"near the edge": drawPageBorder(0, 0, 5), "gray": drawPageBorder(0, 190, 60),
			"tilted": drawPageBorder(0.02, 0, 40), "double": drawPageBorder(0, 0, 20, 50),
		} {
			require.True(t, slices.Equal(expected, requireSketch(t, encodePage(t, 3, 0, getPaper), size)), "%s at size %d", name, size)
		}
	}
}

func TestRectangleWithoutADrawingInsideIsKept(t *testing.T) {
	sketch := requireSketch(t, encodePNG(t, drawGray(pageWidth, pageHeight, drawPageBorder(0, 0, 60))), 128)
	require.Greater(t, slices.Max(sketch), uint8(100))
}
