package replica

import (
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
)

// WriteOfflineBackup writes a backup from the data directory of a stopped node, which remains usable. It holds all that
// this node has received, which may be less than the cluster has acknowledged. It returns the last index of the log.
func WriteOfflineBackup(dataDirectory, name string, stateMachine StateMachine, writer io.Writer) (lastIndex uint64, err error) {
	failure := make(chan error, 1)
	options := storage.Options{
		FS: vfs.Default, Directory: dataDirectory, SegmentBytes: segmentBytes, Logger: slog.Default(),
		OnBackgroundError: func(err error) { offerError(failure, err) },
	}
	lock, err := storage.LockDirectory(options)
	if err != nil {
		return 0, err
	}
	disk, err := storage.Open(options, name, stateMachine)
	if err == nil {
		lastIndex = disk.GetState().Last.Index
		err = errors.Join(disk.WriteFinalState(writer), disk.Close())
	}
	offerError(failure, err)
	return lastIndex, errors.Join(<-failure, lock.Close())
}
