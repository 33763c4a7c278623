package cleanup

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// convertScan returns the sketch of a page whose luminance is given for positions from 0 to 1.
func convertScan(t *testing.T, getLuminance func(x, y float64) float64) []uint8 {
	const width, height, size = 200, 280, 32
	page := datasettest.DrawGray(width, height, func(x, y int) uint8 { return decoding.RoundToByte(getLuminance(float64(x)/width, float64(y)/height)) })
	reduced, err := decoding.ReduceImage(decoding.StandardImage{Image: page}, decoding.UprightOrientation, decoding.Reduction{Size: size, IsSketch: true})
	require.NoError(t, err)
	sketch, err := ConvertToSketch(reduced, size)
	require.NoError(t, err)
	return sketch
}

func getCircleReflectance(x, y float64) float64 {
	if math.Abs(math.Hypot(x-0.3, y-0.3)-0.15) < 0.02 {
		return 0
	}
	return 1
}

func TestPaperBesideAnyStripOfLidHasNoInk(t *testing.T) {
	t.Parallel()
	expected := convertScan(t, func(x, y float64) float64 { return decoding.White * getCircleReflectance(x, y) })
	for name, getEdgeDistance := range map[string]func(x, y float64) float64{
		"bottom": func(_, y float64) float64 { return 1 - y },
		"right":  func(x, _ float64) float64 { return 1 - x },
		"corner": func(x, y float64) float64 { return 1.4 * min(1-x, 1-y) },
		"frame":  func(x, y float64) float64 { return 6 * min(x, y, 1-x, 1-y) },
		"skewed": func(x, y float64) float64 { return 1 - y - 0.02*x },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			for _, tones := range []struct{ paper, lid, gradient float64 }{
				{245, 255, 0}, {238, 255, 0}, {228, 255, 0}, {200, 240, 0}, {228, 20, 0}, {250, 225, 0}, {215, 255, 20}, {215, 60, 20},
			} {
				for _, stripWidth := range []float64{0.01, 0.04, 0.1, 0.16, 0.25, 0.45} {
					actual := convertScan(t, func(x, y float64) float64 {
						if getEdgeDistance(x, y) < stripWidth {
							return tones.lid + random.NormFloat64()
						}
						return (tones.paper+tones.gradient*(x+y)/2)*getCircleReflectance(x, y) + 2*random.NormFloat64()
					})
					require.InDeltaSlice(t, expected, actual, 4, "%+v, strip width %v", tones, stripWidth)
				}
			}
		})
	}
}

func TestTonedGarmentWithStraightEdgesIsNoSheet(t *testing.T) {
	t.Parallel()
	for name, isGarment := range map[string]func(x, y float64) bool{
		"shirt":    func(x, y float64) bool { return x < 0.3 || (x < 0.45 && y < 0.3) },
		"skirt":    func(x, y float64) bool { return x < 0.28+0.18*y },
		"flared":   func(x, y float64) bool { return x < 0.1+0.3*y },
		"trousers": func(x, y float64) bool { return x < 0.4 && x > 0.15*(y-0.3) },
	} {
		sketch := convertScan(t, func(x, y float64) float64 {
			if y > 0.1 && y < 0.9 && isGarment(math.Abs(x-0.5), y) {
				return 200
			}
			return decoding.White
		})
		require.Equal(t, []uint8{55, 55}, []uint8{sketch[4*32+16], sketch[27*32+20]}, "the top and the hem of %s", name)
	}
}
