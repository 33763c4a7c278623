package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// requiredFreeSpaceFactor allows for a state that has grown since it was discarded, and for the log and compactions.
const requiredFreeSpaceFactor = 2

// reclaimDiscardedReplicas deletes the discarded replicas if the disk may be too small for a snapshot beside them.
// Otherwise every transfer would end with a full disk, and the node would never rejoin. It is called only once a leader
// sends a snapshot or one is installed, which shows that the cluster has the data.
func reclaimDiscardedReplicas(options Options) error {
	numbers, err := listNumberedFiles(options.FS, options.Directory, discardedNameFormat)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		path := options.joinPath(fmt.Sprintf(discardedNameFormat, number))
		usage, usageErr := options.FS.GetDiskUsage(options.Directory)
		sizeBytes, sizeErr := measureBytes(options.FS, path)
		if errors.Join(usageErr, sizeErr) != nil || usage.AvailBytes >= requiredFreeSpaceFactor*sizeBytes {
			continue
		}
		options.Logger.Warn(
			"deleting discarded data to make space for a snapshot",
			"path",
			path,
			"size_bytes",
			sizeBytes,
			"free_bytes",
			usage.AvailBytes,
		)
		if err := options.FS.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

// hasInstalledSnapshot reports whether a snapshot has replaced the replica's first store.
func hasInstalledSnapshot(options Options) bool {
	generations, err := listNumberedFiles(options.FS, options.joinPath(replicaName), storeNameFormat)
	return err == nil && len(generations) > 0 && slices.Min(generations) > firstGeneration
}

// measureBytes returns the size of a file, or of all files under a directory.
func measureBytes(fs vfs.FS, path string) (uint64, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return 0, err
	}
	if !info.IsDir() {
		return uint64(info.Size()), nil
	}
	names, err := fs.List(path)
	var totalBytes uint64
	for _, name := range names {
		sizeBytes, childErr := measureBytes(fs, fs.PathJoin(path, name))
		totalBytes, err = totalBytes+sizeBytes, errors.Join(err, childErr)
	}
	return totalBytes, err
}
