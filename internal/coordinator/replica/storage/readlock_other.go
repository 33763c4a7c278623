//go:build !linux

package storage

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// lockForReading needs write access to the empty file at path, which it leaves empty.
func lockForReading(path string) (io.Closer, error) { return vfs.Default.Lock(path) }
