package storage

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const testName = "node-1"

var fixtureDirectory = flag.String("write-fixture", "", "write a data directory of the current format version to this path")

// setMachine stores each command as a key with itself as the value.
type setMachine struct{ store kv.Reader }

func (m *setMachine) Load(store kv.Reader) error {
	m.store = store
	return nil
}

func (m *setMachine) Apply(batch kv.Batch, commands [][]byte, commit func() error) ([]any, error) {
	for _, command := range commands {
		batch.Set(command, command)
	}
	return make([]any, len(commands)), commit()
}

func buildOptions(fs vfs.FS, directory string) Options {
	return Options{
		FS:                fs,
		Directory:         directory,
		SegmentBytes:      600,
		Logger:            slog.New(slog.DiscardHandler),
		OnBackgroundError: func(error) {},
	}
}

func buildEntry(term, index uint64) *raftpb.Entry {
	data := protocol.EncodeBatch(protocol.Batch{Commands: [][]byte{fmt.Appendf(nil, "command %d/%d", term, index)}})
	return &raftpb.Entry{Term: &term, Index: &index, Type: raftpb.EntryNormal.Enum(), Data: data}
}

// createTestReplica commits entries 2 to 9, one write each, and flushes the store at entry 5.
func createTestReplica(t require.TestingT, options Options) {
	require.NoError(t, createDirectory(options.FS, options.Directory))
	require.NoError(
		t,
		CreateInitialReplica(options, testName, Genesis{ClusterID: "test", Peers: []protocol.Peer{{Name: testName}}}),
	)
	disk, err := Open(options, testName, &setMachine{})
	require.NoError(t, err)
	for index := uint64(2); index <= 9; index++ {
		entries := []*raftpb.Entry{buildEntry(1, index)}
		require.NoError(
			t,
			disk.AppendTask(protocol.AppendTask{Entries: entries, HardState: protocol.HardState{Term: 1, Commit: index}}),
		)
		_, err := disk.ApplyTask(protocol.ApplyTask{Entries: entries})
		require.NoError(t, err)
		if index == 5 {
			require.NoError(t, disk.FlushStore())
		}
	}
	require.NoError(t, disk.Close())
}

func requireTestReplica(t *testing.T, options Options) {
	machine := &setMachine{}
	disk, err := Open(options, testName, machine)
	require.NoError(t, err)
	state := disk.GetState()
	require.Equal(t, protocol.Position{Term: 1, Index: 9}, state.Last)
	require.EqualValues(t, 5, state.Checkpoint.Applied.Index)
	entries, err := state.Log.Entries(6, 10, math.MaxUint64)
	require.NoError(t, err)
	_, err = disk.ApplyTask(protocol.ApplyTask{Entries: entries})
	require.NoError(t, err)
	for _, key := range []string{"command 1/2", "command 1/9"} {
		value, err := machine.store.Get([]byte(key))
		require.NoError(t, err)
		require.Equal(t, key, string(value))
	}
	require.NoError(t, disk.Close())
	_, err = machine.store.Get([]byte("command 1/2"))
	require.ErrorIs(t, err, ErrStoreClosed)
}

