package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteback does not wait, and so leaves the report of a failed write to the next sync.
func startWriteback(file vfs.File, offset, sizeBytes int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(descriptor), offset, sizeBytes, unix.SYNC_FILE_RANGE_WRITE)
	}
}
