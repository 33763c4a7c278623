package pairfiles

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// BenchmarkChangeChecks uses 20,000 pairs in 100 subdirectories per side.
func BenchmarkChangeChecks(b *testing.B) {
	directory := b.TempDir()
	for index := range 20_000 {
		for _, side := range []string{dataset.PhotosDirectory, dataset.SketchesDirectory} {
			path := filepath.Join(directory, side, fmt.Sprint(index%100), fmt.Sprint(index, ".png"))
			require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(b, os.WriteFile(path, nil, 0o600))
		}
	}
	listing, err := Scan(b.Context(), directory)
	require.NoError(b, err)
	b.Run("directories", func(b *testing.B) {
		for b.Loop() {
			require.False(b, listing.HasChangedDirectory())
		}
	})
	b.Run("files", func(b *testing.B) {
		for b.Loop() {
			for _, style := range listing.Styles {
				require.Equal(b, FilesUnchanged, style.FindFileChange(b.Context(), nil))
			}
		}
	})
}
