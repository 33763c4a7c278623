package pairfiles

import (
	"bytes"
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
)

func scanWithSides(t *testing.T, directory string, declarations []string, releasedPaths ...string) *Listing {
	listing := scanListing(t, directory)
	sides, err := listing.ResolveSides(declarations, releasedPaths)
	require.NoError(t, err)
	listing.DeclareSides(sides)
	return listing
}

func importStyle(t *testing.T, style *Style, size int) *Index {
	index, err := style.Import(t.Context(), LoadOptions{Size: size, ChannelCount: dataset.GetModelChannelCount(size)})
	require.NoError(t, err)
	return index
}

func TestPix2pixLayoutIsUsedOnlyAsDeclared(t *testing.T) {
	t.Parallel()
	expected := &dataset.Pairs{Size: 16, Photos: bytes.Repeat([]byte{90}, 256), Sketches: dataset.InvertPixels(datasettest.DrawGray(16, 16, datasettest.GetTonedGarment).Pix)}
	for _, test := range []struct {
		side  Side
		files map[string][]int
	}{
		{SideRight, map[string][]int{"train/A/1_AB.png": {sketchSide, photoSide}}},
		{SideLeft, map[string][]int{"train/1.png": {photoSide, sketchSide}}},
		{SideB, map[string][]int{"trainA/A/1.png": {sketchSide}, "TrainB/A/1.png": {photoSide}}},
		{SideA, map[string][]int{"train_A/1_B.png": {photoSide}, "train_B/1_A.png": {sketchSide}}},
		{SideB, map[string][]int{"train/A/1.png": {sketchSide}, "train/B/1.png": {photoSide}}},
		{SideB, map[string][]int{"train/1_A.png": {sketchSide}, "train/1_B.png": {photoSide}}},
	} {
		for styleName, root := range map[string]string{DefaultStyle: ".", "Anna": "styles/Anna"} {
			directory, declaration := t.TempDir(), FormatPhotoSide(styleName, test.side)
			for name, sides := range test.files {
				writeFile(t, directory, path.Join(root, name), encodeScene(t, sides...))
			}
			undeclared, declared := scanListing(t, directory).Styles[0], scanWithSides(t, directory, []string{declaration}).Styles[0]
			index := importStyle(t, undeclared, 16)
			require.Empty(t, index.Entries, test)
			require.Contains(t, index.Problems[0].Reason, "`sketchmix studio sides --photo-side "+declaration+"`")
			require.True(t, slices.ContainsFunc(undeclared.PreviewUndeclaredSides(t.Context(), 16, 4), func(row dataset.SheetRow) bool {
				return row.Label == declaration && bytes.Equal(dataset.ConvertToGray(row.Pixels), expected.Photos)
			}), test)
			require.NotEqual(t, undeclared.GetFingerprint(), declared.GetFingerprint())

			index = importStyle(t, declared, 16)
			require.Empty(t, slices.Concat(index.Problems, index.Warnings), test)
			pairs, _, err := declared.ReadPairs(t.Context(), index.Entries, LoadOptions{Size: 16, ChannelCount: 1})
			require.NoError(t, err)
			require.Equal(t, expected, pairs, test)
			require.Equal(t, declaration, FormatPhotoSide(index.Entries[0].FindPhotoSide()), test)
			require.Equal(t, 16, declared.SelectImageSize([]int{16, 32}))
			require.True(t, declared.ContainsIndex(index))
			require.False(t, undeclared.ContainsIndex(index))
		}
	}
}

func TestDefinitionHasTheSidesOfEachOfItsLayouts(t *testing.T) {
	t.Parallel()
	directory := writeMarkedFiles(t, map[string]uint8{
		"A/x/1.png": 1, "B/x/1.png": 2, "styles/anna/A/2.png": 3, "styles/anna/B/2.png": 4, "styles/bea/A/3.png": 5, "styles/bea/B/3.png": 6,
	})
	writeFile(t, directory, "styles/client.txt", []byte("A/x\nstyles/anna/B\nstyles/bea/A"))
	index := importStyle(t, scanWithSides(t, directory, []string{"B", "anna=A"}).FindStyle("client"), 4)
	require.Equal(t, map[string]int{"B/x": 1, "styles/anna/A": 1}, countPhotosByDirectory(index.Entries))
	requireProblems(t, index.Problems, map[string]string{"styles/bea/A": "--photo-side bea=A"})
	require.False(t, scanWithSides(t, directory, []string{"A", "anna=A"}).FindStyle("client").ContainsIndex(index))
}

func TestDeclarationThatMatchesNothingIsRefused(t *testing.T) {
	t.Parallel()
	listing := scanListing(t, writeMarkedFiles(t, map[string]uint8{"A/fall/1.png": 1, "B/fall/1.png": 2}))
	for _, declarations := range [][]string{{"left"}, {""}, {"anna=A"}, {"A", "B"}} {
		_, err := listing.ResolveSides(declarations, nil)
		require.ErrorContains(t, err, "expected one", declarations)
	}
	for _, name := range []string{"A/fa", "", "/", ".."} {
		_, err := listing.ResolveSides(nil, []string{name})
		require.ErrorContains(t, err, "no pair is at or below", name)
	}
}

func TestHalfWrittenFileIsNamedAsDamaged(t *testing.T) {
	t.Parallel()
	directory := writeMarkedFiles(t, map[string]uint8{"photos/a.png": 1, "sketches/b.png": 2, "photos/blank.png": 3, "sketches/blank.png": 255})
	writeFile(t, directory, "sketches/a.png", encodeMarkedImage(t, 1)[:40])
	writeFile(t, directory, "photos/b.png", nil)
	index := importStyle(t, scanListing(t, directory).Styles[0], 4)
	require.Len(t, index.Problems, 3)
	require.Equal(t, []string{"photos/a.png", "photos/b.png"}, slices.Sorted(maps.Keys(index.UnreadablePaths)))
}
