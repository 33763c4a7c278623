package correction

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/draw"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// requireMarks reads mask as a PNG file, as a larger one and, if it is opaque, as a JPEG file.
func requireMarks(t *testing.T, mask, photo, expected *image.NRGBA) {
	larger, compressed := image.NewNRGBA64(image.Rect(0, 0, 333, 333)), &bytes.Buffer{}
	draw.BiLinear.Scale(larger, larger.Rect, mask, mask.Rect, draw.Src, nil)
	files := map[string][]byte{"png": encodePNG(t, mask), "larger": encodePNG(t, larger)}
	if mask.Opaque() {
		require.NoError(t, jpeg.Encode(compressed, mask, &jpeg.Options{Quality: 85}))
		files["jpeg"] = compressed.Bytes()
	}
	convertToPlanes := func(encoded []byte) [3]plane.Plane {
		marks, err := decodeMarks(encoded)
		require.NoError(t, err)
		return measureMarks(marks, testPhotoEnd, mask.Rect, testSize)
	}
	for format, file := range files {
		encoded, err := ReadMaskFile(t.Context(), file, encodePNG(t, photo))
		require.NoError(t, err, format)
		actual := convertToPlanes(encoded)
		for mark, share := range convertToPlanes(encodePNG(t, expected)) {
			if uint8(mark) == unmarked {
				continue
			}
			touched, covered := share.SelectAbove(0.001), share.SelectAbove(0.999) // Erode and Dilate take masks.
			require.Zero(t, touched.Erode(1.5).MultiplyValues(actual[mark].SelectAbove(0.5).Invert()).ComputeMean(), "%s lacks mark %d", format, mark)
			require.Zero(t, actual[mark].MultiplyValues(covered.Dilate(3).Invert()).ComputeMean(), "%s has stray mark %d", format, mark)
		}
	}
}

func TestFullMasksAreReadAsEditorsSaveThem(t *testing.T) {
	t.Parallel()
	photo, expected := phototest.DrawWornShirt(testSize), paintShirt(fillCanvas(red), image.NewUniform(green), shirtMask)
	for name, mask := range map[string]*image.NRGBA{
		"white on black":   paintShirt(fillCanvas(color.Black), image.White, shirtMask),
		"feathered":        paintShirt(fillCanvas(color.Black), image.White, shirtMask.Blur(2)),
		"white on alpha":   paintShirt(fillCanvas(color.Transparent), image.White, shirtMask),
		"black on alpha":   paintShirt(fillCanvas(color.Transparent), image.Black, shirtMask),
		"blue on alpha":    paintShirt(fillCanvas(color.Transparent), image.NewUniform(color.NRGBA{B: 255, A: 255}), shirtMask),
		"cut-out":          paintShirt(fillCanvas(color.Transparent), photo, shirtMask.Blur(1)),
		"green on red":     expected,
		"off-white, sooty": paintShirt(fillCanvas(color.Gray{Y: 20}), image.NewUniform(color.Gray{Y: 240}), shirtMask),
	} {
		t.Run(name, func(t *testing.T) { requireMarks(t, mask, photo, expected) })
	}
	t.Run("cut-out of a red garment", func(t *testing.T) {
		redPhoto := paintShirt(phototest.DrawWornShirt(testSize), image.NewUniform(red), shirtMask)
		requireMarks(t, paintShirt(fillCanvas(color.Transparent), redPhoto, shirtMask), redPhoto, expected)
	})
	t.Run("photo that resembles its mask", func(t *testing.T) {
		pale := paintShirt(fillCanvas(color.Gray{Y: 15}), image.NewUniform(color.Gray{Y: 230}), shirtMask)
		requireMarks(t, paintShirt(fillCanvas(color.Black), image.White, shirtMask), pale, expected)
	})
}

