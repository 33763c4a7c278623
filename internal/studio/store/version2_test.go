package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestVersion2OpensInPlaceAndBecomesTheCurrentVersion(t *testing.T) {
	fileSystem := vfs.NewMem()
	store, err := Open(fileSystem, "store", "studio-a", discardLogger)
	require.NoError(t, err)
	require.NoError(t, store.PutListCursor(7))
	require.NoError(t, store.pebble.Set([]byte{prefixFormat}, []byte{2}, nil))
	require.NoError(t, store.Close())

	store, err = Open(fileSystem, "store", "studio-a", discardLogger)
	require.NoError(t, err)
	defer store.Close()
	cursor, err := store.GetListCursor()
	require.NoError(t, err)
	require.EqualValues(t, 7, cursor)
	version, err := store.checkHeader(store.pebble)
	require.NoError(t, err)
	require.EqualValues(t, FormatVersion, version)
}
