package vectorizer

import (
	"image"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/curve"
)

const ruleInk = 80

// buildDottedRules returns a square of gray horizontal lines with black dots on them, and the centers of the dots.
func buildDottedRules(side, spacing int) (pixels []uint8, centers []image.Point) {
	random := rand.New(rand.NewPCG(1, 2))
	end := float64(20 + side)
	shapes := []curve.Shape{buildShape(2, 255, 20, 20, end, 20, end, end, 20, end, 20, 20)}
	for y := 28; y < 14+side; y += spacing {
		shapes = append(shapes, buildShape(2, ruleInk, 24, float64(y)+0.5, end-4, float64(y)+0.5))
		for x := 28 + random.IntN(4); x < 14+side; x += spacing + random.IntN(2) {
			centerX, centerY := float64(x)+0.5, float64(y)+0.5
			shapes, centers = append(shapes, buildShape(2.2, 255, centerX, centerY, centerX, centerY)), append(centers, image.Pt(x, y))
		}
	}
	return rasterizeShapes(shapes...), centers
}

func TestStrokesOfManyGraysGetFewInks(t *testing.T) {
	t.Parallel()
	const maxInkCount = 12 // Lines and spots have 6 grays each.
	for name, hasDots := range map[string]bool{"lines on a light wash": false, "lines with dots": true} {
		random := rand.New(rand.NewPCG(1, 2))
		shapes := []curve.Shape{buildSkirt(0, 20), buildSkirt(2, 255)}
		for y := 60.5; y < 200; y += 6 {
			for x := 100.5; x < 150; x += 18 {
				shapes = append(shapes, buildShape(2, uint8(70+random.IntN(60)), x, y, x+14, y))
				if hasDots {
					shapes = append(shapes, buildShape(2.2, uint8(190+random.IntN(60)), x+7, y, x+7, y))
				}
			}
		}
		inks := map[uint8]bool{}
		for _, shape := range vectorizeLayers(t, rasterizeShapes(shapes...))[LineLayer] {
			inks[shape.Ink] = true
		}
		assert.NotEmpty(t, inks, name)
		assert.LessOrEqual(t, len(inks), maxInkCount, name)
	}
}

func TestBlackDotsOnGrayLinesKeepBothInks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ side, spacing int }{"few dots": {120, 8}, "more dots than the path limit": {216, 6}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pixels, centers := buildDottedRules(test.side, test.spacing)
			rendered, correctCount := Vectorize(pixels, testSize, 0).Rasterize(image.Pt(testSize, testSize)), 0
			for _, center := range centers {
				dot, line := rendered.AlphaAt(center.X, center.Y).A, int(rendered.AlphaAt(center.X+test.spacing/2, center.Y).A)
				if dot > 200 && max(line-ruleInk, ruleInk-line) < 30 {
					correctCount++
				}
			}
			require.Greater(t, correctCount, len(centers)*9/10)
		})
	}
}

func TestOneBlackStrokeAmongManyGrayOnesStaysBlack(t *testing.T) {
	t.Parallel()
	strokes := []*stroke{{Shape: curve.Shape{Ink: 255}}}
	for index := range 300 {
		strokes = append(strokes, &stroke{Shape: curve.Shape{Ink: uint8(60 + index%60)}})
	}
	require.EqualValues(t, 255, groupInks(strokes)[0].Ink)
}
