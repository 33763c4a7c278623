package teacher

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const pageSize = 128

// addRectangles adds a line at each of margins pixels from the edges of a portrait page, rotated by angle radians.
func addRectangles(sketch plane.Plane, angle float64, ink float32, margins ...float64) plane.Plane {
	return plane.Generate(pageSize, pageSize, func(column, row int) float32 {
		x, y := float64(column-pageSize/2), float64(row-pageSize/2)
		depth := min(0.4*pageSize-math.Abs(x+angle*y), pageSize/2-math.Abs(y-angle*x))
		isOnLine := slices.ContainsFunc(margins, func(margin float64) bool { return math.Abs(depth-margin) < 0.7 })
		return max(sketch.GetPixel(column, row), ink*plane.ConvertBool(isOnLine))
	})
}

func selectView(t *testing.T, photo []plane.Plane, sketch plane.Plane) []uint8 {
	pairs := &dataset.Pairs{Size: pageSize, IsColor: true, Photos: plane.EncodeBytes(photo...), Sketches: plane.EncodeBytes(sketch)}
	selected, err := SelectFirstViews(t.Context(), pairs, true)
	require.NoError(t, err)
	return selected.Sketches
}

func TestPrintedBorderIsNotLearned(t *testing.T) {
	shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.55, Height: 0.6}
	outline := shirt.DrawOutline(pageSize, 1)
	for name, page := range map[string]plane.Plane{
		"near the edge": addRectangles(outline, 0, 1, 1), "gray": addRectangles(outline, 0, 0.15, 9),
		"tilted": addRectangles(outline, 0.02, 1, 6), "double": addRectangles(outline, 0, 1, 3, 9),
	} {
		require.True(t, slices.Equal(plane.EncodeBytes(outline), selectView(t, shirt.DrawPhoto(pageSize), page)), name)
	}
}

func TestOutlineOfARectangularGarmentIsNoBorder(t *testing.T) {
	motif := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.4, Height: 0.4}
	sketch := addRectangles(motif.DrawOutline(pageSize, 1), 0, 1, 9)
	scarf := plane.Generate(pageSize, pageSize, func(x, y int) float32 {
		return 1 - 0.7*plane.ConvertBool(min(x, pageSize-x) > 22 && min(y, pageSize-y) > 9)
	})
	require.True(t, slices.Equal(plane.EncodeBytes(sketch), selectView(t, []plane.Plane{scarf, scarf, scarf}, sketch)))
}
