package dataset

import (
	"fmt"
	"image"
	"image/color"
	"testing"

	"github.com/stretchr/testify/require"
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

// classifySides imports one pair from the directories of paths, and returns "correct", "swapped" or "refused".
func classifySides(t *testing.T, paths [sideCount]string, photo, sketch image.Image) string {
	t.Helper()
	return classifySidesOfPairs(t, paths, [][sideCount]image.Image{{photo, sketch}})
}

func classifySidesOfPairs(t *testing.T, paths [sideCount]string, pairs [][sideCount]image.Image) string {
	t.Helper()
	directory := t.TempDir()
	for index, pair := range pairs {
		for side, picture := range pair {
			writeFile(t, directory, fmt.Sprintf("%s/%d.png", paths[side], index+1), encodePNG(t, picture))
		}
	}
	contents := loadContents(t, directory, 16, "")
	if len(contents.Entries) == 0 {
		require.Len(t, contents.Problems, 1)
		require.Contains(t, fmt.Sprint(contents.Problems[0]), "cannot tell the photos from the sketches")
		return "refused"
	}
	require.Len(t, contents.Entries, len(pairs))
	if contents.Entries[0].Path != paths[0]+"/1.png" {
		return "swapped"
	}
	return "correct"
}

func TestUnnamedSidesAreCorrectOrRefused(t *testing.T) {
	sketches := map[string]image.Image{
		"ink":                  drawGarment(255, color.Black, createFill(255)),
		"blue pen":             drawGarment(255, color.RGBA{20, 40, 170, 255}, createFill(255)),
		"pencil":               drawGarment(255, color.Gray{160}, createFill(255)),
		"ink on gray":          drawGarment(205, color.Gray{30}, createFill(205)),
		"pencil on gray":       drawGarment(205, color.Gray{120}, createFill(205)),
		"pencil on light gray": drawGarment(225, color.Gray{120}, createFill(225)),
		"faint pencil":         drawGarment(205, color.Gray{175}, createFill(205)),
		"wash":                 drawGarment(255, color.Black, createFill(190)),
		"hatching":             drawGarment(255, color.Black, createPattern(8, 0, 1)),
		"marker":               drawGarment(255, color.Black, func(int, int) color.Color { return color.RGBA{240, 150, 150, 255} }),
	}
	lineSketches := []string{"ink", "blue pen", "pencil", "ink on gray", "pencil on gray", "pencil on light gray"}
	for _, test := range []struct {
		name  string
		photo image.Image
		// accepted lists the sketches that must not be refused. No sketch may be swapped.
		accepted []string
	}{
		{"color on white", drawGarment(255, nil, func(int, int) color.Color { return color.RGBA{40, 70, 140, 255} }),
			append([]string{"faint pencil", "hatching"}, lineSketches...)},
		{"dark", drawGarment(230, nil, createFill(60)), append([]string{"wash", "hatching"}, lineSketches...)},
		{"205 on 215", drawGarment(215, nil, createFill(205)), lineSketches},
		{"210 on 205", drawGarment(205, nil, createFill(210)), lineSketches},
		{"225 on 200", drawGarment(200, nil, createFill(225)), lineSketches},
		{"235 on 225", drawGarment(225, nil, createFill(235)), lineSketches},
		{"235 on 255", drawGarment(255, nil, createFill(235)), lineSketches},
		{"stripes", drawGarment(250, nil, createPattern(0, 10, 5)), lineSketches},
		{"pinstripes", drawGarment(250, nil, createPattern(7, 0, 2)), lineSketches},
		{"sparse pinstripes", drawGarment(250, nil, createPattern(16, 0, 1)), nil},
		{"checks", drawGarment(250, nil, createPattern(8, 8, 1)), nil},
		{"large checks", drawGarment(250, nil, createPattern(20, 20, 1)), nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for name, sketch := range sketches {
				result := classifySides(t, [sideCount]string{"trainA", "trainB"}, test.photo, sketch)
				require.NotEqual(t, "swapped", result, name)
				if result == "refused" {
					require.NotContains(t, test.accepted, name)
				}
				require.Equal(t, result, classifySides(t, [sideCount]string{"train/B", "train/A"}, test.photo, sketch), name)
			}
		})
	}
}
