package blobfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryDamagedByteAndTruncationIsDetected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "directory", "value")
	_, err := Read(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, Write(path, []byte("first "), []byte("second")))
	value, err := Read(path)
	require.NoError(t, err)
	require.Equal(t, "first second", string(value))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range contents {
		flipped := slices.Clone(contents)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, contents[:offset]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			_, err = Read(path)
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}
