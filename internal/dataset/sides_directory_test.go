package dataset

import (
	"context"
	"fmt"
	"image"
	"image/color"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

// majorityPairCount is enough pairs for a few opposite ones to leave the sides of the layout decided.
const majorityPairCount = 100

func TestDirectoryWithOppositeSidesIsSkipped(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ photos, sketches, oppositePhotos, oppositeSketches, problemPath string }{
		{"trainA/main", "trainB/main", "trainB/client", "trainA/client", "trainA/client"},
		{"trainB", "trainA", "trainA/client/2026", "trainB/client/2026", "trainB/client/2026"},
		{"A/main", "B/main", "B", "A", "A"},
	} {
		t.Run(test.problemPath, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			writeOutlinedPairs(t, directory, test.photos, test.sketches, -70, majorityPairCount)
			writeOutlinedPairs(t, directory, test.oppositePhotos, test.oppositeSketches, 40, minVariationPairCount)
			index := importNamedStyle(t, directory, DefaultStyle, nil)
			require.Equal(t, map[string]int{test.photos: majorityPairCount}, countPhotosByDirectory(index.Entries))
			requireProblems(t, index.Problems, map[string]string{test.problemPath: "the 4 pairs of this directory"})

			preferredPaths := []string{test.photos + "/0.png", test.oppositePhotos + "/40.png"}
			sample := scanNamedStyle(t, directory, DefaultStyle).SelectSample(preferredPaths, len(preferredPaths))
			index, err := sample.Import(t.Context(), LoadOptions{Size: 16, ChannelCount: 1})
			require.NoError(t, err)
			require.Equal(t, map[string]int{test.photos: 1}, countPhotosByDirectory(index.Entries))
		})
	}
}

func TestDirectoryThatIsNotClearlyOppositeKeepsItsPairs(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "A/main", "B/main", -70, majorityPairCount)
	writeOutlinedPairs(t, directory, "A/client", "B/client", 40, minVariationPairCount)
	writeAmbiguousPairs(t, directory, "A/ambiguous", "B/ambiguous", minVariationPairCount)
	for index := range minVariationPairCount {
		for side, picture := range map[string]image.Image{
			"A": drawGarment(250, nil, createPattern(8+index, 8, 1)), "B": drawGarment(255, color.Black, createFill(190)),
		} {
			writeFile(t, directory, fmt.Sprintf("%s/checks/%d.png", side, index), encodePNG(t, picture))
		}
	}
	index := importNamedStyle(t, directory, DefaultStyle, nil)
	require.Empty(t, index.Problems)
	require.Equal(t, map[string]int{
		"A/main": majorityPairCount, "A/client": minVariationPairCount, "A/ambiguous": minVariationPairCount, "A/checks": minVariationPairCount,
	}, countPhotosByDirectory(index.Entries))
}

func TestOppositePairsWithinOneDirectoryAreNotSwapped(t *testing.T) {
	t.Parallel()
	for _, sides := range [][sideCount]string{{"A", "B"}, {"B", "A"}} {
		directory, cache := t.TempDir(), NewCache(t.TempDir())
		t.Cleanup(cache.Close)
		writeOutlinedPairs(t, directory, sides[0], sides[1], -70, majorityPairCount)
		writeOutlinedPairs(t, directory, sides[1], sides[0], 40, minVariationPairCount)
		style, options := scanNamedStyle(t, directory, DefaultStyle), LoadOptions{Size: 16, ChannelCount: 1, Cache: cache}
		index, err := style.Import(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, map[string]int{sides[0]: majorityPairCount}, countPhotosByDirectory(index.Entries))
		expectedProblems := map[string]string{}
		for offset := range minVariationPairCount {
			expectedProblems[fmt.Sprintf("%s/%d.png", sides[0], 40+offset)] = "the photo looks like the style's sketches"
		}
		requireProblems(t, index.Problems, expectedProblems)
		cached, err := style.Import(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, index.Problems, cached.Problems)
	}
}

func TestCachedAppearanceEqualsTheMeasuredOne(t *testing.T) {
	t.Parallel()
	directory, cache := t.TempDir(), NewCache(t.TempDir())
	t.Cleanup(cache.Close)
	writeAmbiguousPairs(t, directory, "A", "B", 1)
	for _, file := range scanNamedStyle(t, directory, DefaultStyle).pairs[0] {
		measured, err := file.loadAppearance(t.Context(), directory, cache)
		require.NoError(t, err)
		cached, err := file.loadAppearance(t.Context(), t.TempDir(), cache)
		require.NoError(t, err)
		require.Equal(t, measured, cached)
	}
}

