package pairfiles

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

func TestTruncatedDefinitionReleasesNoPrivatePair(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{"%s/anna/a.png": 1})
	writeFile(t, directory, "styles/anna.txt", nil)
	_, err := Scan(t.Context(), directory)
	require.ErrorContains(t, err, `"styles/anna.txt": it lists no path`)
}

func TestDefinitionKeepsTheSpacesAtTheEndsOfADirectorysName(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1, "%s/Client A /b.png": 2, "%s/ B/c.png": 3})
	require.NoError(t, defineStyle(t, directory, "client", []string{"Client A ", " B"}))
	require.NoError(t, defineStyle(t, directory, "other", []string{" B"}))
	requireStyles(t, directory, map[string][]uint8{DefaultStyle: {1}, "client": {2}, "other": {3}})
}

func TestLineHasOneMeaning(t *testing.T) {
	for _, name := range []string{dataset.StylesDirectory, dataset.PhotosDirectory, dataset.SketchesDirectory} {
		directory := writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1, "%s/" + name + "/b.png": 2, "styles/anna/%s/c.png": 3})
		expected := map[string][]uint8{DefaultStyle: {1}, "catalog": {2}, "anna": {3}}
		require.NoError(t, defineStyle(t, directory, "catalog", []string{name}))
		requireStyles(t, directory, expected)
		writeFile(t, directory, "styles/catalog.txt", []byte(name))
		requireStyles(t, directory, expected)
	}
}

func TestRemovalOfADefinitionIsSynced(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1})
	var durableFiles []string
	t.Cleanup(func() { syncDirectory = atomicfile.SyncDirectory })
	syncDirectory = func(path string) (err error) {
		if filepath.Base(path) == dataset.StylesDirectory {
			durableFiles, err = filepath.Glob(filepath.Join(path, "*"))
		}
		return err
	}
	require.NoError(t, defineStyle(t, directory, "first", []string{"a.png"}))
	require.NoError(t, defineStyle(t, directory, "second", []string{"a.png"}))
	require.Equal(t, []string{filepath.Join(directory, dataset.StylesDirectory, "second.txt")}, durableFiles)
	require.NoError(t, RemoveStyleDefinition(directory, "second"))
	require.Empty(t, durableFiles)
}

// defineStyle counts every other style as private.
func defineStyle(t *testing.T, directory, name string, paths []string) error {
	_, err := scanListing(t, directory).DefineStyle(directory, name, paths, func(string) bool { return true })
	return err
}

func TestDefinitionThatIsNotTextIsRefused(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1, "%s/été.png": 2})
	for _, content := range []string{"a.png\r\n\xe9t\xe9.png\r\n", "a\x00.\x00p\x00n\x00g\x00"} {
		writeFile(t, directory, "styles/client.txt", []byte(content))
		_, err := Scan(t.Context(), directory)
		require.ErrorContains(t, err, `"styles/client.txt"`)
		require.ErrorContains(t, err, "is not valid UTF-8 text")
	}
}

func TestLineMatchesItsPairInEverySpelling(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1, "%s/x/b.png": 2})
	absolutePath := filepath.Join(directory, "photos", "x", "b.png")
	for _, line := range []string{absolutePath, `"` + absolutePath + `"`, "/x/b.png", "x/b.JPG", "photos/x/b.heic", "\ufeff\ufeffx/b.png"} {
		writeFile(t, directory, "styles/client.txt", []byte(line))
		requireStyles(t, directory, map[string][]uint8{DefaultStyle: {1}, "client": {2}})
	}
}

func TestAbsolutePathOfAnotherMachineDelaysAdditions(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1})
	for line, expected := range map[string][]string{`D:\pairs\photos\b.png`: {"client"}, "/Volumes/pairs/photos/b.png": {"client"}, "b.png": nil} {
		writeFile(t, directory, "styles/client.txt", []byte(line))
		require.Equal(t, expected, scanListing(t, directory).FindStyle(DefaultStyle).unmatchedInnerStyles, line)
	}
}
