package pairfiles

import (
	"fmt"
	"image"
	"image/color"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

type pixelFunction func(x, y int) color.Color

func createFill(luminance uint8) pixelFunction {
	return func(int, int) color.Color { return color.Gray{luminance} }
}

// createPattern returns black lines of lineWidth pixels on a white fabric. A period of 0 omits the lines of that axis.
func createPattern(periodX, periodY, lineWidth int) pixelFunction {
	return func(x, y int) color.Color {
		if (periodX > 0 && x%periodX < lineWidth) || (periodY > 0 && y%periodY < lineWidth) {
			return color.Gray{25}
		}
		return color.Gray{238}
	}
}

// drawGarment returns a 96×128 image of a T-shaped garment. If pen is not nil, it draws an outline of 2 pixels.
func drawGarment(backdrop uint8, pen color.Color, fill pixelFunction) image.Image {
	picture := image.NewRGBA(image.Rect(0, 0, 96, 128))
	body, sleeves := image.Rect(26, 24, 70, 108), image.Rect(10, 24, 86, 48)
	for index := range 96 * 128 {
		point, pixel := image.Pt(index%96, index/96), color.Color(color.Gray{backdrop})
		if point.In(body) || point.In(sleeves) {
			pixel = fill(point.X, point.Y)
			if pen != nil && !point.In(body.Inset(2)) && !point.In(sleeves.Inset(2)) {
				pixel = pen
			}
		}
		picture.Set(point.X, point.Y, pixel)
	}
	return picture
}

func countPhotosByDirectory(entries []Entry) map[string]int {
	counts := map[string]int{}
	for _, entry := range entries {
		counts[path.Dir(entry.Path)]++
	}
	return counts
}

// writeCopies writes count copies of a pair, whose paths start with the prefixes.
func writeCopies(t *testing.T, directory, photoPrefix, sketchPrefix string, count int, photo, sketch image.Image) {
	for prefix, content := range map[string][]byte{photoPrefix: datasettest.EncodePNG(t, photo), sketchPrefix: datasettest.EncodePNG(t, sketch)} {
		for index := range count {
			writeFile(t, directory, fmt.Sprint(prefix, index, ".png"), content)
		}
	}
}

func TestOnlySwappedPairsAreSkipped(t *testing.T) {
	t.Parallel()
	sketches := map[string]image.Image{
		"ink":            drawGarment(255, color.Black, createFill(255)),
		"blue pen":       drawGarment(255, color.RGBA{20, 40, 170, 255}, createFill(255)),
		"pencil on gray": drawGarment(205, color.Gray{120}, createFill(205)),
		"faint pencil":   drawGarment(205, color.Gray{175}, createFill(205)),
		"wash":           drawGarment(255, color.Black, createFill(190)),
		"hatching":       drawGarment(255, color.Black, createPattern(8, 0, 1)),
		"marker":         drawGarment(255, color.Black, func(int, int) color.Color { return color.RGBA{240, 150, 150, 255} }),
	}
	for name, test := range map[string]struct {
		photo        image.Image
		isDetectable bool
	}{
		"color on white": {drawGarment(255, nil, func(int, int) color.Color { return color.RGBA{40, 70, 140, 255} }), true},
		"dark backdrop":  {drawGarment(15, nil, createFill(200)), true},
		"225 on 200":     {drawGarment(200, nil, createFill(225)), true},
		"235 on 255":     {drawGarment(255, nil, createFill(235)), true},
		"stripes":        {drawGarment(250, nil, createPattern(0, 10, 5)), false},
		"pinstripes":     {drawGarment(250, nil, createPattern(7, 0, 2)), false},
		"checks":         {drawGarment(250, nil, createPattern(8, 8, 1)), false},
		"piping":         {drawGarment(250, color.Gray{25}, createFill(250)), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			for name, sketch := range sketches {
				writeCopies(t, directory, "photos/"+name+"/correct", "sketches/"+name+"/correct", 1, test.photo, sketch)
				if test.isDetectable {
					writeCopies(t, directory, "sketches/"+name+"/swapped", "photos/"+name+"/swapped", 1, test.photo, sketch)
				}
			}
			index := importStyle(t, scanListing(t, directory).Styles[0], 128)
			require.Len(t, index.Entries, len(sketches), index.Problems)
			for _, entry := range index.Entries {
				require.Equal(t, "correct0.png", path.Base(entry.Path))
				if test.isDetectable {
					require.Contains(t, index.Problems, newProblem(path.Dir(entry.Path)+"/swapped0.png", errSwappedPair))
				}
			}
		})
	}
}

func TestMostlySwappedDirectoryIsSkippedUntilReleased(t *testing.T) {
	t.Parallel()
	photo, sketch := drawGarment(255, nil, createFill(90)), drawGarment(255, color.Black, createFill(255))
	for _, vendor := range [][sideCount]string{{"A/vendor/", "B/vendor/"}, {"A/", "B/vendor/"}, {"A/vendor/", "B/"}} {
		directory := t.TempDir()
		writeCopies(t, directory, "B/main", "A/main", 6, photo, sketch)
		writeCopies(t, directory, vendor[0]+"clear", vendor[1]+"clear", 3, photo, sketch)
		writeCopies(t, directory, vendor[0]+"checks", vendor[1]+"checks", 2, drawGarment(255, nil, createPattern(8, 8, 1)), sketch)
		index := importStyle(t, scanWithSides(t, directory, []string{"B"}).Styles[0], 64)
		require.Equal(t, map[string]int{"B": 6}, countPhotosByDirectory(index.Entries))
		require.Len(t, index.Problems, 5)
		require.Contains(t, index.Problems[0].Reason, "in 3 of the 5 pairs of this directory")
		require.Len(t, importStyle(t, scanWithSides(t, directory, []string{"B"}, index.Problems[0].Path).Styles[0], 64).Entries, 7)
		require.Len(t, importStyle(t, scanWithSides(t, directory, []string{"B"}, vendor[0]).Styles[0], 64).Entries, 11)
	}
}

