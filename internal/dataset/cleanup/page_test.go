package cleanup

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// getPagePosition returns a pixel's position in [-1, 1].
func getPagePosition(x, y int) (relativeX, relativeY float64) {
	return 2*float64(x)/pageWidth - 1, 2*float64(y)/pageHeight - 1
}

func TestUnevenlyLitPageGivesTheSketchOfTheCleanFile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, fill := range []float64{1, 0.85} {
		encodeLitPage := func(getLight func(x, y float64) float64, noise float64) []byte {
			return datasettest.EncodePNG(t, datasettest.DrawGray(pageWidth, pageHeight, func(x, y int) uint8 {
				reflectance := 1.0
				if isOnCircle(x, y, 14) {
					reflectance = 0.1
				} else if math.Hypot(float64(x-pageWidth/2), float64(y-pageHeight/2)) < 200 {
					reflectance = fill
				}
				return decoding.RoundToByte(reflectance*getLight(getPagePosition(x, y)) + noise*random.NormFloat64())
			}))
		}
		expected := requireSketch(t, encodeLitPage(func(float64, float64) float64 { return decoding.White }, 0), 32)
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

func TestRectangularOutlineThatFillsItsPageIsKept(t *testing.T) {
	const size = 128
	sketch := requireSketch(t, encodePage(t, 3, 0, func(x, y int) uint8 {
		if min(x, y, pageWidth-x, pageHeight-y)/3 == 13 {
			return 0
		}
		return 255
	}), size)
	require.Greater(t, slices.Max(sketch[:size*size/8]), uint8(100))
}
