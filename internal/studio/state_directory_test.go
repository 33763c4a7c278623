package studio

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateDirectoryOfAnotherOwnerGetsPrivateSubdirectories(t *testing.T) {
	directory, modes := t.TempDir(), map[string]fs.FileMode{}
	for _, name := range []string{"lost+found", "store"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o750))
	}
	require.NoError(t, restrictStateDirectory(directory, func(path string, mode fs.FileMode) error {
		if filepath.Base(path) != "store" {
			return fs.ErrPermission
		}
		modes[filepath.Base(path)] = mode
		return nil
	}))
	require.Equal(t, map[string]fs.FileMode{"store": 0o700}, modes)
}