func TestPaintingsOfPipedGarmentsAmongOtherPairsAreUsed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "A", "B", -70, majorityPairCount)
	for index := range minVariationPairCount {
		writeFile(t, directory, fmt.Sprintf("A/piped-%d.png", index), encodePNG(t, drawGarment(250, color.Gray{25}, createFill(250))))
		writeFile(t, directory, fmt.Sprintf("B/piped-%d.png", index), encodePNG(t, drawTexturedPainting(index)))
	}
	require.Len(t, importNamedStyle(t, directory, DefaultStyle, nil).Entries, majorityPairCount+minVariationPairCount)
}

func TestKnownBugOppositePairsWithPalerGarmentsAreSwapped(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "A", "B", -70, majorityPairCount)
	writeOutlinedPairs(t, directory, "B", "A", 140, minVariationPairCount)
	var violation error
	if photoCount := countPhotosByDirectory(importNamedStyle(t, directory, DefaultStyle, nil).Entries)["A"]; photoCount > majorityPairCount {
		violation = fmt.Errorf("%d files of A are photos, expected at most %d", photoCount, majorityPairCount)
	}
	knownbug.ExpectFailure(t, "minority/01", violation)
}

func TestDirectoryIsJudgedOnItsReadablePairs(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "A", "B", 0, minVariationPairCount+1)
	layout := scanNamedStyle(t, directory, DefaultStyle).layouts[0]
	require.NoError(t, os.Remove(filepath.Join(directory, layout.samplePairsByHash(1)[0][0].path)))
	for side := range sideCount {
		isContradicted, _, err := layout.contradictsPhotoSide(t.Context(), side)
		require.NoError(t, err)
		require.Equal(t, side == 1, isContradicted)
	}
}

func TestOppositeDirectoryIsSkippedIfOnlyOneSideHasSubdirectories(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ photos, sketches, oppositePhotos, oppositeSketches, problemPath string }{
		{"B/main", "A", "A", "B/vendor", "B/vendor"},
		{"A/main", "B", "B", "A/vendor", "A/vendor"},
		{"A", "B/main", "B/vendor", "A", "B/vendor"},
		{"B", "A/main", "A/vendor", "B", "A/vendor"},
	} {
		directory := t.TempDir()
		writeOutlinedPairs(t, directory, test.photos, test.sketches, -70, majorityPairCount)
		writeOutlinedPairs(t, directory, test.oppositePhotos, test.oppositeSketches, 40, minVariationPairCount)
		index := importNamedStyle(t, directory, DefaultStyle, nil)
		require.Equal(t, map[string]int{test.photos: majorityPairCount}, countPhotosByDirectory(index.Entries))
		requireProblems(t, index.Problems, map[string]string{test.problemPath: "the 4 pairs of this directory"})
	}
}

func TestOutageDuringTheCheckAdmitsNoOppositeDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "A/main", "B/main", -70, majorityPairCount)
	writeOutlinedPairs(t, directory, "B/vendor", "A/vendor", 40, minVariationPairCount)
	mountedPath, unmountedPath := filepath.Join(directory, "A", "vendor"), filepath.Join(directory, "unmounted")
	importWithOutage := func(style *Style) (*Index, error) {
		isFirstCall := true // The first call checks the directories, and the second one loads the pairs.
		return style.Import(t.Context(), LoadOptions{
			Size: 16, ChannelCount: 1,
			RunParallel: func(ctx context.Context, count int, process func(context.Context, int) error) error {
				if isFirstCall {
					isFirstCall = false
					require.NoError(t, os.Rename(mountedPath, unmountedPath))
					defer func() { require.NoError(t, os.Rename(unmountedPath, mountedPath)) }()
				}
				return runOnAllCores(ctx, count, process)
			},
		})
	}
	style := scanNamedStyle(t, directory, DefaultStyle)
	_, err := importWithOutage(style)
	require.ErrorIs(t, err, os.ErrNotExist)

	// A missing file has the zero status, so these files are unreadable without a change that a scan would detect.
	for index, pair := range style.pairs {
		if path.Dir(pair[0].path) == "A/vendor" {
			style.pairs[index][0].status = fileStatus{}
		}
	}
	index, err := importWithOutage(style)
	require.NoError(t, err)
	require.Equal(t, map[string]int{"A/main": majorityPairCount}, countPhotosByDirectory(index.Entries))
	require.Equal(t, 1, index.ReadErrorCount)
	requireProblems(t, index.Problems, map[string]string{"A/vendor": "cannot check the sides"})
}

func TestPairThatBecomesDecodableDuringAnImportGetsNoDefaultSide(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeOutlinedPairs(t, directory, "B", "A", 0, 1)
	content, err := os.ReadFile(filepath.Join(directory, "A", "0.png"))
	require.NoError(t, err)
	writeFile(t, directory, "A/0.png", make([]byte, len(content)))
	_, err = scanNamedStyle(t, directory, DefaultStyle).Import(t.Context(), LoadOptions{
		Size: 16, ChannelCount: 1,
		RunParallel: func(ctx context.Context, count int, process func(context.Context, int) error) error {
			writeFile(t, directory, "A/0.png", content)
			return runOnAllCores(ctx, count, process)
		},
	})
	require.ErrorIs(t, err, errFileChanged)
}

