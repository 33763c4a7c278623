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
		require.Empty(t, importDirectory(t, directory, kept.swappedIDs).Entries, "the earlier import took line drawings as photos")
	}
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
