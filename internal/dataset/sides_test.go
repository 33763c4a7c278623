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

func TestPaleOrGrayGarmentsAreThePhotosOfLineSketches(t *testing.T) {
	blue := color.RGBA{30, 50, 170, 255}
	for _, tones := range [][2]uint8{{215, 205}, {205, 210}, {225, 235}, {255, 235}, {230, 60}} {
		for _, pen := range []color.Color{color.Black, blue} {
			directory, garment := t.TempDir(), color.Gray{tones[1]}
			writeFile(t, directory, "A/1.png", encodePNG(t, drawProduct(color.White, pen, color.White)))
			writeFile(t, directory, "B/1.png", encodePNG(t, drawProduct(color.Gray{tones[0]}, garment, garment)))
			entries := loadContents(t, directory, 16, "").Entries
			require.Len(t, entries, 1, "tones %v, pen %v", tones, pen)
			require.Equal(t, "B/1.png", entries[0].Path, "tones %v, pen %v", tones, pen)
		}
	}
}

func TestHalvesAreThoseOfTheDisplayedImage(t *testing.T) {
	samples := readFormatSamples(t)
	readLeftHalf := func(name string) []float64 {
		reduced, err := decodeImage(t.Context(), openBytes(samples[name]), reduction{size: 4, part: leftHalf})
		require.NoError(t, err)
		return reduced.listValues(reduced.findBounds(), luminancePlane, white)
	}
	for _, name := range []string{"gray_lossy_orientation_2.jpg", "gray_lossy_orientation_3.jpg", "gray_lossy_orientation_4.jpg"} {
		require.InDeltaSlice(t, readLeftHalf("gray.png"), readLeftHalf(name), 4, name)
	}
}
