package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

func requireSketchWritten(t *testing.T, item drawItem, contents []byte) {
	path, err := writeSketchFile(item, contents, nil)
	require.NoError(t, err)
	require.Equal(t, item.sketchPath, path)
}

func TestConcurrentSketchesOfEquallyNamedPhotosSurvive(t *testing.T) {
	t.Parallel()
	item, paths := drawItem{sketchPath: filepath.Join(t.TempDir(), "coat.svg")}, make([]string, 16)
	reservedPath, unrecorded := outputfile.FormatNumberedPath(item.sketchPath, 3), buildSVGSketch("of an earlier release")
	requireSketchWritten(t, item, unrecorded)
	for version := range 2 {
		buildSketch := func(index int) []byte { return buildSVGSketch(fmt.Sprintf(`sketchmix_photo="%x" %d`, index, version)) }
		var group errgroup.Group
		for index := range paths {
			group.Go(func() (err error) {
				paths[index], err = writeSketchFile(item, buildSketch(index), map[string]bool{strings.ToLower(reservedPath): true})
				return err
			})
		}
		require.NoError(t, group.Wait())
		for index, path := range paths {
			require.Equal(t, buildSketch(index), readTestFile(t, path))
		}
		entries, err := os.ReadDir(filepath.Dir(item.sketchPath))
		require.NoError(t, err)
		require.Len(t, entries, len(paths)+1)
	}
	require.Equal(t, unrecorded, readTestFile(t, item.sketchPath))
	require.NoFileExists(t, reservedPath)
}

func TestPreviewReplacesOnlyAnEarlierPreview(t *testing.T) {
	t.Parallel()
	directory, path := t.TempDir(), filepath.Join(t.TempDir(), "coat.png")
	require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount, 16)))
	original := readTestFile(t, directory, "sketches", "000000.png")
	require.NoError(t, os.WriteFile(path, original, 0o600))
	for range 2 {
		output, err := runDatasetCheck(t, directory, "--preview", path)
		require.NoError(t, err)
		require.Contains(t, output, "preview: "+outputfile.FormatNumberedPath(path, 2))
	}
	require.Equal(t, original, readTestFile(t, path))
}

func TestTrainFinderKeepsAnotherFile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "coat.png")
	require.NoError(t, os.WriteFile(path, []byte("a photo"), 0o600))
	command := newTrainFinderCommand()
	require.ErrorContains(t, command.RunE(command, []string{t.TempDir(), path}), "is not a garment finder")
}
