package dataset

import (
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func importDirectory(t *testing.T, directory string, earlierIDs []uint64) *Index {
	t.Helper()
	listing, err := Scan(t.Context(), directory)
	require.NoError(t, err)
	wasImported := func(id uint64) bool { return slices.Contains(earlierIDs, id) }
	index, err := listing.Styles[0].Import(t.Context(), LoadOptions{Size: 16, ChannelCount: 1, WasImported: wasImported})
	require.NoError(t, err)
	return index
}

func TestEarlierImportDecidesSidesThatTheContentConfirms(t *testing.T) {
	t.Parallel()
	for _, names := range [][sideCount]string{{"trainA", "trainB"}, {"trainB", "trainA"}} {
		directory, current := t.TempDir(), [sideCount]string{PhotosDirectory, SketchesDirectory}
		for index := range minVariationPairCount {
			for side, picture := range []image.Image{drawColoredGarment(index), drawOpenSketch(255)} {
				writeFile(t, directory, fmt.Sprintf("%s/%d.png", current[side], index), encodePNG(t, picture))
			}
		}
		renameSides := func(next [sideCount]string) {
			for side, name := range next {
				require.NoError(t, os.Rename(filepath.Join(directory, current[side]), filepath.Join(directory, name)))
			}
			current = next
		}
		correctIDs := ListIDs(importDirectory(t, directory, nil).Entries)
		renameSides(names)
		require.Empty(t, importDirectory(t, directory, nil).Entries, "the content alone is ambiguous")

		kept := importDirectory(t, directory, correctIDs[len(correctIDs)-1:])
		require.Equal(t, correctIDs, ListIDs(kept.Entries))
		require.Empty(t, kept.Problems)
		requireProblems(t, kept.Warnings, map[string]string{names[photoSide]: "keep the sides of an earlier import"})
		require.Empty(t, importDirectory(t, directory, listSwappedIDs(kept.Entries)).Entries, "the earlier import took line drawings as photos")
	}
}

func TestEarlierImportOfSketchesAsPhotosIsNotKept(t *testing.T) {
	t.Parallel()
	papers := []color.RGBA{{255, 255, 255, 255}, {215, 205, 180, 255}, {170, 165, 160, 255}, {235, 220, 170, 255}}
	whiteGarments := repeatImage(drawGarment(255, nil, createFill(235)))
	for name, series := range map[string][sideCount]imageSeries{
		"hatching on varying paper": {whiteGarments, tintPaper(repeatImage(drawGarment(255, color.Black, createPattern(8, 0, 1))), papers...)},
		"markers opposite piping": {
			repeatImage(drawGarment(250, color.Gray{25}, createFill(250))), repeatImage(drawGarment(255, color.Black, createFill(150))),
		},
		"paintings opposite one color": {repeatImage(drawGarment(255, nil, createFill(190))), drawColoredGarment},
	} {
		directory := t.TempDir()
		for index := range minVariationPairCount {
			writeFile(t, directory, fmt.Sprintf("%s/%d.png", SketchesDirectory, index), encodePNG(t, series[photoSide](index)))
			writeFile(t, directory, fmt.Sprintf("%s/%d.png", PhotosDirectory, index), encodePNG(t, series[sketchSide](index)))
		}
		swappedIDs := ListIDs(importDirectory(t, directory, nil).Entries)
		require.Len(t, swappedIDs, minVariationPairCount, name)
		require.NoError(t, os.Rename(filepath.Join(directory, SketchesDirectory), filepath.Join(directory, "trainA")))
		require.NoError(t, os.Rename(filepath.Join(directory, PhotosDirectory), filepath.Join(directory, "trainB")))
		index := importDirectory(t, directory, swappedIDs)
		assert.Empty(t, index.Entries, name)
		assert.Contains(t, fmt.Sprint(index.Problems), "cannot tell the photos from the sketches", name)
	}
}

func TestFaintDrawingsAreNotTakenAsPhotos(t *testing.T) {
	t.Parallel()
	drawColoredPencil := func(index int) image.Image {
		colors := []color.RGBA{{255, 215, 215, 255}, {215, 225, 255, 255}, {215, 245, 215, 255}, {255, 240, 200, 255}}
		return drawGarment(255, nil, func(int, int) color.Color { return colors[index] })
	}
	drawPipedGarment := func(index int) image.Image { return drawGarment(255, color.Black, createFill(uint8(110+35*index))) }
	assert.NotEqual(t, "swapped", classifySeries(t, drawPipedGarment, drawColoredPencil), "colored pencil")
	whiteGarments := repeatImage(drawGarment(250, color.Gray{25}, createFill(250)))
	faintOutlines := tintPaper(repeatImage(drawGarment(255, color.Gray{195}, createFill(255))), color.RGBA{115, 110, 105, 255})
	assert.NotEqual(t, "swapped", classifySeries(t, whiteGarments, faintOutlines), "a faint outline on dark paper")
	openSketches := tintPaper(repeatImage(drawOpenSketch(255)), color.RGBA{170, 135, 95, 255})
	assert.NotEqual(t, "swapped", classifySeries(t, whiteGarments, openSketches), "lines on brown paper")
}

func TestPaintingsAreNotTakenAsPhotosOfShadedGarments(t *testing.T) {
	t.Parallel()
	piped := repeatImage(drawGarment(255, color.Black, createFill(235)))
	require.Equal(t, "refused", classifySeries(t, piped, drawColoredGarment))
}

func TestRemedyForSideBySideFilesIsToCutThem(t *testing.T) {
	t.Parallel()
	directory, photo := t.TempDir(), drawColoredGarment(0)
	combined := image.NewRGBA(image.Rect(0, 0, 2*photo.Bounds().Dx(), photo.Bounds().Dy()))
	for side := range sideCount {
		draw.Draw(combined, photo.Bounds().Add(image.Pt(side*photo.Bounds().Dx(), 0)), photo, image.Point{}, draw.Src)
	}
	writeFile(t, directory, "train/1.png", encodePNG(t, combined))
	requireProblems(t, importDirectory(t, directory, nil).Problems, map[string]string{"train": "cut each side-by-side file in two"})
}
