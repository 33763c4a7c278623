package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type fixedUsageFS struct {
	vfs.FS
	freeBytes uint64
}

func (f *fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes}, nil
}

func TestSnapshotDeletesDiscardedDataOnlyIfItNeedsTheSpace(t *testing.T) {
	for freeBytes, expectedNumbers := range map[uint64][]uint64{1 << 30: {1}, 1000: nil} {
		options := buildOptions(&fixedUsageFS{FS: vfs.NewMem(), freeBytes: freeBytes}, "/data")
		createTestReplica(t, options)
		_, err := DiscardReplica(options)
		require.NoError(t, err)
		createTestReplica(t, options)
		disk, err := Open(options, testName, &setMachine{})
		require.NoError(t, err)
		var stream bytes.Buffer
		require.NoError(t, disk.WriteSnapshot(&stream))

		_, err = disk.ReceiveSnapshot(&stream)
		require.NoError(t, err)
		numbers, err := listNumberedFiles(options.FS, options.Directory, discardedNameFormat)
		require.NoError(t, err)
		require.Equal(t, expectedNumbers, numbers, "with %d free bytes", freeBytes)
		require.NoError(t, disk.Close())
	}
}

func TestOpenOnFullDiskDeletesDiscardedDataOnlyAfterASnapshot(t *testing.T) {
	for storeName, expectedNumbers := range map[string][]uint64{"state-1": {1}, "state-2": nil} {
		options := buildOptions(&fixedUsageFS{FS: vfs.NewMem()}, "/data")
		createTestReplica(t, options)
		_, err := DiscardReplica(options)
		require.NoError(t, err)
		require.NoError(t, options.FS.MkdirAll("/data/replica/"+storeName, 0o700))

		_, err = Open(options, testName, &setMachine{})
		require.Error(t, err) // The replica has only a store directory. The deletion precedes every read and write.
		numbers, err := listNumberedFiles(options.FS, options.Directory, discardedNameFormat)
		require.NoError(t, err)
		require.Equal(t, expectedNumbers, numbers, "with %s", storeName)
	}
}
