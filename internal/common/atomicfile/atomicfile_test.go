package atomicfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedWriteLeavesTheOldFileAndNoTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	require.NoError(t, WriteFile(path, []byte("first")))
	require.NoError(t, WriteFile(path, []byte("second")))
	require.ErrorIs(t, WriteStream(path, func(writer io.Writer) error {
		_, _ = io.WriteString(writer, "incomplete")
		return io.ErrUnexpectedEOF
	}), io.ErrUnexpectedEOF)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "second", string(contents))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

// Only Windows refuses these operations while the file is open.
func TestReplacementAndRemovalOutlastAReader(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, WriteFile(path, nil))
	for _, change := range []func() error{func() error { return WriteFile(path, nil) }, func() error { return RemoveAll(path) }} {
		reader, err := os.Open(path)
		require.NoError(t, err)
		time.AfterFunc(50*time.Millisecond, func() { _ = reader.Close() })
		require.NoError(t, change())
	}
	require.NoFileExists(t, path)
}
