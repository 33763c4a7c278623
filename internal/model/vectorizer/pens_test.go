package vectorizer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestLinesOfVaryingInkGetOnePenAndFewWidths(t *testing.T) {
	t.Parallel()
	const lineCount = 24
	shapes := []curve.Shape{buildSkirt(2, 170)}
	for index := range lineCount {
		y := 40.5 + 7*float64(index)
		shapes = append(shapes, buildShape(2, uint8(255-7*index), 100, y, 160, y))
	}
	layers := vectorizeLayers(t, rasterizeShapes(shapes...))
	require.EqualValues(t, 255, layers[OutlineLayer][0].Ink, "the outline must not be lighter than the lines")
	lines, widths := layers[LineLayer], map[float64]bool{}
	require.Len(t, lines, lineCount)
	for _, line := range lines {
		require.EqualValues(t, 255, line.Ink)
		widths[line.Width] = true
	}
	require.LessOrEqual(t, len(widths), 4)
	require.GreaterOrEqual(t, len(widths), 2, "a faint line must be thinner")
}

func TestWideGrayStrokeKeepsItsGrayAndASmudgeIsRemoved(t *testing.T) {
	t.Parallel()
	shapes := []curve.Shape{
		buildSkirt(2, 255), buildShape(2, 255, 110, 50, 110, 200), buildShape(2, 255, 120, 50, 120, 200),
		buildShape(5, 90, 150, 100, 150, 180), buildShape(2, 80, 135, 60, 137, 64),
	}
	lines := vectorizeLayers(t, rasterizeShapes(shapes...))[LineLayer]
	require.Len(t, lines, 3)
	require.InDelta(t, 90, lines[0].Ink, 10)
	require.InDelta(t, 5, lines[0].Width, 0.5)
}

func TestBeadedLineIsOneStroke(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	shapes := []curve.Shape{buildSkirt(2, 255)}
	for x := 100.5; x < 160; x += 6 {
		shapes = append(shapes, buildShape(1.6, 255, x, 50, x+9, 200))
	}
	pixels := rasterizeShapes(shapes...)
	for index := range pixels {
		if x, y := index%testSize, index/testSize; x > 98 && x < 167 && y > 45 && y < 205 {
			pixels[index] = uint8(float32(pixels[index]) * (1 - 0.65*plane.ConvertBool(random.IntN(5) < 2)))
		}
	}
	require.Len(t, Vectorize(pixels, testSize, 0)[0].Shapes, len(shapes)-1)
}

func TestLineThatMergesWithAThickOutlineIsNoFill(t *testing.T) {
	t.Parallel()
	layers := vectorizeLayers(t, rasterizeShapes(buildSkirt(6, 255), buildShape(2, 255, 100, 216, 130, 216), buildShape(2, 255, 130, 60, 130, 150)))
	require.Empty(t, layers[FillLayer])
	require.Len(t, layers[OutlineLayer], 1)
}

func TestThinFlatHasBlackConnectedSeamsAndFaintStitches(t *testing.T) {
	t.Parallel()
	const dashCount = 20
	shapes := []curve.Shape{buildSkirt(0.75, 255), buildShape(0.6, 255, 110.5, 33, 110.5, 150), buildShape(0.6, 255, 150.5, 33, 150.5, 150)}
	for index := range dashCount {
		shapes = append(shapes, buildShape(1, 70, 90+4*float64(index), 205.5, 91+4*float64(index), 205.5))
	}
	drawing := Vectorize(rasterizeShapes(shapes...), testSize, 0)
	require.Len(t, drawing[0].Shapes, dashCount+2)
	for _, shape := range listLayerShapes(drawing) {
		require.EqualValues(t, 255, shape.Ink)
	}
	low, _ := drawing[:1].ComputeBounds()
	require.InDelta(t, 30, low.Y, 0.7, "the seams must end on the outline")
}

func TestFaintMarksThatHoldMuchOfTheInkKeepTheirGray(t *testing.T) {
	t.Parallel()
	shapes := []curve.Shape{buildSkirt(1.5, 255)}
	for x := 104.5; x < 122; x += 8 {
		shapes = append(shapes, buildShape(2, 255, x, 50, x, 200))
	}
	random, darkCount := rand.New(rand.NewPCG(1, 2)), len(shapes)
	for y := 50.0; y < 200; y += 9 {
		for x := 130.0; x < 165; x += 9 {
			left, top := x+3*random.Float64(), y+3*random.Float64()
			shapes = append(shapes, buildShape(3, 120, left, top, left+2, top+2))
		}
	}
	lines := vectorizeLayers(t, rasterizeShapes(shapes...))[LineLayer]
	require.Greater(t, len(lines), (len(shapes)-darkCount)*9/10)
	require.InDelta(t, 120, lines[len(lines)/2].Ink, 25)
}

func TestDenseLinesKeepTheirInk(t *testing.T) {
	t.Parallel()
	for _, pen := range []struct {
		width float64
		ink   uint8
	}{{1.2, 190}, {2, 225}} {
		shapes := []curve.Shape{buildShape(2, 255, 60, 60, 200, 60, 200, 200, 60, 200, 60, 60)}
		for offset := 0.0; offset < 120; offset += 8 {
			shapes = append(shapes, buildShape(pen.width, pen.ink, 66+offset, 66, 194, 194-offset), buildShape(pen.width, pen.ink, 66, 74+offset, 186-offset, 194))
		}
		pixels := rasterizeShapes(shapes...)
		lines := vectorizeLayers(t, pixels)[LineLayer]
		require.InDelta(t, pen.ink-10, lines[len(lines)/2].Ink, 20, "width %g", pen.width)
	}
}
