package vectorizer

import (
	"image"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// countWrongPixels returns the number of pixels in the skirt's middle that are far outside the range of the sketch's nearby inks.
func countWrongPixels(pixels, rendered []uint8) (count int) {
	const radius, maxError = 2, 0.12
	ink, drawn := plane.DecodeBytes(pixels, testSize)[0], plane.DecodeBytes(rendered, testSize)[0]
	lightest, darkest := erodePlane(ink, radius), dilatePlane(ink, radius)
	for y := 60; y < 180; y++ {
		for index := y*testSize + 96; index < y*testSize+164; index++ {
			count += int(plane.ConvertBool(max(drawn.Values[index]-darkest.Values[index], lightest.Values[index]-drawn.Values[index]) > maxError))
		}
	}
	return count
}

func TestHatchKeepsItsInkAcrossOtherMarks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hatchInk, evenInk uint8
		isDark            func(y int) bool
		inks              [2]uint8
		expectedLayer     string
	}{
		"edge of a fill": {100, 115, func(y int) bool { return y > 120 }, [2]uint8{0, 115}, LineLayer},
		"gray bands":     {60, 60, func(y int) bool { return y%16 < 6 }, [2]uint8{60, 140}, OutlineLayer},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, period := range []int{8, 9, 11} {
				pixels := buildTonedSkirt(test.evenInk, func(x, y int) uint8 {
					return test.inks[int(plane.ConvertBool(test.isDark(y)))] + test.hatchInk*uint8(plane.ConvertBool((x+y)%period < 3))
				})
				drawing := Vectorize(pixels, testSize, 0)
				require.Less(t, countWrongPixels(pixels, drawing.Rasterize(image.Pt(testSize, testSize)).Pix), 30, "period %d", period)
				require.Contains(t, listLayerNames(drawing), test.expectedLayer, "period %d", period)
			}
		})
	}
}

func TestDarkGrayKeepsItsBlackOutline(t *testing.T) {
	t.Parallel()
	for ink := uint8(170); ink <= 220; ink += 10 {
		drawing := Vectorize(buildTonedSkirt(ink, func(int, int) uint8 { return ink }), testSize, 0)
		requireEvenTone(t, drawing, ink, 3)
		outline := drawing[len(drawing)-1]
		require.Equal(t, OutlineLayer, outline.Name, "ink %d", ink)
		require.Greater(t, outline.Shapes[0].Ink, ink+20, "ink %d", ink)
	}
}

func TestSeamsOnAMottledGradientStayStrokes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(5, 6))
	specks := plane.Generate(testSize, testSize, func(int, int) float32 { return plane.ConvertBool(random.IntN(40) == 0) }).Blur(0.6)
	drawing := Vectorize(buildTonedSkirt(100, func(x, y int) uint8 {
		return quantizeInk(0.05 + float64(y)/300 + float64(0.5*specks.Values[y*testSize+x]+0.35*plane.ConvertBool(x%20 < 2)))
	}), testSize, 0)
	require.Contains(t, listLayerNames(drawing), LineLayer)
}
