package storage

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errReadOnly = errors.New("the data directory is open only for reading")

// LockDirectoryForReading keeps a node from running in directory, and creates no file.
func LockDirectoryForReading(directory string) (io.Closer, error) {
	path := vfs.Default.PathJoin(directory, "LOCK")
	if _, err := os.Stat(path); errors.Is(err, iofs.ErrNotExist) { // A running node has created the file.
		return io.NopCloser(nil), nil
	}
	lock, err := lockForReading(path)
	if err != nil {
		return nil, fmt.Errorf("lock the data directory %s, which another process may be using: %w", directory, err)
	}
	return lock, nil
}

// readOnlyFS refuses every change.
type readOnlyFS struct{ vfs.FS }

func (readOnlyFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return nil, errReadOnly }

func (readOnlyFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, errReadOnly
}

func (readOnlyFS) ReuseForWrite(_, _ string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errReadOnly
}

func (readOnlyFS) Link(_, _ string) error { return errReadOnly }

func (readOnlyFS) Rename(_, _ string) error { return errReadOnly }

func (readOnlyFS) Remove(string) error { return errReadOnly }

func (readOnlyFS) RemoveAll(string) error { return errReadOnly }

func (readOnlyFS) MkdirAll(string, os.FileMode) error { return errReadOnly }

// Lock omits Pebble's lock, which creates a file. The lock of the data directory covers the store.
func (readOnlyFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// List hides the files that openPebble would delete.
func (fs readOnlyFS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }), err
}

func (fs readOnlyFS) OpenDir(path string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return readOnlyDirectory{directory}, nil
}

// readOnlyDirectory has nothing to sync, which a read-only file system can refuse.
type readOnlyDirectory struct{ vfs.File }

func (readOnlyDirectory) Sync() error { return nil }
