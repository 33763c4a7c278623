package vectorizer

import (
	"bytes"
	"image"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const testSize = 256

// buildShape returns a stroke or a fill through the points (x, y, x, y, ...).
func buildShape(width float64, ink uint8, coordinates ...float64) curve.Shape {
	var path curve.Path
	for i := 2; i < len(coordinates); i += 2 {
		start, end := curve.Point{X: coordinates[i-2], Y: coordinates[i-1]}, curve.Point{X: coordinates[i], Y: coordinates[i+1]}
		path = append(path, curve.Cubic{start, start, end, end})
	}
	return curve.Shape{Paths: []curve.Path{path}, Width: width, Ink: ink}
}

func buildSkirt(width float64, ink uint8) curve.Shape {
	return buildShape(width, ink, 90, 30, 170, 30, 220, 220, 40, 220, 90, 30)
}

func rasterizeShapes(shapes ...curve.Shape) []uint8 {
	return curve.Drawing{{Shapes: shapes}}.Rasterize(image.Pt(testSize, testSize)).Pix
}

// vectorizeLayers also requires that the result shows the picture.
func vectorizeLayers(t *testing.T, pixels []uint8) map[string][]curve.Shape {
	drawing := Vectorize(pixels, testSize, 0)
	expected := plane.DecodeBytes(pixels, testSize)[0].Blur(1)
	difference := rasterizePlane(drawing, expected).Blur(1).CombineValues(expected, func(first, second float32) float32 {
		return max(first-second, second-first)
	})
	require.Less(t, difference.ComputeMean()/expected.ComputeMean(), float32(0.2))
	layers := map[string][]curve.Shape{}
	for _, layer := range drawing {
		layers[layer.Name] = layer.Shapes
	}
	return layers
}

func TestOutlineIsOneClosedStrokeAndCrossingLinesStayWhole(t *testing.T) {
	t.Parallel()
	for _, width := range []float64{1.2, 2.5, 7} {
		layers := vectorizeLayers(t, rasterizeShapes(buildSkirt(width, 255),
			buildShape(2, 128, 130, 30, 130, 220), buildShape(2, 128, 72, 100, 199, 140)))
		require.Len(t, layers, 2)
		require.Len(t, layers[OutlineLayer], 1)
		outline := layers[OutlineLayer][0]
		require.True(t, outline.Paths[0].IsClosed())
		require.LessOrEqual(t, len(outline.Paths[0]), 10)
		require.InEpsilon(t, width, outline.Width, 0.2)
		require.Len(t, layers[LineLayer], 2)
		for _, seam := range layers[LineLayer] {
			require.LessOrEqual(t, len(seam.Paths[0]), 3)
			require.InDelta(t, 2, seam.Width, 0.4)
			require.InDelta(t, 128, seam.Ink, 20)
		}
	}
}

func TestOutlineWithAGapOrCutOffByThePhotoIsStillTheOutline(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		shapes        []curve.Shape
		expectedCount int
	}{
		{[]curve.Shape{buildShape(2, 255, 126, 30, 90, 30, 40, 220, 220, 220, 170, 30, 132, 30)}, 1},
		{[]curve.Shape{buildShape(2, 255, 90, -5, 40, 260), buildShape(2, 255, 170, -5, 220, 260)}, 2},
	} {
		layers := vectorizeLayers(t, rasterizeShapes(append(test.shapes, buildShape(2, 255, 130, 60, 130, 150))...))
		require.Len(t, layers[OutlineLayer], test.expectedCount)
		require.Len(t, layers[LineLayer], 1)
	}
}

func TestRareGapInTheOutlineIsClosed(t *testing.T) {
	t.Parallel()
	pixels := rasterizeShapes(buildSkirt(0, 50), buildShape(2, 255, 124, 220, 40, 220, 90, 30, 170, 30, 220, 220, 137, 220))
	outline := vectorizeLayers(t, pixels)[OutlineLayer]
	require.Len(t, outline, 1)
	require.True(t, outline[0].Paths[0].IsClosed())
}