func TestUnreadablePairLeavesTheOtherPairsOfAnUndecidedDirectory(t *testing.T) {
	t.Parallel()
	for _, pairCount := range []int{minVariationPairCount, unnamedSideSampleCount} {
		directory := t.TempDir()
		writeAmbiguousPairs(t, directory, "A/bridal", "B/bridal", pairCount+1)
		writeOutlinedPairs(t, directory, "A/main", "B/main", 0, 1)
		layout := scanNamedStyle(t, directory, DefaultStyle).layouts[0]
		require.Equal(t, "A/bridal/0.png", layout.pairs[0][0].path)
		require.NoError(t, os.Remove(filepath.Join(directory, layout.pairs[0][0].path)))
		layout.pairs[0][0].status = fileStatus{}
		report, gaps := Index{}, map[filePair]sideCheckGap{}
		pairs, err := layout.removeOppositeDirectories(t.Context(), slices.Clone(layout.pairs), 0, LoadOptions{Size: 16}, &report, gaps)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.Equal(t, layout.pairs, pairs)
		require.False(t, layout.invalidatesSideCheck(t.Context(), pairs[0], gaps[pairs[0]]), "a cached pair that stays unreadable")
		require.Equal(t, map[filePair]sideCheckGap{pairs[0]: omittedFromSample}, gaps)
	}
}

func TestDirectoryThatBecomesDecodableDuringAnImportIsNotAdmitted(t *testing.T) {
	t.Parallel()
	for _, sides := range [][sideCount]string{{"A", "B"}, {"B", "A"}} {
		directory := t.TempDir()
		writeOutlinedPairs(t, directory, sides[0]+"/main", sides[1]+"/main", -70, majorityPairCount)
		writeOppositePairs := func() {
			writeOutlinedPairs(t, directory, sides[1]+"/vendor", sides[0]+"/vendor", 40, minVariationPairCount)
		}
		writeOppositePairs()
		for _, pair := range groupPairsByDirectory(scanNamedStyle(t, directory, DefaultStyle).pairs)["A/vendor"] {
			writeFile(t, directory, pair[0].path, make([]byte, pair[0].status.sizeBytes))
		}
		require.Len(t, importNamedStyle(t, directory, DefaultStyle, nil).Entries, majorityPairCount)
		_, err := scanNamedStyle(t, directory, DefaultStyle).Import(t.Context(), LoadOptions{
			Size: 16, ChannelCount: 1,
			RunParallel: func(ctx context.Context, count int, process func(context.Context, int) error) error {
				defer writeOppositePairs() // The first call checks the directories.
				return runOnAllCores(ctx, count, process)
			},
		})
		require.ErrorIs(t, err, errFileChanged)
		require.Len(t, importNamedStyle(t, directory, DefaultStyle, nil).Entries, majorityPairCount)
	}
}

func TestUndecidedDirectoryWithTooFewReadablePairsIsNotAdmitted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeAmbiguousPairs(t, directory, "A/vendor", "B/vendor", minVariationPairCount)
	layout := scanNamedStyle(t, directory, DefaultStyle).layouts[0]
	require.NoError(t, os.Remove(filepath.Join(directory, layout.pairs[0][0].path)))
	_, _, err := layout.contradictsPhotoSide(t.Context(), 0)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestMajorityThatBecomesDecodableDuringAnImportDoesNotTakeTheSidesOfOnePair(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeMajority := func() { writeOutlinedPairs(t, directory, "A", "B", -70, majorityPairCount) }
	writeMajority()
	for _, pair := range scanNamedStyle(t, directory, DefaultStyle).pairs {
		writeFile(t, directory, pair[0].path, make([]byte, pair[0].status.sizeBytes))
	}
	writeOutlinedPairs(t, directory, "B", "A", 40, 1)
	require.Len(t, importNamedStyle(t, directory, DefaultStyle, nil).Entries, 1)
	_, err := scanNamedStyle(t, directory, DefaultStyle).Import(t.Context(), LoadOptions{
		Size: 16, ChannelCount: 1,
		RunParallel: func(ctx context.Context, count int, process func(context.Context, int) error) error {
			writeMajority()
			return runOnAllCores(ctx, count, process)
		},
	})
	require.ErrorIs(t, err, errFileChanged)
	require.Zero(t, countPhotosByDirectory(importNamedStyle(t, directory, DefaultStyle, nil).Entries)["B"])
}
