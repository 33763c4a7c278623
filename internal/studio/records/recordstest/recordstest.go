// Package recordstest opens the records of homes that were killed after a deposit, two mixes and a takeover.
package recordstest

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// OpenFixtures returns a copy of each. The test's package must be beside package records.
func OpenFixtures(t *testing.T) (stores []*records.Store) {
	directories, err := filepath.Glob("../records/testdata/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		home := t.TempDir()
		require.NoError(t, os.CopyFS(home, os.DirFS(directory)))
		store, err := records.Open(home, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		stores = append(stores, store)
	}
	return stores
}
