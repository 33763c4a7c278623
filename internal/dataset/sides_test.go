package dataset

import (
	"image"
	"image/color"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawProduct returns a 64×48 image with a filled rectangle on a fifth of it, whose outline has another color.
func drawProduct(backdrop, outline, fill color.Color) image.Image {
	picture, garment := image.NewRGBA(image.Rect(0, 0, 64, 48)), image.Rect(20, 12, 44, 36)
	for index := range 64 * 48 {
		point, pixel := image.Pt(index%64, index/64), backdrop
		if point.In(garment.Inset(1)) {
			pixel = fill
		} else if point.In(garment) {
			pixel = outline
		}
		picture.Set(point.X, point.Y, pixel)
	}
	return picture
}

func TestSketchesOnGrayOrTintedPaperAreNotTakenAsPhotos(t *testing.T) {
	for _, garment := range []color.Color{color.RGBA{90, 110, 150, 255}, color.Gray{100}} {
		for _, paper := range []color.Color{color.Gray{205}, color.Gray{140}, color.RGBA{220, 200, 150, 255}} {
			for _, paths := range [][2]string{{"trainA/1.png", "trainB/1.png"}, {"train/B/1.png", "train/A/1.png"}} {
				directory := t.TempDir()
				writeFile(t, directory, paths[0], encodePNG(t, drawProduct(color.White, garment, garment)))
				writeFile(t, directory, paths[1], encodePNG(t, drawProduct(paper, color.Black, paper)))
				contents := loadContents(t, directory, 16, "")
				require.Empty(t, slices.Concat(contents.Problems, contents.Warnings))
				require.Len(t, contents.Entries, 1)
				require.Equal(t, paths[0], contents.Entries[0].Path, "garment %v, paper %v", garment, paper)
			}
		}
	}
}

func TestAmbiguousSidesGiveAProblemAndNoPair(t *testing.T) {
	pastel := color.RGBA{250, 215, 215, 255}
	photo, filled := drawProduct(color.White, pastel, pastel), drawProduct(color.White, color.Black, color.Black)
	for _, test := range []struct {
		files        map[string]image.Image
		path, reason string
	}{
		{map[string]image.Image{"A/1.png": photo, "B/1.png": photo}, "A", "cannot tell the photos from the sketches"},
		{map[string]image.Image{"A/1.png": photo, "B/1.png": filled}, "A", "cannot tell the photos from the sketches"},
		{map[string]image.Image{"train/1.png": photo}, "train", "not side-by-side pairs"},
	} {
		directory := t.TempDir()
		for name, picture := range test.files {
			writeFile(t, directory, name, encodePNG(t, picture))
		}
		contents := loadContents(t, directory, 16, "")
		require.Empty(t, contents.Entries)
		requireProblems(t, contents.Problems, map[string]string{test.path: test.reason})
	}
}
