package correction

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const testSize = 200

var (
	green, red   = color.NRGBA{34, 177, 76, 255}, color.NRGBA{237, 28, 36, 255}
	gray         = color.Gray{Y: 128}
	shirtMask    = phototest.WornShirt.DrawMask(testSize)
	shirtStroke  = image.Rect(98, 60, 102, 110)
	headStroke   = image.Rect(92, 26, 108, 30)
	legsStroke   = image.Rect(104, 135, 108, 175)
	testPhotoEnd = image.Pt(testSize, testSize)
)

func encodePNG(t *testing.T, source image.Image) []byte {
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, source))
	return encoded.Bytes()
}

func fillCanvas(fill color.Color) *image.NRGBA {
	canvas := image.NewNRGBA(image.Rectangle{Max: testPhotoEnd})
	return paintAreas(canvas, fill, canvas.Rect)
}

func paintAreas(canvas *image.NRGBA, paint color.Color, areas ...image.Rectangle) *image.NRGBA {
	for _, area := range areas {
		draw.Draw(canvas, area, image.NewUniform(paint), image.Point{}, draw.Over)
	}
	return canvas
}

func paintStrokes(canvas *image.NRGBA, garment, backdrop color.Color) *image.NRGBA {
	return paintAreas(paintAreas(canvas, garment, shirtStroke), backdrop, headStroke, legsStroke)
}

// paintShirt copies source onto canvas under mask.
func paintShirt(canvas *image.NRGBA, source image.Image, mask plane.Plane) *image.NRGBA {
	alpha := &image.Alpha{Pix: plane.EncodeBytes(mask), Stride: testSize, Rect: canvas.Rect}
	draw.DrawMask(canvas, canvas.Rect, source, image.Point{}, alpha, image.Point{}, draw.Over)
	return canvas
}
