package studio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// restrictStateDirectory closes directory to other users with chmod, because Pebble creates directories that they can read. Only
// its owner may do that, and a volume can belong to root, so it then closes the subdirectories that this user owns instead.
func restrictStateDirectory(directory string, chmod func(path string, mode fs.FileMode) error) error {
	if err := chmod(directory, 0o700); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.IsDir() {
			if chmodErr := chmod(filepath.Join(directory, entry.Name()), 0o700); !errors.Is(chmodErr, fs.ErrPermission) {
				err = errors.Join(err, chmodErr)
			}
		}
	}
	return err
}
