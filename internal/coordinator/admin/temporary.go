package admin

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const temporaryPrefix, temporaryLockName = ".incomplete-", ".lock"

// createTemporaryDirectory creates a directory in parent, which stays locked until remove deletes it. It first deletes the
// directories that killed commands have left there, because they hold keys and copies of the state.
func createTemporaryDirectory(parent string) (path string, remove func(), err error) {
	if parent, err = filepath.Abs(parent); err != nil { // Within a process, a lock is identified by its path.
		return "", nil, err
	}
	lockPaths, _ := fs.Glob(os.DirFS(parent), temporaryPrefix+"*/"+temporaryLockName) // The pattern is valid.
	for _, lockPath := range lockPaths {
		if removeAbandoned, err := lockTemporaryDirectory(filepath.Join(parent, filepath.Dir(lockPath))); err == nil {
			removeAbandoned()
		}
	}
	if path, err = os.MkdirTemp(parent, temporaryPrefix); err != nil {
		return "", nil, err
	}
	if remove, err = lockTemporaryDirectory(path); err != nil {
		_ = os.RemoveAll(path)
	}
	return path, remove, err
}

func lockTemporaryDirectory(path string) (remove func(), err error) {
	lock, err := vfs.Default.Lock(filepath.Join(path, temporaryLockName))
	return func() {
		_ = lock.Close()
		_ = os.RemoveAll(path) // The command's result does not depend on it.
	}, err
}
