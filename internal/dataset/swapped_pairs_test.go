package dataset

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

// writeBorderlinePairs returns a data set whose subdirectory v0 has swapped pairs on both sides of the limit of resemblesSide.
func writeBorderlinePairs(t *testing.T) (directory string) {
	directory = t.TempDir()
	writeOutlinedPairs(t, directory, "A/v0", "B/v0", -70, majorityPairCount)
	for index := 34; index < 56; index += 3 {
		writeOutlinedPairs(t, directory, "B/v0", "A/v0", index, 1)
	}
	return directory
}

func listSkippedFileNames(t *testing.T, directory string) (names []string) {
	index := importNamedStyle(t, directory, DefaultStyle, nil)
	require.GreaterOrEqual(t, len(index.Entries), majorityPairCount)
	for _, problem := range index.Problems {
		names = append(names, path.Base(problem.Path))
	}
	return names
}

func TestRenameKeepsTheSetOfSkippedPairs(t *testing.T) {
	t.Parallel()
	directory := writeBorderlinePairs(t)
	expected := listSkippedFileNames(t, directory)
	require.NotEmpty(t, expected)
	for version := range 4 {
		for _, side := range []string{"A", "B"} {
			prefix := filepath.Join(directory, side, "v")
			require.NoError(t, os.Rename(fmt.Sprint(prefix, version), fmt.Sprint(prefix, version+1)))
		}
		require.Equal(t, expected, listSkippedFileNames(t, directory))
	}
}

func TestKnownBugAdditionChangesTheSetOfSkippedPairs(t *testing.T) {
	t.Parallel()
	directory := writeBorderlinePairs(t)
	expected := listSkippedFileNames(t, directory)
	writeOutlinedPairs(t, directory, "A/v0", "B/v0", 70, 30)
	var violation error
	if actual := listSkippedFileNames(t, directory); !slices.Equal(expected, actual) {
		violation = fmt.Errorf("the import skips %v after an addition, expected %v", actual, expected)
	}
	knownbug.ExpectFailure(t, "review11-files/03", violation)
}

func TestKnownBugSampleHasAPairThatTheImportSkips(t *testing.T) {
	t.Parallel()
	directory := writeBorderlinePairs(t)
	require.Contains(t, listSkippedFileNames(t, directory), "40.png")
	sample := scanNamedStyle(t, directory, DefaultStyle).SelectSample([]string{"A/v0/40.png"}, 1)
	index, err := sample.Import(t.Context(), LoadOptions{Size: 16, ChannelCount: 1})
	require.NoError(t, err)
	var violation error
	if len(index.Entries) > 0 {
		violation = fmt.Errorf("the sample has the skipped pair %q", index.Entries[0].Path)
	}
	knownbug.ExpectFailure(t, "review11-files/04", violation)
}
