package vectorizer

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/curve"
)

// buildMergedOutline returns a marker's outline with short lines that merge with its left side.
func buildMergedOutline() []uint8 {
	shapes := []curve.Shape{buildShape(8, 255, 60, 30, 200, 30, 200, 220, 60, 220, 60, 30), buildShape(3, 255, 130, 60, 130, 190)}
	for top := 50.0; top < 190; top += 50 {
		shapes = append(shapes, buildShape(5, 230, 66, top, 66, top+30))
	}
	return rasterizeShapes(shapes...)
}

func TestInkThatMergesWithTheOutlineIsNotLeftAsPaper(t *testing.T) {
	t.Parallel()
	pixels := buildMergedOutline()
	drawing := Vectorize(pixels, testSize, 0)
	rendered := drawing.Rasterize(image.Pt(testSize, testSize))
	for top := 50; top < 190; top += 50 {
		for y := top + 3; y < top+27; y++ {
			for x := 62; x < 67; x++ {
				require.Greater(t, rendered.AlphaAt(x, y).A, uint8(200), "pixel (%d, %d)", x, y)
			}
		}
	}
	require.Equal(t, OutlineLayer, drawing[len(drawing)-1].Name)
}

func TestGapFillsAreRemovedWithTheShortLines(t *testing.T) {
	t.Parallel()
	require.Contains(t, listLayerNames(Vectorize(buildMergedOutline(), testSize, 0)), WashLayer)
	require.NotContains(t, listLayerNames(Vectorize(buildMergedOutline(), testSize, 60)), WashLayer)
}
