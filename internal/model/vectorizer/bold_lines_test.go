package vectorizer

import (
	"bytes"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// readSketchFixture returns the ink of a square PNG in testdata, which a trained generator drew with `--size model`.
func readSketchFixture(t *testing.T, name string) (pixels []uint8, size int) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	decoded, err := png.Decode(bytes.NewReader(data))
	require.NoError(t, err)
	gray, isGray := decoded.(*image.Gray)
	require.True(t, isGray)
	for _, value := range gray.Pix {
		pixels = append(pixels, ^value)
	}
	return pixels, gray.Rect.Dx()
}

// measureWideGrayShare returns the core area of the gray regions, relative to the inked area.
func measureWideGrayShare(pixels []uint8, size int) float32 {
	ink := plane.DecodeBytes(pixels, size)[0]
	isGray := ink.MapValues(func(value float32) float32 { return plane.ConvertBool(value > 0.2 && value < 0.75) })
	return erodePlane(isGray, 1).ComputeMean() / ink.SelectAbove(0.2).ComputeMean()
}

func TestBoldDenseLinesDoNotBecomeGrayRegions(t *testing.T) {
	t.Parallel()
	const maxAddedShare = 0.05
	for _, name := range []string{"dry_brush_256.png", "marker_128.png"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pixels, size := readSketchFixture(t, name)
			for _, drawing := range []curve.Drawing{Vectorize(pixels, size, 0), VectorizeForRaster(pixels, size, 0)} {
				rendered := drawing.Rasterize(image.Pt(size, size)).Pix
				require.Less(t, measureWideGrayShare(rendered, size)-measureWideGrayShare(pixels, size), float32(maxAddedShare))
			}
		})
	}
}
