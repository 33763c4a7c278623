package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

func runDatasetCheck(t *testing.T, arguments ...string) (string, error) {
	return testHome{t, t.TempDir()}.executeCommand(t.Context(), append([]string{"dataset", "check"}, arguments...)...)
}

func TestDatasetCheck(t *testing.T) {
	directory, temporaryDirectory := t.TempDir(), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+1, 16)))
	checkAsJSON := func(directory string) (datasetReport, error) {
		output, err := runDatasetCheck(t, directory, "--json")
		var report datasetReport
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		require.NotNil(t, report.Problems, "problems must be an array and not null")
		return report, err
	}

	t.Run("writes the preview outside the data set", func(t *testing.T) {
		report, err := checkAsJSON(directory)
		require.NoError(t, err)
		require.Equal(t, dataset.MinPairCount+1, report.PairCount)
		require.Empty(t, report.Problems)
		require.FileExists(t, report.PreviewPath)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 2)
	})
	t.Run("refuses a preview among the images", func(t *testing.T) {
		previewPath := filepath.Join(directory, "sketches", "preview.png")
		_, err := runDatasetCheck(t, directory, "--preview", previewPath)
		require.ErrorContains(t, err, "give --preview a path outside them")
		require.NoFileExists(t, previewPath)
	})
	t.Run("passes with a corrupt file and names it", func(t *testing.T) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "photos", "000007.png"), nil, 0o600))
		output, err := runDatasetCheck(t, directory)
		require.NoError(t, err)
		require.Contains(t, output, `skipped "photos/000007.png": file is empty`)
	})
	t.Run("fails below the minimum of distinct sketches", func(t *testing.T) {
		duplicate, err := os.ReadFile(filepath.Join(directory, "sketches", "000000.png"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "sketches", "000001.png"), duplicate, 0o600))
		report, err := checkAsJSON(directory)
		require.ErrorContains(t, err, "distinct sketches")
		require.Equal(t, dataset.MinPairCount, report.PairCount)
		require.False(t, report.IsUsable)
	})
	t.Run("uses a pix2pix layout only as declared", func(t *testing.T) {
		require.NoError(t, os.Rename(filepath.Join(directory, "photos"), filepath.Join(directory, "trainB")))
		require.NoError(t, os.Rename(filepath.Join(directory, "sketches"), filepath.Join(directory, "trainA")))
		report, _ := checkAsJSON(directory)
		require.Zero(t, report.PairCount)
		require.Contains(t, report.Problems[0].Reason, "--photo-side B")
		require.FileExists(t, report.PreviewPath)
		output, _ := runDatasetCheck(t, directory, "--photo-side", "B")
		require.Contains(t, output, "pairs: 64,")
	})
	t.Run("prints JSON for a missing directory", func(t *testing.T) {
		report, err := checkAsJSON(filepath.Join(directory, "absent"))
		require.Error(t, err)
		require.Len(t, report.Problems, 1)
	})
}