func TestTopstitchingStaysDashedUntilShortLinesAreRemoved(t *testing.T) {
	t.Parallel()
	const dashCount = 20
	shapes := []curve.Shape{buildSkirt(2, 255), buildShape(1.5, 255, 130, 60, 130, 150)}
	for i := range dashCount {
		shapes = append(shapes, buildShape(1, 255, 70+6*float64(i), 205.5, 73+6*float64(i), 205.5))
	}
	pixels := rasterizeShapes(shapes...)
	require.Len(t, vectorizeLayers(t, pixels)[LineLayer], dashCount+1)
	require.Len(t, Vectorize(pixels, testSize, 8)[0].Shapes, 1)
	require.Equal(t, OutlineLayer, Vectorize(pixels, testSize, 1000)[0].Name)
}

func TestCrossHatchWithDarkCrossingsKeepsBothDirections(t *testing.T) {
	t.Parallel()
	const period, left, side = 8, 96, 64
	hatch := plane.Generate(testSize, testSize, func(x, y int) float32 {
		isInside := x >= left && x < left+side && y >= left && y < left+side
		return plane.ConvertBool(isInside) * (0.5*plane.ConvertBool((x+y)%period == 0) + 0.42*plane.ConvertBool((x-y)%period == 0))
	})
	drawing := Vectorize(plane.EncodeBytes(hatch), testSize, 0)
	require.InDelta(t, 4*side/period, len(listLayerShapes(drawing)), 8)
}

func listLayerShapes(drawing curve.Drawing) (shapes []curve.Shape) {
	for _, layer := range drawing {
		shapes = append(shapes, layer.Shapes...)
	}
	return shapes
}

func TestWashAndDarkRegionBecomeFillsInsideAWholeOutline(t *testing.T) {
	t.Parallel()
	belt := buildShape(0, 220, 85, 50, 175, 50, 180, 70, 80, 70, 85, 50)
	layers := vectorizeLayers(t, rasterizeShapes(buildSkirt(0, 77), belt, buildShape(2, 200, 130, 100, 130, 200), buildSkirt(2, 255)))
	for _, name := range []string{WashLayer, LineLayer, FillLayer, OutlineLayer} {
		require.Len(t, layers[name], 1, name)
	}
	require.Empty(t, layers[ShadingLayer])
	require.InDelta(t, 77, layers[WashLayer][0].Ink, 2)
	require.InDelta(t, 220, layers[FillLayer][0].Ink, 2)
	wash := rasterizeShapes(layers[WashLayer]...)
	for index, inside := range rasterizeShapes(buildSkirt(0, 255), buildSkirt(2, 255)) {
		require.False(t, inside == 0 && wash[index] > 4, "the wash shows outside the outline at pixel %d", index)
	}
}

func TestWashUnderDenseLinesStays(t *testing.T) {
	t.Parallel()
	shapes := []curve.Shape{buildSkirt(0, 40), buildSkirt(2, 255)}
	for y := 32.5; y < 220; y += 4 {
		shapes = append(shapes, buildShape(1, 200, 90-(y-30)/3.8, y, 170+(y-30)/3.8, y))
	}
	layers := vectorizeLayers(t, rasterizeShapes(shapes...))
	require.Len(t, layers[WashLayer], 1)
	require.InDelta(t, 40, layers[WashLayer][0].Ink, 10)
}

func TestShadingKeepsItsTonesAndGivesNoLines(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	grain := plane.Generate(testSize, testSize, func(int, int) float32 { return random.Float32() - 0.5 }).Blur(0.9)
	for name, computeTone := range map[string]func(index int) float32{
		"gradient":      func(index int) float32 { return 0.6 * float32(index) / (testSize * testSize) },
		"dark gradient": func(index int) float32 { return 0.35 + 0.5*float32(index)/(testSize*testSize) },
		"pencil":        func(index int) float32 { return 0.22 + grain.Values[index] },
	} {
		pixels, outline := rasterizeShapes(buildSkirt(0, 255)), rasterizeShapes(buildSkirt(2, 255))
		for index, coverage := range pixels {
			pixels[index] = max(outline[index], uint8(float32(coverage)*plane.Clamp(computeTone(index), 0, 1)))
		}
		layers := vectorizeLayers(t, pixels)
		require.GreaterOrEqual(t, len(layers[ShadingLayer]), 4, name)
		require.NotEmpty(t, layers[OutlineLayer], name)
		require.Less(t, len(layers[LineLayer]), 5, name)
		require.Empty(t, layers[FillLayer], name)
	}
}

