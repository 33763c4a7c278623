package dataset

import (
	"fmt"
	"image"
	"image/color"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func listSwappedIDs(entries []Entry) (ids []uint64) {
	for _, entry := range entries {
		pair := loadedPair{images: [sideCount]*loadedImage{{digest: entry.FileDigests[sketchSide]}, {digest: entry.FileDigests[photoSide]}}}
		ids = append(ids, pair.computeID())
	}
	return ids
}

// writeOutlinedPairs writes count gray garments and their outlines. Pairs with different indexes have different IDs.
func writeOutlinedPairs(t *testing.T, directory, photoDirectory, sketchDirectory string, firstIndex, count int) {
	t.Helper()
	for index := firstIndex; index < firstIndex+count; index++ {
		garment := color.Gray{uint8(80 + index)}
		writeFile(t, directory, fmt.Sprintf("%s/%d.png", photoDirectory, index), encodePNG(t, drawProduct(color.White, garment, garment)))
		writeFile(t, directory, fmt.Sprintf("%s/%d.png", sketchDirectory, index), encodePNG(t, drawProduct(color.White, color.Black, color.White)))
	}
}

func scanNamedStyle(t *testing.T, directory, name string) *Style {
	t.Helper()
	listing, err := Scan(t.Context(), directory)
	require.NoError(t, err)
	_, _, err = listing.IdentifyPairs(t.Context(), nil)
	require.NoError(t, err)
	return listing.FindStyle(name)
}

// importNamedStyle imports a style after an import that had earlierIDs.
func importNamedStyle(t *testing.T, directory, name string, earlierIDs []uint64) *Index {
	t.Helper()
	wasImported := func(id uint64) bool { return slices.Contains(earlierIDs, id) }
	index, err := scanNamedStyle(t, directory, name).Import(t.Context(), LoadOptions{
		Size: 16, ChannelCount: 1, WasImported: wasImported, WasSwapped: func(_, swappedID uint64) bool { return wasImported(swappedID) },
	})
	require.NoError(t, err)
	return index
}

func countPhotosByDirectory(entries []Entry) map[string]int {
	counts := map[string]int{}
	for _, entry := range entries {
		counts[path.Dir(entry.Path)]++
	}
	return counts
}

func TestDefinitionHasTheSidesOfEachOfItsLayouts(t *testing.T) {
	t.Parallel()
	sides := [][sideCount]string{{PhotosDirectory, SketchesDirectory}, {"trainA", "trainB"}, {"trainB", "trainA"}}
	for _, first := range sides {
		for _, second := range sides {
			directory := t.TempDir()
			firstPhotos, secondPhotos := first[photoSide]+"/spring", "styles/anna/"+second[photoSide]+"/spring"
			writeOutlinedPairs(t, directory, firstPhotos, first[sketchSide]+"/spring", 0, 9)
			writeOutlinedPairs(t, directory, secondPhotos, "styles/anna/"+second[sketchSide]+"/spring", 9, 1)
			require.NoError(t, DefineStyle(t.Context(), directory, "spring", []string{firstPhotos, secondPhotos}))
			index := importNamedStyle(t, directory, "spring", nil)
			require.Equal(t, map[string]int{firstPhotos: 9, secondPhotos: 1}, countPhotosByDirectory(index.Entries))
			require.Empty(t, slices.Concat(index.Problems, index.Warnings))
			expected, err := scanNamedStyle(t, directory, "spring").ListExpectedEntries(t.Context(), nil, true)
			require.NoError(t, err)
			require.Subset(t, ListIDs(expected), ListIDs(index.Entries))
		}
	}
}

func TestDefinitionAdmitsNoPairOfAnAmbiguousLayout(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "A/spring", "B/spring", 0, 4)
	writeOutlinedPairs(t, directory, "B/main", "A/main", 4, 4)
	writeOutlinedPairs(t, directory, "styles/anna/photos", "styles/anna/sketches", 8, 1)
	require.NoError(t, DefineStyle(t.Context(), directory, "spring", []string{"A/spring", "styles/anna/photos"}))
	index := importNamedStyle(t, directory, "spring", nil)
	require.Equal(t, map[string]int{"styles/anna/photos": 1}, countPhotosByDirectory(index.Entries))
	requireProblems(t, index.Problems, map[string]string{"A/spring": "cannot tell the photos from the sketches"})

	fingerprint := scanNamedStyle(t, directory, "spring").GetFingerprint()
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "A", "main")))
	require.NotEqual(t, fingerprint, scanNamedStyle(t, directory, "spring").GetFingerprint(), "the other pairs decide the sides")
	require.Len(t, importNamedStyle(t, directory, "spring", nil).Entries, 5)
}

