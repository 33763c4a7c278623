package drawing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"image"
	"image/draw"
	"image/png"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/lru"
)

const testImageSize = 32

// copyingDrawer draws ink wherever the photo is dark.
type copyingDrawer struct{ size int }

func (d copyingDrawer) GetImageSize() int  { return d.size }
func (copyingDrawer) GetChannelCount() int { return 1 }

func (copyingDrawer) Draw(photos []uint8, _ map[string]float64, _ uint64) ([]uint8, error) {
	ink := make([]uint8, len(photos))
	for i, value := range photos {
		ink[i] = ^value
	}
	return ink, nil
}

// encodeRectanglePhoto returns a white PNG with a black rectangle.
func encodeRectanglePhoto(t testing.TB, bounds, rectangle image.Rectangle) []byte {
	photo := image.NewGray(bounds)
	draw.Draw(photo, bounds, image.White, image.Point{}, draw.Src)
	draw.Draw(photo, rectangle, image.Black, image.Point{}, draw.Src)
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, photo))
	return encoded.Bytes()
}

func drawCopy(t testing.TB, size int, photo []byte, format *apiv1.SketchFormat) *apiv1.Sketch {
	info := &apiv1.GeneratorInfo{Styles: []*apiv1.GeneratorStyle{{Studio: "a", Style: "été", Weight: 1}}}
	request := &apiv1.DrawRequest{Photos: [][]byte{photo}, Format: format}
	sketches, err := NewGenerator(copyingDrawer{size}, nil, info).DrawSketches(t.Context(), request, PhotoSource{})
	require.NoError(t, err)
	require.Empty(t, sketches[0].GetError())
	return sketches[0]
}

func TestCachedPhotoIsDrawnOnlyForItsOwner(t *testing.T) {
	photo := encodeRectanglePhoto(t, image.Rect(0, 0, 32, 32), image.Rect(4, 4, 20, 20))
	generator := NewGenerator(copyingDrawer{16}, nil, &apiv1.GeneratorInfo{Styles: []*apiv1.GeneratorStyle{{Studio: "a", Weight: 1}}})
	cache := lru.NewCache[PhotoKey, *Photo](1 << 20)
	drawPhoto := func(accessErr error) *apiv1.Sketch {
		sketches, err := generator.DrawSketches(t.Context(), &apiv1.DrawRequest{PhotoIds: []string{"coat"}}, PhotoSource{
			Cache: cache, CheckFile: func(string) error { return accessErr },
			VisitFile: func(_ context.Context, _ string, visit func([]byte) error) error {
				return cmp.Or(accessErr, visit(photo))
			},
		})
		require.NoError(t, err)
		return sketches[0]
	}
	require.NotEmpty(t, drawPhoto(nil).GetPng())
	require.Equal(t, "no such file", drawPhoto(errors.New("no such file")).GetError())
}

func decodeSketch(t *testing.T, sketch *apiv1.Sketch) image.Image {
	require.True(t, IsSketch(sketch.GetPng()))
	decoded, err := png.Decode(bytes.NewReader(sketch.GetPng()))
	require.NoError(t, err)
	return decoded
}

func TestSketchIsAlignedWithItsPhotoAndHasSharpEdges(t *testing.T) {
	const tolerancePixels = 8 // Half of a model pixel.
	rectangle := image.Rect(50, 70, 200, 260)
	for _, bounds := range []image.Rectangle{image.Rect(0, 0, 333, 512), image.Rect(0, 0, 512, 301)} {
		photo := encodeRectanglePhoto(t, bounds, rectangle)
		opaque := decodeSketch(t, drawCopy(t, testImageSize, photo, nil)).(*image.Gray)
		transparent := decodeSketch(t, drawCopy(t, testImageSize, photo, &apiv1.SketchFormat{IsTransparent: true})).(*image.NRGBA)
		require.Equal(t, bounds, opaque.Rect)
		for index, luminance := range opaque.Pix {
			pixel := image.Pt(index%opaque.Stride, index/opaque.Stride)
			if transparent.Pix[4*index+3] != ^luminance || (pixel.In(rectangle.Inset(tolerancePixels)) && luminance > 16) ||
				(!pixel.In(rectangle.Inset(-tolerancePixels)) && luminance < 239) {
				t.Fatalf("pixel %v of %v has luminance %d and alpha %d", pixel, bounds, luminance, transparent.Pix[4*index+3])
			}
		}
	}
}

func TestSketchSizeFollowsThePhotoAndTheFormat(t *testing.T) {
	for _, test := range []struct {
		photo, expected image.Point
		format          *apiv1.SketchFormat
	}{
		{image.Pt(32, 32), image.Pt(32, 32), nil},
		{image.Pt(8, 16), image.Pt(16, 32), nil},
		{image.Pt(2000, 1), image.Pt(1024, 1), nil},
		{image.Pt(300, 400), image.Pt(96, 128), &apiv1.SketchFormat{Size: 128}},
		{image.Pt(300, 400), image.Pt(32, 32), &apiv1.SketchFormat{IsModelFrame: true}},
	} {
		photo := encodeRectanglePhoto(t, image.Rectangle{Max: test.photo}, image.Rect(2, 0, 6, 6))
		require.Equal(t, test.expected, decodeSketch(t, drawCopy(t, testImageSize, photo, test.format)).Bounds().Max)
	}
}

func TestInvalidRequestIsRefusedBeforeDecoding(t *testing.T) {
	for expected, request := range map[string]*apiv1.DrawRequest{
		"expected at most 1024":   {Photos: make([][]byte, MaxPhotoCount), PhotoIds: []string{"id"}},
		"expected at most 4096":   {Format: &apiv1.SketchFormat{Size: 1 << 31}},
		"at most one of them":     {Format: &apiv1.SketchFormat{IsSvg: true, IsPdf: true}},
		"expected 0 to 100":       {Format: &apiv1.SketchFormat{Detail: new(uint32(101))}},
		"expected a2, a3":         {Format: &apiv1.SketchFormat{Page: "b4"}},
		"50 to 2000 mm":           {Format: &apiv1.SketchFormat{Page: "8.5x11"}},
		"at most 64 at size 4096": {Photos: make([][]byte, 65), Format: &apiv1.SketchFormat{Size: MaxSketchSize}},
	} {
		require.ErrorContains(t, checkRequestSize(request), expected)
	}
}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }
