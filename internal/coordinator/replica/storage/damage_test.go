package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const (
	storeDirectory  = "/data/replica/state-1/"
	largeValueCount = 8
)

// createReplicaWithBlobFile returns the disk and its snapshot.
func createReplicaWithBlobFile(t *testing.T) (*vfs.MemFS, []byte) {
	fs := vfs.NewCrashableMem()
	created := createSlotReplica(t, buildOptions(fs, "/data"))
	for key := range byte(largeValueCount) {
		created.commitCommands(buildSlotCommand(operationSet, key, bytes.Repeat([]byte{key}, 2*separatedValueBytes)))
	}
	created.flushStore()
	var snapshot bytes.Buffer
	require.NoError(t, created.disk.WriteSnapshot(&snapshot))
	require.NoError(t, created.disk.AppendTask(protocol.AppendTask{TruncateIndex: created.lastIndex}))
	require.NoError(t, created.disk.Close())
	return fs, snapshot.Bytes()
}

func TestAnyDamageToTheStoreIsCorruptionOrHarmless(t *testing.T) {
	original, expected := createReplicaWithBlobFile(t)
	requireDetection := func(fs vfs.FS, description string) {
		var actual bytes.Buffer
		disk, err := Open(buildOptions(fs, "/data"), testName, &slotMachine{})
		if err == nil {
			err = errors.Join(disk.WriteSnapshot(&actual), disk.Close())
		}
		if err == nil {
			require.Equal(t, expected, actual.Bytes(), description)
		} else {
			require.ErrorIs(t, err, ErrCorrupt, description)
		}
	}
	names, err := original.List(storeDirectory)
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".blob") }))
	for _, name := range names {
		fs, path := cloneFS(original), storeDirectory+name
		data, err := readFile(fs, path)
		require.NoError(t, errors.Join(err, fs.Remove(path)))
		requireDetection(fs, name+" is missing")
		for offset := len(data) - 1; offset >= 0; offset -= 7 + (len(data)-offset)/5 {
			fs = cloneFS(original)
			rewriteFile(t, fs, path, func(data []byte) []byte { return data[:offset] })
			requireDetection(fs, fmt.Sprint(name, " is truncated at ", offset))
			fs = cloneFS(original)
			rewriteFile(t, fs, path, func(data []byte) []byte { data[offset] ^= 1; return data })
			requireDetection(fs, fmt.Sprint(name, " is damaged at ", offset))
		}
	}
}

func TestSparseBlobFileIsRewrittenOrReportedAsCorrupt(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		fs, _ := createReplicaWithBlobFile(t)
		names, err := fs.List(storeDirectory)
		require.NoError(t, err)
		for _, name := range names {
			if isDamaged && strings.HasSuffix(name, ".blob") {
				rewriteFile(t, fs, storeDirectory+name, func(data []byte) []byte { data[100] ^= 1; return data })
			}
		}
		tested := &slotReplica{t: t, options: buildOptions(fs, "/data")}
		tested.openDisk()
		for key := 1; key < largeValueCount; key++ {
			tested.commitCommands(buildSlotCommand(operationDelete, byte(key), nil))
		}
		tested.flushStore()
		db := tested.disk.store.Load().db
		require.NoError(t, db.Compact(t.Context(), nil, []byte{0xff}, false))
		if err := tested.disk.CollectGarbage(t.Context()); isDamaged {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.NoError(t, err)
			require.EqualValues(t, 2*separatedValueBytes, db.Metrics().BlobFiles.ValueSize)
			value, err := tested.machine.store.Get(expandKey(0))
			require.NoError(t, err)
			require.Equal(t, make([]byte, 2*separatedValueBytes), value)
		}
		require.NoError(t, tested.disk.Close())
	}
}

func TestStoreOfANewerPebbleIsNotCorrupt(t *testing.T) {
	fs, _ := createReplicaWithBlobFile(t)
	marker, err := fs.Create(storeDirectory+"marker.format-version.000099.099", vfs.WriteCategoryUnspecified)
	require.NoError(t, errors.Join(err, marker.Close()))
	_, err = Open(buildOptions(fs, "/data"), testName, &slotMachine{})
	require.ErrorContains(t, err, "format major version")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestDeletionStatesTheSizeOfItsValue(t *testing.T) {
	fs, _ := createReplicaWithBlobFile(t)
	opened, err := openStore(buildOptions(fs, "/data"), storeDirectory, false)
	require.NoError(t, err)
	writes, batch := new(writeBuffer), opened.db.NewBatch()
	writes.addWrite(string(expandKey(1)), nil)
	writes.addWrite("absent", nil)
	require.NoError(t, writes.encodeWrites(opened.db, batch))
	expected := opened.db.NewBatch()
	require.NoError(t, expected.DeleteSized(buildUserKey(expandKey(1)), 2*separatedValueBytes, pebble.NoSync))
	require.Equal(t, expected.Repr(), batch.Repr())
	require.NoError(t, opened.closeFiles())
}

// cleanPageFS fails a sync as Linux does: the file's contents stay readable, and later syncs succeed without writing them.
type cleanPageFS struct {
	vfs.FS
	shouldFail, hasFailed bool
}

type cleanPageFile struct {
	vfs.File
	fs *cleanPageFS
}

func (fs *cleanPageFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category)
	return cleanPageFile{File: file, fs: fs}, err
}

func (f cleanPageFile) SyncData() error { return f.Sync() }

func (f cleanPageFile) Sync() error {
	if f.fs.hasFailed {
		return nil
	}
	if f.fs.hasFailed = f.fs.shouldFail; f.fs.hasFailed {
		return syscall.ENOSPC
	}
	return f.File.Sync()
}

func TestEntryThatIsReadBackAfterAFailedSyncBecomesDurable(t *testing.T) {
	memory := vfs.NewCrashableMem()
	fs := &cleanPageFS{FS: memory}
	tested := createSlotReplica(t, buildOptions(fs, "/data"))
	fs.shouldFail = true
	require.ErrorIs(t, tested.disk.AppendTask(protocol.AppendTask{Entries: []*raftpb.Entry{buildEntry(1, 2)}}), syscall.ENOSPC)
	require.NoError(t, tested.disk.Close())
	tested.openDisk()
	require.EqualValues(t, 2, tested.lastIndex, "the restarted node reports this entry as durable")
	require.NoError(t, tested.disk.Close())

	tested.options.FS = memory.CrashClone(vfs.CrashCloneCfg{})
	tested.openDisk()
	require.EqualValues(t, 2, tested.lastIndex)
	require.NoError(t, errors.Join(tested.disk.WriteSnapshot(io.Discard), tested.disk.Close()))
}
