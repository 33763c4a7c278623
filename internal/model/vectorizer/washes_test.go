package vectorizer

import (
	"image"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// evenArea lies in the lower part of buildSkirt, which buildTonedSkirt leaves even.
var evenArea = image.Rect(70, 196, 190, 212)

// buildTonedSkirt returns an outlined skirt with the given ink and a generator's noise. computeUpperInk replaces that ink above
// row 185.
func buildTonedSkirt(ink uint8, computeUpperInk func(x, y int) uint8) []uint8 {
	random := rand.New(rand.NewPCG(3, 4))
	pixels, outline := rasterizeShapes(buildSkirt(0, 255)), rasterizeShapes(buildSkirt(2, 255))
	for index, coverage := range pixels {
		tone := int(ink)
		if y := index / testSize; y < 185 {
			tone = int(computeUpperInk(index%testSize, y))
		}
		pixels[index] = max(outline[index], uint8(int(coverage)*max(tone+random.IntN(3)-1, 0)/255))
	}
	return pixels
}

func requireEvenTone(t *testing.T, drawing curve.Drawing, expectedInk uint8, tolerance float64) {
	t.Helper()
	rendered := drawing.Rasterize(image.Pt(testSize, testSize)).Pix
	for y := evenArea.Min.Y; y < evenArea.Max.Y; y++ {
		row := rendered[y*testSize:][evenArea.Min.X:evenArea.Max.X]
		require.Positive(t, slices.Min(row), "ink %d has paper in row %d", expectedInk, y)
		require.InDelta(t, expectedInk, slices.Min(row), tolerance, "ink %d, row %d", expectedInk, y)
		require.InDelta(t, expectedInk, slices.Max(row), tolerance, "ink %d, row %d", expectedInk, y)
	}
}

func listLayerNames(drawing curve.Drawing) (names []string) {
	for _, layer := range drawing {
		names = append(names, layer.Name)
	}
	return names
}

func TestEvenToneOfAnyInkIsOneWash(t *testing.T) {
	t.Parallel()
	for _, ink := range []uint8{6, 9, 13, 16, 19, 22, 30, 60, 120, 160} {
		drawing := Vectorize(buildTonedSkirt(ink, func(int, int) uint8 { return ink }), testSize, 0)
		requireEvenTone(t, drawing, ink, 1)
		require.Equal(t, []string{WashLayer, OutlineLayer}, listLayerNames(drawing), "ink %d", ink)
		require.Len(t, drawing[0].Shapes, 1, "ink %d", ink)
	}
}

func TestLightToneStaysBesideOtherInk(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	grain := plane.Generate(testSize, testSize, func(int, int) float32 { return random.Float32() - 0.5 }).Blur(0.9)
	for name, computeUpperInk := range map[string]func(x, y int) uint8{
		"darker wash": func(int, int) uint8 { return 38 },
		"gradient":    func(_, y int) uint8 { return uint8(200 - y) },
		"hatch":       func(x, y int) uint8 { return uint8(150 * plane.ConvertBool((x+y)%5 == 0)) },
		"pencil":      func(x, y int) uint8 { return quantizeInk(float64(0.22 + grain.Values[y*testSize+x])) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, ink := range []uint8{8, 12, 18} {
				requireEvenTone(t, Vectorize(buildTonedSkirt(ink, computeUpperInk), testSize, 0), ink, 8)
			}
		})
	}
}

func TestFaintHatchOnAWashIsStrokesAndNotGrain(t *testing.T) {
	t.Parallel()
	const period, hatchInk = 7, 70
	for _, ink := range []uint8{12, 22, 35} {
		drawing := Vectorize(buildTonedSkirt(ink, func(x, y int) uint8 {
			return ink + uint8(hatchInk*plane.ConvertBool((x+y)%period < 2))
		}), testSize, 0)
		require.Equal(t, []string{WashLayer, LineLayer, OutlineLayer}, listLayerNames(drawing), "ink %d", ink)
		require.Greater(t, len(drawing[1].Shapes), 200/period, "ink %d", ink)
		requireEvenTone(t, drawing, ink, 2)
	}
}

func TestWashContinuesAcrossTheHalosOfLines(t *testing.T) {
	t.Parallel()
	const washInk = 30
	drawing := Vectorize(buildTonedSkirt(washInk, func(x, y int) uint8 {
		if x >= 126 && x < 135 && y > 60 && y < 160 {
			return uint8(255 * plane.ConvertBool(x%3 == 1))
		}
		return washInk
	}), testSize, 0)
	require.Equal(t, WashLayer, drawing[0].Name)
	require.Len(t, drawing[0].Shapes[0].Paths, 1)
}

func TestSecondToneStaysWhateverItsAreaAndInk(t *testing.T) {
	t.Parallel()
	for name, area := range map[string]image.Rectangle{
		"side": image.Rect(0, 40, 110, 180), "belt": image.Rect(0, 100, testSize, 114), "pocket": image.Rect(130, 110, 158, 138),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, inks := range [][2]uint8{{61, 87}, {69, 84}, {87, 61}, {25, 45}, {130, 160}, {172, 198}, {195, 225}} {
				pixels := buildTonedSkirt(inks[0], func(x, y int) uint8 { return inks[int(plane.ConvertBool(image.Pt(x, y).In(area)))] })
				drawing := Vectorize(pixels, testSize, 0)
				requireEvenTone(t, drawing, inks[0], 5)
				rendered, core := drawing.Rasterize(image.Pt(testSize, testSize)), area.Intersect(image.Rect(96, 0, 164, testSize)).Inset(4)
				for y := core.Min.Y; y < core.Max.Y; y++ {
					for x := core.Min.X; x < core.Max.X; x++ {
						require.InDelta(t, inks[1], rendered.AlphaAt(x, y).A, 5, "inks %v at (%d, %d)", inks, x, y)
					}
				}
				require.Greater(t, len(drawing), 1, "inks %v give no strokes", inks)
			}
		})
	}
}
