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