func TestAddedPairsChangeNoOtherVerdict(t *testing.T) {
	t.Parallel()
	directory, photo := t.TempDir(), drawGarment(255, nil, createFill(90))
	for fill := uint8(10); fill <= 90; fill += 10 { // A dark fill hides the outline.
		writeCopies(t, directory, fmt.Sprint("sketches/", fill), fmt.Sprint("photos/", fill), 1, photo, drawGarment(255, color.Black, createFill(fill)))
	}
	listProblemsAfterAdding := func(name string, fabric uint8) []Problem {
		writeCopies(t, directory, "photos/"+name, "sketches/"+name, 20,
			drawGarment(255, nil, createFill(fabric)), drawGarment(255, color.Black, createFill(255-fabric)))
		return importStyle(t, scanListing(t, directory).Styles[0], 64).Problems
	}
	expected := listProblemsAfterAdding("dark", 20)
	require.True(t, len(expected) > 0 && len(expected) < 9, expected)
	require.Equal(t, expected, listProblemsAfterAdding("pale", 230))
}

// A dark fill hides a part of the sketch's outline. The photo has piping, and a striped backdrop.
func TestSwappedTonedSketchIsSkippedBesideAPhotoWithABackdrop(t *testing.T) {
	t.Parallel()
	sketch := drawGarment(255, color.Black, func(_, y int) color.Color {
		if y > 85 {
			return color.Black
		}
		return color.White
	})
	garment := drawGarment(235, color.Gray{25}, createFill(200))
	photo := datasettest.DrawGray(96, 128, func(x, y int) uint8 {
		luminance, _, _, _ := garment.At(x, y).RGBA()
		if luminance>>8 == 235 && (x+y)%16 < 9 {
			return 150
		}
		return uint8(luminance >> 8)
	})
	directory := t.TempDir()
	writeCopies(t, directory, "photos/correct", "sketches/correct", 1, photo, sketch)
	writeCopies(t, directory, "sketches/swapped", "photos/swapped", 1, photo, sketch)
	index := importStyle(t, scanListing(t, directory).Styles[0], 128)
	require.Len(t, index.Entries, 1)
	require.Equal(t, []Problem{newProblem("photos/swapped0.png", errSwappedPair)}, index.Problems)
}

// A dark band on the garment passes for a part of an outline, and the shadow on the scan for a backdrop.
func TestCutOutPhotoIsUsedBesideAShadowedScan(t *testing.T) {
	t.Parallel()
	photo, drawing := drawGarment(255, color.Black, func(_, y int) color.Color {
		if y > 85 {
			return color.Black
		}
		return color.Gray{240}
	}), drawGarment(255, color.Black, createFill(255))
	sketch := datasettest.DrawGray(96, 128, func(x, y int) uint8 {
		luminance, _, _, _ := drawing.At(x, y).RGBA()
		if y+x/4 < 50 {
			return uint8(luminance >> 8 * 2 / 3)
		}
		return uint8(luminance >> 8)
	})
	directory := t.TempDir()
	writeCopies(t, directory, "photos/correct", "sketches/correct", 1, photo, sketch)
	index := importStyle(t, scanListing(t, directory).Styles[0], 128)
	require.Empty(t, index.Problems)
	require.Len(t, index.Entries, 1)
}

func TestExchangedFileFormatsShowASwappedPair(t *testing.T) {
	t.Parallel()
	photo := datasettest.EncodePNG(t, drawGarment(255, color.Gray{120}, createFill(120)))
	sketch := datasettest.EncodePNG(t, datasettest.DrawGray(96, 128, func(x, y int) uint8 {
		if (x == 20 || x == 76) && y > 20 && y < 90 || y == 20 && x > 20 && x < 76 || y >= 70 && y < 110 && x >= 20 && x <= 76 {
			return 0
		}
		return 255
	}))
	directory := t.TempDir()
	writePair := func(photoName, sketchName string, photoContent, sketchContent []byte) {
		writeFile(t, directory, "photos/"+photoName, photoContent)
		writeFile(t, directory, "sketches/"+sketchName, sketchContent)
	}
	writePair("swapped.png", "swapped.jpg", sketch, photo)
	writePair("converted.png", "converted.jpg", photo, sketch)
	require.Empty(t, importStyle(t, scanListing(t, directory).Styles[0], 64).Problems, "the pixels alone do not show it")
	for index := range 2 * usualFormatFactor {
		writePair(fmt.Sprint(index, ".jpg"), fmt.Sprint(index, ".png"), photo, sketch)
	}
	require.Equal(t, []Problem{newProblem("photos/swapped.png", errSwappedPair)}, importStyle(t, scanListing(t, directory).Styles[0], 64).Problems)
}

func TestKnownBugSwappedPipedGarmentIsUsed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeCopies(t, directory, "sketches/", "photos/", 1, drawGarment(250, color.Gray{25}, createFill(238)), drawGarment(255, color.Black, createFill(255)))
	var violation error
	if entries := importStyle(t, scanListing(t, directory).Styles[0], 64).Entries; len(entries) > 0 {
		violation = fmt.Errorf("the sketch %q is used as a photo", entries[0].Path)
	}
	knownbug.ExpectFailure(t, "minority/01", violation)
}
