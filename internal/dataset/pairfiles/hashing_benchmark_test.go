package pairfiles

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// BenchmarkHashing uses 18,000 pairs of 300 KB and 2,000 of 8 MB, which are 21 GB. The files are hard links, so they are in the page cache.
func BenchmarkHashing(b *testing.B) {
	directory := b.TempDir()
	for side, sizes := range map[string][2]int{dataset.PhotosDirectory: {200e3, 5e6}, dataset.SketchesDirectory: {100e3, 3e6}} {
		require.NoError(b, os.Mkdir(filepath.Join(directory, side), 0o700))
		for sizeIndex, count := range [...]int{18_000, 2_000} {
			original := filepath.Join(directory, fmt.Sprint(side, sizeIndex))
			require.NoError(b, os.WriteFile(original, make([]byte, sizes[sizeIndex]), 0o600))
			for index := range count {
				require.NoError(b, os.Link(original, filepath.Join(directory, side, fmt.Sprintf("%d-%d.png", sizeIndex, index))))
			}
		}
	}
	identifyPairs := func(b *testing.B, fingerprints *Fingerprints) {
		listing, err := Scan(b.Context(), directory)
		require.NoError(b, err)
		_, err = listing.ListUnhashedPairs(fingerprints, func(string) bool { return false }).HashOtherFiles(b.Context(), func() bool { return false }, func() {})
		require.NoError(b, err)
		_, err = listing.IdentifyPairs(b.Context(), fingerprints, time.Time{})
		require.NoError(b, err)
		require.NotEmpty(b, listing.ListHashedPairs(fingerprints))
	}
	var fingerprints *Fingerprints
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			fingerprints = DecodeFingerprints(nil)
			identifyPairs(b, fingerprints)
		}
	})
	b.Run("cached", func(b *testing.B) {
		for b.Loop() {
			identifyPairs(b, fingerprints)
		}
		b.ReportMetric(float64(len(fingerprints.Encode())), "stored-bytes")
	})
}