func rewriteFile(t *testing.T, fs vfs.FS, path string, change func([]byte) []byte) {
	data, err := readFile(fs, path)
	require.NoError(t, err)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(change(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func cloneFS(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func TestEveryReleaseOpensFormatVersion1(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version-1")))
	requireTestReplica(t, buildOptions(vfs.Default, directory))
	identity, err := os.ReadFile(directory + "/replica/identity.json")
	require.NoError(t, err)
	require.Contains(t, string(identity), fmt.Sprintf(`"FormatVersion":%d`, formatVersion))
}

func TestNewerFormatAndOtherNodeAreRefusedButNotCorrupt(t *testing.T) {
	options := buildOptions(vfs.NewMem(), "/data")
	createTestReplica(t, options)
	_, err := Open(options, "node-2", &setMachine{})
	require.ErrorContains(t, err, `belongs to node "node-1"`)
	require.NotErrorIs(t, err, ErrCorrupt)
	rewriteFile(t, options.FS, "/data/replica/identity.json", func(data []byte) []byte {
		return bytes.Replace(data, fmt.Appendf(nil, `"FormatVersion":%d`, formatVersion), []byte(`"FormatVersion":99`), 1)
	})
	_, err = Open(options, testName, &setMachine{})
	require.ErrorContains(t, err, "format version 99")
	require.NotErrorIs(t, err, ErrCorrupt)
}

// Only damage to the very last write can pass for an interrupted write.
func TestDamagedLogIsCorruptUnlessOnlyItsLastWriteIs(t *testing.T) {
	original := vfs.NewCrashableMem()
	createTestReplica(t, buildOptions(original, "/data"))
	const directory = "/data/replica/log"
	oldest, newest, err := findSegments(original, directory)
	require.NoError(t, err)
	lastWriteBytes := 2*recordHeaderBytes + len(buildEntry(1, 9).GetData()) + binary.Size(logState{})
	for sequence := oldest; sequence <= newest; sequence++ {
		path := getSegmentPath(original, directory, sequence)
		data, err := readFile(original, path)
		require.NoError(t, err)
		for offset := 0; offset < len(data); offset += 7 {
			fs := cloneFS(original)
			rewriteFile(t, fs, path, func(data []byte) []byte { data[offset] ^= 1; return data })
			log, err := openLog(fs, directory, 600, false)
			if sequence < newest || offset < len(data)-lastWriteBytes {
				require.Error(t, err, "segment %d, offset %d", sequence, offset)
				continue
			}
			require.NoError(t, err)
			require.EqualValues(t, 8, log.getLastIndexLocked())
		}
	}
}

func TestOpenNeverReportsFailedCallAsCorruption(t *testing.T) {
	original := vfs.NewCrashableMem()
	createTestReplica(t, buildOptions(original, "/data"))
	for failingCall := int64(1); ; failingCall++ {
		fs := cloneFS(original)
		var callCount atomic.Int64
		failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// Pebble ends the process when it cannot update its manifest.
			isManifestWrite := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(operation.Path, "state-")
			if !isManifestWrite && callCount.Add(1) == failingCall {
				return syscall.EMFILE
			}
			return nil
		}))
		disk, err := Open(buildOptions(failing, "/data"), testName, &setMachine{})
		require.NotErrorIs(t, err, ErrCorrupt, "call %d", failingCall)
		require.NotErrorIs(t, err, ErrEmpty, "call %d", failingCall)
		if err == nil {
			_ = disk.Close()
		}
		requireTestReplica(t, buildOptions(cloneFS(fs), "/data"))
		if callCount.Load() < failingCall {
			require.Greater(t, failingCall, int64(20))
			return
		}
	}
}

func TestStoreCompactsAfterOpen(t *testing.T) {
	options := buildOptions(vfs.NewMem(), "/data")
	createTestReplica(t, options)
	opened, err := openStore(options, "/data/replica/state-1", false)
	require.NoError(t, err)
	for range 8 {
		require.NoError(t, writeCheckpoint(opened.db, protocol.Checkpoint{}))
		require.NoError(t, opened.db.Flush())
	}
	require.Eventually(t, func() bool { return opened.db.Metrics().Compact.Count > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, opened.db.Close())
}

func TestLogMatchesModelAcrossPowerLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, base, term := vfs.NewCrashableMem(), protocol.Position{Term: 1, Index: 1}, uint64(1)
		require.NoError(t, createDirectory(fs, "/log"))
		require.NoError(t, createLog(buildOptions(fs, "/"), "/log", base, nil))
		var log *segmentLog
		var expected []*raftpb.Entry
		for range rapid.IntRange(1, 30).Draw(t, "write count") {
			if log == nil || rapid.IntRange(0, 4).Draw(t, "power loss") == 0 {
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(term, 0))})
				var err error
				log, err = openLog(fs, "/log", 600, false)
				require.NoError(t, err)
				require.NoError(t, log.pool.removeExcessSegments())
			}
			term++
			task := protocol.AppendTask{HardState: protocol.HardState{Term: term}}
			if droppedCount := rapid.IntRange(-1, len(expected)).Draw(t, "dropped count"); droppedCount < 0 {
				base, expected = protocol.Position{
					Term:  term,
					Index: base.Index + rapid.Uint64Range(1, 9).Draw(t, "snapshot distance"),
				}, nil
				task.Snapshot = &protocol.Snapshot{Checkpoint: protocol.Checkpoint{Applied: base}}
			} else if droppedCount > 0 {
				base, expected = protocol.GetPosition(expected[droppedCount-1]), expected[droppedCount:]
				task.TruncateIndex = base.Index
			}
			keptCount := rapid.IntRange(0, len(expected)).Draw(t, "kept count")
			for i := range rapid.IntRange(1, 8).Draw(t, "entry count") {
				task.Entries = append(task.Entries, buildEntry(term, base.Index+uint64(keptCount+i+1)))
			}
			expected = append(slices.Clone(expected[:keptCount]), task.Entries...)
			require.NoError(t, log.appendTask(task))
			log.EvictCache(base.Index + rapid.Uint64Range(0, 9).Draw(t, "evicted count"))

			require.Equal(t, base, log.state.Base)
			actual, err := log.Entries(base.Index+1, log.getLastIndexLocked()+1, math.MaxUint64)
			require.NoError(t, err)
			require.Len(t, actual, len(expected))
			for i := range actual {
				require.Equal(t, protocol.GetPosition(expected[i]), protocol.GetPosition(actual[i]))
				require.Equal(t, expected[i].GetData(), actual[i].GetData())
			}
		}
	})
}

func FuzzReceiveSnapshot(f *testing.F) {
	options := buildOptions(vfs.NewMem(), "/data")
	createTestReplica(f, options)
	disk, err := Open(options, testName, &setMachine{})
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, disk.Close()) })
	var valid bytes.Buffer
	require.NoError(f, disk.WriteSnapshot(&valid))
	f.Add(valid.Bytes())
	f.Add(valid.Bytes()[:valid.Len()/2])
	f.Add([]byte(streamMagic + "\x02\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		snapshot, err := disk.ReceiveSnapshot(bytes.NewReader(stream))
		require.Equal(t, bytes.HasPrefix(stream, valid.Bytes()), err == nil, "error: %v", err)
		if err == nil {
			require.NoError(t, disk.RemoveStore(snapshot.Generation))
		}
		generations, err := listNumberedFiles(options.FS, "/data/replica", storeNameFormat)
		require.NoError(t, err)
		require.Equal(t, []uint64{firstGeneration}, generations)
	})
}