func TestPatternThatStrokesCannotShowBecomesTones(t *testing.T) {
	t.Parallel()
	const size = 32
	plaid := plane.Generate(size, size, func(x, y int) float32 { return 0.5 * float32(x/2%2+y/2%2) })
	drawing := Vectorize(plane.EncodeBytes(plaid), size, 0)
	require.Len(t, drawing, 1)
	require.Equal(t, ShadingLayer, drawing[0].Name)
	require.InDeltaSlice(t, plaid.Values, rasterizePlane(drawing, plaid).Values, 0.35)
}

func requireFinite(t require.TestingT, drawing curve.Drawing, size int) (segmentCount int) {
	for _, layer := range drawing {
		for _, shape := range layer.Shapes {
			require.True(t, shape.Width >= 0 && shape.Width < 2*maxPenWidth)
			for _, path := range shape.Paths {
				segmentCount += len(path)
				for _, point := range path.Flatten(1) {
					if !(math.Abs(point.X-float64(size)/2) < float64(size+margin) && math.Abs(point.Y-float64(size)/2) < float64(size+margin)) {
						require.Fail(t, "a point is far outside the sketch", "%v", point)
					}
				}
			}
		}
	}
	return segmentCount
}

func TestBlankBlackAndNoisySketchesGiveBoundedDrawings(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 16, 32, 128} {
		require.Empty(t, Vectorize(make([]uint8, size*size), size, 0))
		noise := make([]uint8, size*size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		require.LessOrEqual(t, requireFinite(t, Vectorize(noise, size, 0), size), 30+5*size*size)
	}
	for _, size := range []int{16, 128} {
		black := Vectorize(bytes.Repeat([]uint8{255}, size*size), size, 0)
		require.Less(t, requireFinite(t, black, size), 200)
		require.Greater(t, rasterizePlane(black, plane.New(size, size)).ComputeMean(), float32(0.97))
	}
}

func TestAnyStrokesGiveAFiniteDrawing(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.SampledFrom([]int{8, 16, 64}).Draw(t, "size")
		shapes := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) curve.Shape {
			coordinates := rapid.SliceOfN(rapid.Float64Range(0, float64(size)), 8, 8).Draw(t, "coordinates")
			return buildShape(float64(rapid.IntRange(0, 30).Draw(t, "width"))/2, ^rapid.Uint8().Draw(t, "gray"),
				append(coordinates, coordinates[:2]...)...)
		}), 1, 6).Draw(t, "shapes")
		requireFinite(t, Vectorize(curve.Drawing{{Shapes: shapes}}.Rasterize(image.Pt(size, size)).Pix, size, 0), size)
	})
}

func TestContoursEncloseExactlyThePixelsAboveTheLevel(t *testing.T) {
	t.Parallel()
	const size, level = 8, 0.5
	rapid.Check(t, func(t *rapid.T) {
		source := plane.New(size, size)
		for y := 1; y < size-1; y++ {
			copy(source.GetRow(y)[1:], rapid.SliceOfN(rapid.SampledFrom([]float32{0, 0.4, 0.6, 1}), size-2, size-2).Draw(t, "row"))
		}
		contours := traceContours(source, level)
		for index, value := range source.Values {
			x, y, winding := float64(index%size)+0.5, float64(index/size)+0.5+1e-9, float32(0)
			for _, contour := range contours {
				for i, end := range contour[1:] {
					if start := contour[i]; start.X+(y-start.Y)/(end.Y-start.Y)*(end.X-start.X) > x {
						winding += plane.ConvertBool(end.Y > y) - plane.ConvertBool(start.Y > y)
					}
				}
			}
			require.Equal(t, plane.ConvertBool(value > level), winding, "pixel %d", index)
		}
	})
}

func BenchmarkVectorize(b *testing.B) {
	shapes := []curve.Shape{buildSkirt(2, 255)}
	for y := 40.0; y < 200; y += 5 {
		shapes = append(shapes, buildShape(1, 200, 90, y, 170, y+15), buildShape(1, 150, 170, y, 90, y+15))
	}
	pixels := rasterizeShapes(shapes...)
	for b.Loop() {
		Vectorize(pixels, testSize, 0)
	}
}
