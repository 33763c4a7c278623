package replica

import (
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
)

// WriteOfflineBackup writes a backup from the data directory of a stopped node, which it only reads. It holds all that this
// node has received, which may be less than the cluster has acknowledged. It returns the last index of the log.
func WriteOfflineBackup(
	dataDirectory, name string, stateMachine StateMachine, resolvePeer func(Peer) Peer, writer io.Writer,
) (lastIndex uint64, err error) {
	failure := make(chan error, 1)
	options := storage.Options{
		FS: vfs.Default, Directory: dataDirectory, SegmentBytes: segmentBytes, Logger: slog.Default(),
		OnBackgroundError: func(err error) { offerError(failure, err) },
	}
	lock, err := storage.LockDirectoryForReading(dataDirectory)
	if err != nil {
		return 0, err
	}
	lastIndex, err = storage.WriteOfflineBackup(options, name, stateMachine, resolvePeer, writer)
	offerError(failure, err)
	return lastIndex, errors.Join(<-failure, lock.Close())
}