func TestStrokesAreReadAsEditorsSaveThem(t *testing.T) {
	t.Parallel()
	photo, expected := phototest.DrawWornShirt(testSize), paintStrokes(fillCanvas(color.Transparent), green, red)
	for name, mask := range map[string]*image.NRGBA{
		"on alpha":          expected,
		"translucent":       paintStrokes(fillCanvas(color.Transparent), color.NRGBA{G: 255, A: 90}, color.NRGBA{R: 255, A: 200}),
		"on white":          paintStrokes(fillCanvas(color.White), green, red),
		"on black":          paintStrokes(fillCanvas(color.Black), green, red),
		"on gray":           paintStrokes(fillCanvas(gray), green, red),
		"on the photo":      paintStrokes(phototest.DrawWornShirt(testSize), green, red),
		"white, black":      paintStrokes(fillCanvas(color.Transparent), color.White, color.Black),
		"white, black, mid": paintStrokes(fillCanvas(gray), color.White, color.Black),
	} {
		t.Run(name, func(t *testing.T) { requireMarks(t, mask, photo, expected) })
	}
	t.Run("on the photo of a red garment", func(t *testing.T) {
		drawPhoto := func() *image.NRGBA {
			return paintShirt(phototest.DrawWornShirt(testSize), image.NewUniform(red), shirtMask)
		}
		requireMarks(t, paintStrokes(drawPhoto(), green, red), drawPhoto(), expected)
	})
	t.Run("only red", func(t *testing.T) {
		strokes := paintStrokes(fillCanvas(color.Transparent), color.Transparent, red)
		requireMarks(t, strokes, photo, strokes)
	})
	t.Run("on a white photo", func(t *testing.T) {
		drawPhoto := func() *image.NRGBA { return paintShirt(fillCanvas(color.White), image.NewUniform(red), shirtMask) }
		requireMarks(t, paintStrokes(drawPhoto(), green, red), drawPhoto(), expected)
	})
}

func TestAmbiguousMaskIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	blue, photo := color.NRGBA{B: 255, A: 255}, phototest.DrawWornShirt(testSize)
	for _, test := range []struct {
		mask  image.Image
		cause string
	}{
		{paintShirt(fillCanvas(color.White), image.Black, shirtMask), "invert the mask"},
		{paintShirt(fillCanvas(color.Transparent), image.White, shirtMask.Invert()), "invert the mask"},
		{paintStrokes(fillCanvas(color.Black), color.White, color.Black), "so thin"},
		{paintShirt(fillCanvas(color.Black), image.NewUniform(gray), shirtMask), "colors are ambiguous"},
		{paintStrokes(fillCanvas(color.Transparent), blue, red), "colors are ambiguous"},
		{paintStrokes(fillCanvas(color.White), blue, red), "colors are ambiguous"},
		{paintStrokes(phototest.DrawWornShirt(testSize), color.White, red), "copy of the photo"},
		{photo, "copy of the photo"},
		{paintShirt(fillCanvas(color.Black), image.NewUniform(color.NRGBA{R: 128, A: 255}), shirtMask), "solid red area"},
		{paintShirt(fillCanvas(color.White), image.NewUniform(red), shirtMask), "solid red area"},
		{paintShirt(fillCanvas(color.Transparent), image.NewUniform(red), shirtMask), "solid red area"},
		{paintShirt(paintShirt(fillCanvas(color.Transparent), image.NewUniform(red), shirtMask), image.NewUniform(green), shirtMask.Erode(25)), "solid red area"},
		{paintShirt(phototest.DrawWornShirt(testSize), image.NewUniform(red), shirtMask), "solid red area"},
		{paintShirt(fillCanvas(green), image.White, shirtMask), "border is green"},
		{paintShirt(fillCanvas(green), image.NewUniform(red), shirtMask), "border is green"},
		{fillCanvas(color.Black), "only one color"},
		{fillCanvas(color.Transparent), "fully transparent"},
		{image.NewGray(image.Rect(0, 0, 200, 150)), "200x150 pixels, expected the aspect ratio of the photo's 200x200"},
	} {
		_, err := ReadMaskFile(t.Context(), encodePNG(t, test.mask), encodePNG(t, photo))
		require.ErrorContains(t, err, test.cause)
	}
	_, err := ReadMaskFile(t.Context(), []byte("text"), encodePNG(t, photo))
	require.ErrorContains(t, err, "the mask cannot be read")
	require.ErrorContains(t, checkAspectRatio(image.Pt(400, 300), image.Pt(3024, 4032)), "rotate it")
	require.NoError(t, checkAspectRatio(image.Pt(400, 533), image.Pt(3024, 4032)))
}
