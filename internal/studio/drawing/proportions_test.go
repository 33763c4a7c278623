package drawing

import (
	"image"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/proportion"
	"github.com/sketchmix/sketchmix/internal/model/vectorizer"
)

func TestProportionsChangeTheShapeButNotThePenOrTheFrame(t *testing.T) {
	t.Parallel()
	output := selectFrame(&decoding.Photo{Width: 1, Height: 1}, formatModelSize, nil)
	for widthFactor, expected := range map[float64]image.Point{0.75: {60, 110}, 1.49: {116, 108}} {
		var sketch apiv1.Sketch
		content := sketchContent{ink: buildGarmentInk(), proportions: proportion.Parameters{math.Log(widthFactor)}}
		require.NoError(t, encodeSketch(&sketch, content, output, nil))
		ink := plane.DecodeBytes(decodeGray(t, sketch.GetPng()).Pix, formatModelSize)[0].Invert().SelectAbove(0.6)
		bounds := ink.FindBounds()
		require.InDelta(t, expected.X, bounds.Dx(), 2)
		require.InDelta(t, expected.Y, bounds.Dy(), 2)
		require.Positive(t, bounds.Min.X)
		require.Equal(t, 2, slices.Index(ink.GetRow(110)[bounds.Min.X:], 0))
	}
}

type proportionedDrawer struct{ copyingDrawer }

func (proportionedDrawer) BlendProportions(map[string]float64) (proportion.Parameters, error) {
	return proportion.Parameters{-0.3}, nil
}

func TestOnlyUnalignedFormatsHaveProportions(t *testing.T) {
	t.Parallel()
	photo := encodeRectanglePhoto(t, image.Rect(0, 0, 32, 32), image.Rect(4, 4, 28, 28))
	info := &apiv1.GeneratorInfo{Styles: []*apiv1.GeneratorStyle{{Studio: "a", Weight: 1}}}
	generator := NewGenerator(proportionedDrawer{copyingDrawer{testImageSize}}, nil, info)
	for format, isAligned := range map[*apiv1.SketchFormat]bool{nil: false, {IsAligned: true}: true, {IsModelFrame: true}: true} {
		sketches, err := generator.DrawSketches(t.Context(), &apiv1.DrawRequest{Photos: [][]byte{photo}, Format: format}, PhotoSource{})
		require.NoError(t, err)
		require.Equal(t, isAligned, slices.Equal(drawCopy(t, testImageSize, photo, nil).GetPng(), sketches[0].GetPng()), format)
	}
}

// A pen that is wide enough to be traced as a fill leaves no outline layer.
func TestFaintSpeckBesideAGarmentWithoutAnOutlineKeepsItsSize(t *testing.T) {
	t.Parallel()
	output := selectFrame(&decoding.Photo{Width: 1, Height: 1}, formatModelSize, nil)
	ink := plane.Generate(formatModelSize, formatModelSize, func(x, y int) float32 {
		return plane.ConvertBool(image.Pt(x, y).In(image.Rect(40, 20, 90, 100))) + 0.25*plane.ConvertBool(image.Pt(x, y).In(image.Rect(3, 50, 5, 70)))
	})
	curves := vectorizer.Vectorize(plane.EncodeBytes(ink), formatModelSize, 0)
	curves = slices.DeleteFunc(curves, func(layer curve.Layer) bool { return layer.Name == vectorizer.OutlineLayer })
	require.Len(t, curves, 2)
	require.Equal(t, vectorizer.FillLayer, curves[1].Name)
	low, high := curves[1:].ComputeBounds()
	warpedLow, warpedHigh := output.applyProportions(curves, proportion.Parameters{math.Log(1.4)})[1:].ComputeBounds()
	require.InDelta(t, 1.4*(high.X-low.X), warpedHigh.X-warpedLow.X, 0.5)
	require.InDelta(t, high.Y-low.Y, warpedHigh.Y-warpedLow.Y, 0.5)
}

// The border of a dark skirt is traced as a fill, so the outline has only the bodice.
func TestProportionsApplyToTheWholeGarmentIfTheOutlineCoversAPart(t *testing.T) {
	t.Parallel()
	output := selectFrame(&decoding.Photo{Width: 1, Height: 1}, formatModelSize, nil)
	vectorizeArea := func(area, hole image.Rectangle) curve.Drawing {
		return vectorizer.Vectorize(plane.EncodeBytes(plane.Generate(formatModelSize, formatModelSize, func(x, y int) float32 {
			return plane.ConvertBool(image.Pt(x, y).In(area) && !image.Pt(x, y).In(hole))
		})), formatModelSize, 0)
	}
	bodice := image.Rect(52, 15, 76, 45)
	outline := vectorizeArea(bodice, bodice.Inset(2))
	require.Equal(t, vectorizer.OutlineLayer, outline[0].Name)
	fill := curve.Layer{Name: vectorizer.FillLayer, Shapes: vectorizeArea(image.Rect(15, 45, 113, 115), image.Rectangle{})[0].Shapes}
	low, high := output.applyProportions(append(outline, fill), proportion.Parameters{math.Log(1.45)}).ComputeBounds()
	require.GreaterOrEqual(t, low.X, 0.0)
	require.LessOrEqual(t, high.X, float64(formatModelSize))
}