// writeAmbiguousPairs writes count pairs whose content points to neither side.
func writeAmbiguousPairs(t *testing.T, directory, photoDirectory, sketchDirectory string, count int) {
	t.Helper()
	for side, picture := range []image.Image{drawColoredGarment(0), drawOpenSketch(150)} {
		content := encodePNG(t, picture)
		for index := range count {
			writeFile(t, directory, fmt.Sprintf("%s/%d.png", []string{photoDirectory, sketchDirectory}[side], index), append(content, byte(index)))
		}
	}
}

func TestAmbiguousDefinitionDoesNotTakeTheSidesOfItsLayout(t *testing.T) {
	t.Parallel()
	const mainPairCount = 150
	for _, pairCount := range []int{1, unnamedSideSampleCount} {
		directory := t.TempDir()
		writeOutlinedPairs(t, directory, "A/main", "B/main", -70, mainPairCount)
		writeAmbiguousPairs(t, directory, "B/spring", "A/spring", pairCount)
		require.NoError(t, DefineStyle(t.Context(), directory, "spring", []string{"A/spring"}))
		index := importNamedStyle(t, directory, "spring", nil)
		require.Empty(t, countPhotosByDirectory(index.Entries))
		requireProblems(t, index.Problems, map[string]string{"A/spring": "point to neither side"})
		require.Equal(t, map[string]int{"A/main": mainPairCount}, countPhotosByDirectory(importNamedStyle(t, directory, DefaultStyle, nil).Entries))
	}
}

func TestClearStyleKeepsItsPairsInAnAmbiguousLayout(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "B/main", "A/main", 0, unnamedSideSampleCount)
	main := importNamedStyle(t, directory, DefaultStyle, nil).Entries
	require.Len(t, main, unnamedSideSampleCount)
	writeAmbiguousPairs(t, directory, "B/spring", "A/spring", 4*unnamedSideSampleCount)
	require.Empty(t, importNamedStyle(t, directory, DefaultStyle, nil).Entries, "the whole layout is ambiguous")
	require.NoError(t, DefineStyle(t.Context(), directory, "spring", []string{"B/spring"}))
	for _, earlierIDs := range [][]uint64{nil, ListIDs(main)} {
		require.Equal(t, main, importNamedStyle(t, directory, DefaultStyle, earlierIDs).Entries)
		require.Empty(t, importNamedStyle(t, directory, "spring", earlierIDs).Entries)
	}
	changed := importNamedStyle(t, directory, DefaultStyle, listSwappedIDs(main))
	require.Empty(t, changed.Entries)
	requireProblems(t, changed.Problems, map[string]string{"B/main": "the other way round"})
}

