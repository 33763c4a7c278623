package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebuildKeepsExactlyTheUnreplicatedEnds(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store := openDiskStore(t, directory)
	require.NoError(t, errors.Join(store.AddUnreplicatedEnd(1), store.AddUnreplicatedEnd(2), store.DeleteUnreplicatedEnd(1), store.Close()))
	for range 2 {
		database := filepath.Join(directory, "store")
		require.NoError(t, os.Rename(database, database+sourceSuffix)) // This is the first step of a rebuild.
		store = openDiskStore(t, directory)
		ends, err := store.ListUnreplicatedEnds()
		require.NoError(t, errors.Join(err, store.Close()))
		require.Equal(t, []uint64{2}, ends)
	}
}
