package dataset

import (
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

// imageSeries returns the image of the pair with the given index.
type imageSeries func(index int) image.Image

func repeatImage(picture image.Image) imageSeries { return func(int) image.Image { return picture } }

// classifySeries is classifySides for minVariationPairCount pairs.
func classifySeries(t *testing.T, photos, sketches imageSeries) string {
	t.Helper()
	var pairs [][sideCount]image.Image
	for index := range minVariationPairCount {
		pairs = append(pairs, [sideCount]image.Image{photos(index), sketches(index)})
	}
	return classifySidesOfPairs(t, [sideCount]string{"trainB", "trainA"}, pairs)
}

func createColorFill(index int) pixelFunction {
	colors := []color.RGBA{{40, 70, 140, 255}, {170, 40, 40, 255}, {60, 150, 70, 255}, {200, 170, 60, 255}}
	return func(int, int) color.Color { return colors[index%len(colors)] }
}

func drawColoredGarment(index int) image.Image { return drawGarment(255, nil, createColorFill(index)) }

func drawGrayGarment(index int) image.Image {
	return drawGarment(255, nil, createFill(uint8(30+50*index)))
}

func drawTexturedPainting(index int) image.Image {
	return drawGarment(255, nil, func(x, y int) color.Color { return color.Gray{uint8(130 + 2*index + (x*y)%30)} })
}

// drawOpenSketch returns an ink sketch with five folds, and no line at the hem or the shoulders.
func drawOpenSketch(fabric uint8) image.Image {
	sketch := drawGarment(255, color.Black, func(x, _ int) color.Color {
		if x%8 == 0 {
			return color.Black
		}
		return color.Gray{fabric}
	}).(*image.RGBA)
	draw.Draw(sketch, image.Rect(0, 100, 96, 128), image.White, image.Point{}, draw.Src)
	draw.Draw(sketch, image.Rect(0, 0, 96, 28), image.White, image.Point{}, draw.Src)
	return sketch
}

func TestOpenSketchOfOneColoredGarmentIsAccepted(t *testing.T) {
	t.Parallel()
	sketch := drawGarment(255, color.Black, createPattern(8, 0, 1)).(*image.RGBA)
	draw.Draw(sketch, image.Rect(0, 100, 96, 128), image.White, image.Point{}, draw.Src)
	draw.Draw(sketch, image.Rect(0, 0, 96, 28), image.White, image.Point{}, draw.Src)
	var violation error
	result := classifySides(t, [sideCount]string{"trainA", "trainB"}, drawColoredGarment(0), sketch)
	require.NotEqual(t, "swapped", result)
	if result == "refused" {
		violation = errors.New("an ink sketch with five folds and an open outline is refused beside a garment of one color")
	}
	knownbug.ExpectFailure(t, "review-sixth/02", violation)
}

func TestSketchesWithFoldsAndAnOpenOutlineAreAccepted(t *testing.T) {
	t.Parallel()
	var violation error
	for _, fabric := range []uint8{255, 238} {
		for _, photos := range []imageSeries{drawColoredGarment, drawGrayGarment} {
			result := classifySeries(t, photos, repeatImage(drawOpenSketch(fabric)))
			require.NotEqual(t, "swapped", result)
			if result == "refused" {
				violation = errors.New("ink sketches with five folds and an open outline are refused beside plain garments")
			}
		}
	}
	knownbug.ExpectFailure(t, "review-sixth/02", violation)
}

// tintPaper multiplies the images of sketches by each of papers in turn.
func tintPaper(sketches imageSeries, papers ...color.RGBA) imageSeries {
	return func(index int) image.Image {
		sketch, paper := sketches(index).(*image.RGBA), papers[index%len(papers)]
		tinted := image.NewRGBA(sketch.Rect)
		for offset, value := range sketch.Pix {
			tinted.Pix[offset] = uint8(int(value) * int([]uint8{paper.R, paper.G, paper.B, paper.A}[offset%4]) / 255)
		}
		return tinted
	}
}

func TestPaperThatIsDarkOrVariesIsNoSignOfPhotos(t *testing.T) {
	t.Parallel()
	whitePaper, creamPaper := color.RGBA{255, 255, 255, 255}, color.RGBA{250, 238, 210, 255}
	drawPatternedGarment := func(index int) image.Image {
		return drawGarment(255, nil, func(x, y int) color.Color {
			if y%10 < 2 {
				return color.Black
			}
			return createColorFill(index)(x, y)
		})
	}
	ink, pencil := repeatImage(drawGarment(255, color.Black, createFill(255))), repeatImage(drawOpenSketch(255))
	for _, sketches := range []imageSeries{ink, pencil} {
		require.Equal(t, "correct", classifySeries(t, drawPatternedGarment, tintPaper(sketches, whitePaper, creamPaper)))
	}
	paleGarments := repeatImage(drawGarment(255, nil, createFill(235)))
	require.NotEqual(t, "swapped", classifySeries(t, paleGarments, tintPaper(drawColoredGarment, whitePaper, creamPaper)))
	require.NotEqual(t, "swapped", classifySeries(t, paleGarments, tintPaper(drawColoredGarment, color.RGBA{120, 100, 80, 255})))
}

func TestPaintingsInSeveralColorsAreNotTakenAsPhotosOfStripedGarments(t *testing.T) {
	t.Parallel()
	for _, backdrop := range []uint8{238, 215} {
		striped := repeatImage(drawGarment(backdrop, nil, createPattern(7, 0, 2)))
		require.NotEqual(t, "swapped", classifySeries(t, striped, drawColoredGarment), backdrop)
	}
}

func TestCheckedGarmentsInSeveralColorsAreThePhotosOfInkSketches(t *testing.T) {
	t.Parallel()
	drawChecks := func(index int) image.Image {
		return drawGarment(255, nil, func(x, y int) color.Color {
			if x%10 == 0 || y%10 == 0 {
				return color.Black
			}
			return createColorFill(index)(x, y)
		})
	}
	require.Equal(t, "correct", classifySeries(t, drawChecks, repeatImage(drawGarment(255, color.Black, createFill(255)))))
}

func TestGarmentsOnADarkBackdropAreNotTakenAsSketches(t *testing.T) {
	t.Parallel()
	photos := repeatImage(drawGarment(15, nil, createFill(200)))
	result := classifySeries(t, photos, repeatImage(drawGarment(255, nil, createPattern(0, 8, 4))))
	require.NotEqual(t, "swapped", result)
	var violation error
	if result != "correct" {
		violation = errors.New("hatched sketches are refused beside garments on a dark backdrop")
	}
	knownbug.ExpectFailure(t, "review-sixth/02", violation)
}

func TestPaintingsWithoutOutlineAreNotTakenAsPhotos(t *testing.T) {
	t.Parallel()
	flat := repeatImage(drawGarment(255, nil, createFill(150)))
	piped, shaded := drawGarment(250, color.Gray{25}, createFill(250)), drawGarment(250, color.Gray{25}, createFill(238))
	require.Equal(t, "refused", classifySeries(t, repeatImage(piped), flat))
	require.Equal(t, "refused", classifySeries(t, repeatImage(shaded), drawTexturedPainting))
	require.NotEqual(t, "swapped", classifySeries(t, drawGrayGarment, repeatImage(drawGarment(255, nil, createColorFill(0)))))
}

func TestMarkersInSeveralColorsAreNotTakenAsPhotosOfWhiteGarments(t *testing.T) {
	t.Parallel()
	drawMarker := func(index int) image.Image { return drawGarment(255, color.Black, createColorFill(index)) }
	for _, fabric := range []pixelFunction{createFill(235), createPattern(7, 0, 2), createPattern(8, 8, 1)} {
		require.NotEqual(t, "swapped", classifySeries(t, repeatImage(drawGarment(250, nil, fabric)), drawMarker))
	}
}

func TestAddedPairReplacesAtMostOneSampledPair(t *testing.T) {
	style := &Style{}
	var previous []filePair
	for index := range 200 {
		style.pairs = append(style.pairs, filePair{{path: fmt.Sprintf("trainA/%d.png", index)}})
		sample := style.samplePairsByHash(unnamedSideSampleCount)
		require.Len(t, sample, min(index+1, unnamedSideSampleCount))
		replaced := slices.DeleteFunc(previous, func(pair filePair) bool { return slices.Contains(sample, pair) })
		require.LessOrEqual(t, len(replaced), 1)
		previous = sample
	}
}

func TestTexturedPaintingsOfOverexposedGarmentsAreNotTakenAsPhotos(t *testing.T) {
	t.Parallel()
	var violation error
	if classifySeries(t, repeatImage(drawGarment(250, color.Gray{25}, createFill(250))), drawTexturedPainting) == "swapped" {
		violation = errors.New("textured paintings are taken as the photos of piped garments that are as white as their backdrop")
	}
	knownbug.ExpectFailure(t, "review-fourth/07", violation)
}

func TestCheckedWhiteGarmentsAreThePhotosOfInkSketches(t *testing.T) {
	t.Parallel()
	photo, sketch := drawGarment(250, nil, createPattern(8, 8, 1)), drawGarment(255, color.Black, createFill(255))
	var violation error
	result := classifySeries(t, repeatImage(photo), repeatImage(sketch))
	require.NotEqual(t, "swapped", result)
	if result == "refused" {
		violation = errors.New("ink sketches are refused beside garments that are all white with black checks")
	}
	knownbug.ExpectFailure(t, "review-sixth/02", violation)
}