func TestClearStylesOfAnAmbiguousLayoutCanHaveOppositeSides(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "A/main", "B/main", 0, unnamedSideSampleCount)
	writeOutlinedPairs(t, directory, "B/spring", "A/spring", unnamedSideSampleCount, unnamedSideSampleCount)
	require.NoError(t, DefineStyle(t.Context(), directory, "spring", []string{"A/spring"}))
	var earlierIDs []uint64
	for range 2 {
		for name, photoDirectory := range map[string]string{DefaultStyle: "A/main", "spring": "B/spring"} {
			entries := importNamedStyle(t, directory, name, earlierIDs).Entries
			require.Equal(t, map[string]int{photoDirectory: unnamedSideSampleCount}, countPhotosByDirectory(entries))
			earlierIDs = append(earlierIDs, ListIDs(entries)...)
		}
	}
}

func TestChangedSidesOfOneStyleAreRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "B/main", "A/main", 0, 2*unnamedSideSampleCount)
	writeOutlinedPairs(t, directory, "B/spring", "A/spring", 2*unnamedSideSampleCount, unnamedSideSampleCount)
	require.NoError(t, DefineStyle(t.Context(), directory, "spring", []string{"B/spring"}))
	main, spring := importNamedStyle(t, directory, DefaultStyle, nil).Entries, importNamedStyle(t, directory, "spring", nil).Entries
	require.Len(t, spring, unnamedSideSampleCount)
	earlierIDs := slices.Concat(ListIDs(main), listSwappedIDs(spring))
	changed := importNamedStyle(t, directory, "spring", earlierIDs)
	require.Empty(t, countPhotosByDirectory(changed.Entries))
	requireProblems(t, changed.Problems, map[string]string{"B/spring": "the other way round"})
	require.Equal(t, main, importNamedStyle(t, directory, DefaultStyle, earlierIDs).Entries)
}

func TestDefinitionThatContradictsItsLayoutIsRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "A/main", "B/main", 0, 9)
	writeOutlinedPairs(t, directory, "B/spring", "A/spring", 9, 1)
	require.NoError(t, DefineStyle(t.Context(), directory, "spring", []string{"A/spring"}))
	index := importNamedStyle(t, directory, "spring", nil)
	require.Empty(t, index.Entries)
	requireProblems(t, index.Problems, map[string]string{"A/spring": "point to opposite sides"})
	require.Len(t, importNamedStyle(t, directory, DefaultStyle, nil).Entries, 9)
}

func TestChangedSidesAreCountedOverTheLayout(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "B/main", "A/main", 0, 4)
	writeOutlinedPairs(t, directory, "B/spring", "A/spring", 4, 2)
	writeOutlinedPairs(t, directory, "styles/anna/photos", "styles/anna/sketches", 6, 1)
	require.NoError(t, DefineStyle(t.Context(), directory, "spring", []string{"B/spring", "styles/anna/photos"}))
	main, spring := importNamedStyle(t, directory, DefaultStyle, nil).Entries, importNamedStyle(t, directory, "spring", nil).Entries

	corrected := importNamedStyle(t, directory, "spring", slices.Concat(ListIDs(main), listSwappedIDs(spring)))
	require.Equal(t, spring, corrected.Entries, "a minority of the layout was exchanged")
	changed := importNamedStyle(t, directory, "spring", listSwappedIDs(main))
	require.Equal(t, map[string]int{"styles/anna/photos": 1}, countPhotosByDirectory(changed.Entries))
	requireProblems(t, changed.Problems, map[string]string{"B/spring": "the other way round"})
}

func TestUnreadablePairDoesNotStopTheImportOfItsLayout(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "B/main", "A/main", 0, 2)
	writeOutlinedPairs(t, directory, "B/spring", "A/spring", 2, 2)
	require.NoError(t, DefineStyle(t.Context(), directory, "spring", []string{"B/spring"}))
	listing, err := Scan(t.Context(), directory)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(directory, "A", "main", "0.png")))
	_, _, err = listing.IdentifyPairs(t.Context(), nil)
	require.NoError(t, err)
	index, err := listing.FindStyle("spring").Import(t.Context(), LoadOptions{Size: 16, ChannelCount: 1})
	require.NoError(t, err)
	require.Len(t, index.Entries, 2)
}
