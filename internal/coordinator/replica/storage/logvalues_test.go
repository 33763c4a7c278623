package storage

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const (
	logDirectory = "/data/replica/log"
	// The first byte of a slotMachine command is its operation, and the next two are its key. The rest is its value.
	operationInsert, operationSet, operationSetShortLived, operationDelete = 'i', 's', 'l', 'd'
)

// slotMachine inserts, sets and deletes keys.
type slotMachine struct{ setMachine }

func applySlotCommand(batch kv.Batch, command []byte, commandIndex int) {
	key, value := command[1:3], command[3:]
	switch command[0] {
	case operationSet:
		batch.Set(key, value)
	case operationSetShortLived:
		batch.SetShortLived(key, value)
	case operationInsert:
		batch.Delete(key)
		batch.InsertFromCommand(key, value, commandIndex)
	default:
		batch.Delete(key)
	}
}

func (m *slotMachine) Apply(batch kv.Batch, commands [][]byte, commit func() error) ([]any, error) {
	for index, command := range commands {
		applySlotCommand(batch, command, index)
	}
	return make([]any, len(commands)), commit()
}

// slotReplica drives a Disk as a single node would, and keeps the expected contents.
type slotReplica struct {
	t                       require.TestingT
	options                 Options
	disk                    *Disk
	machine                 *slotMachine
	expected                kv.Memory
	lastIndex, flushedIndex uint64
}

func createSlotReplica(t require.TestingT, options Options) *slotReplica {
	require.NoError(t, createDirectory(options.FS, options.Directory))
	require.NoError(
		t,
		CreateInitialReplica(options, testName, Genesis{ClusterID: "test", Peers: []protocol.Peer{{Name: testName}}}),
	)
	created := &slotReplica{t: t, options: options, expected: kv.Memory{}}
	created.openDisk()
	return created
}

func (r *slotReplica) openDisk() {
	var err error
	r.machine = &slotMachine{}
	r.disk, err = Open(r.options, testName, r.machine)
	require.NoError(r.t, err)
	state := r.disk.GetState()
	r.lastIndex, r.flushedIndex = state.Last.Index, state.Checkpoint.Applied.Index
	entries, err := state.Log.Entries(r.flushedIndex+1, r.lastIndex+1, math.MaxUint64)
	require.NoError(r.t, err)
	_, err = r.disk.ApplyTask(protocol.ApplyTask{Entries: entries})
	require.NoError(r.t, err)
}

// commitCommands also truncates the log behind the last flush.
func (r *slotReplica) commitCommands(commands ...[]byte) {
	r.lastIndex++
	entries := []*raftpb.Entry{
		{Term: new(uint64(1)), Index: new(r.lastIndex), Data: protocol.EncodeBatch(protocol.Batch{Commands: commands})},
	}
	require.NoError(r.t, r.disk.AppendTask(protocol.AppendTask{
		Entries: entries, HardState: protocol.HardState{Term: 1, Commit: r.lastIndex}, TruncateIndex: r.flushedIndex,
	}))
	_, err := r.disk.ApplyTask(protocol.ApplyTask{Entries: entries})
	require.NoError(r.t, err)
	for index, command := range commands {
		applySlotCommand(r.expected, command, index)
	}
}

func (r *slotReplica) flushStore() {
	require.NoError(r.t, r.disk.FlushStore())
	r.flushedIndex = r.lastIndex
}

func (r *slotReplica) installSnapshot(stream []byte) {
	snapshot, err := r.disk.ReceiveSnapshot(bytes.NewReader(stream))
	require.NoError(r.t, err)
	require.NoError(
		r.t,
		r.disk.AppendTask(
			protocol.AppendTask{Snapshot: &snapshot, HardState: protocol.HardState{Term: 1, Commit: snapshot.Applied.Index}},
		),
	)
	_, err = r.disk.ApplyTask(protocol.ApplyTask{Snapshot: &snapshot})
	require.NoError(r.t, err)
	r.lastIndex, r.flushedIndex = snapshot.Applied.Index, snapshot.Applied.Index
}

func (r *slotReplica) countSegments() int {
	sequences, err := listNumberedFiles(r.options.FS, logDirectory, segmentNameFormat)
	require.NoError(r.t, err)
	return len(sequences)
}

func readAllKeys(t require.TestingT, reader kv.Reader) kv.Memory {
	contents := kv.Memory{}
	require.NoError(t, reader.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		contents.Set(key, value)
		return true
	}))
	return contents
}

func buildSlotCommand(operation, keyNumber byte, value []byte) []byte {
	return append(append([]byte{operation}, expandKey(keyNumber)...), value...)
}

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestValuesInTheLogSurviveFlushesPowerLossesAndSnapshots(t *testing.T) {
	for _, operations := range []string{"iiisd", "illsd"} {
		t.Run(operations, func(t *testing.T) { checkValuesSurvive(t, operations) })
	}
}

// checkValuesSurvive draws each command's operation from the 5 bytes of operations.
func checkValuesSurvive(t *testing.T, operations string) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		tested := createSlotReplica(t, buildOptions(fs, "/data"))
		defer func() { require.NoError(t, tested.disk.Close()) }()
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		commitEntries := func(t *rapid.T) {
			for range rapid.IntRange(1, 24).Draw(t, "entry count") {
				commands := make([][]byte, 1+random.IntN(3))
				for i := range commands {
					// High keys are rarely written, so their values outlive their segments.
					value := bytes.Repeat(fmt.Append(nil, random.Uint32()), 1+random.IntN(20))
					commands[i] = buildSlotCommand(operations[random.IntN(5)], byte(min(12, random.ExpFloat64()*3)), value)
				}
				tested.commitCommands(commands...)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"commit": commitEntries,
			"flush":  func(*rapid.T) { tested.flushStore() },
			"drain":  func(t *rapid.T) { require.NoError(t, tested.disk.store.Load().drainBuffer()) },
			"power loss": func(t *rapid.T) {
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
				require.NoError(t, tested.disk.Close())
				tested.options.FS = fs
				tested.openDisk()
			},
			"snapshot": func(t *rapid.T) {
				var stream bytes.Buffer
				require.NoError(t, tested.disk.WriteSnapshot(&stream))
				tested.installSnapshot(stream.Bytes())
			},
			"": func(t *rapid.T) {
				requireSameReads(t, tested.expected, tested.machine.store)
				require.Equal(t, tested.expected, readAllKeys(t, tested.machine.store))
			},
		})
	})
}

func TestSnapshotKeepsItsValuesWhileTheirSegmentsAreReplaced(t *testing.T) {
	tested := createSlotReplica(t, buildOptions(vfs.NewMem(), "/data"))
	replaceValues := func(content byte) {
		for keyNumber := range byte(3) {
			tested.commitCommands(buildSlotCommand(operationInsert, keyNumber, bytes.Repeat([]byte{content}, streamBufferBytes)))
		}
		tested.flushStore()
	}
	replaceValues(0)
	expected := maps.Clone(tested.expected)
	var stream bytes.Buffer
	require.NoError(t, tested.disk.WriteSnapshot(writerFunc(func(data []byte) (int, error) {
		for content := range byte(maxSpareCount) {
			replaceValues(1 + content)
		}
		return stream.Write(data)
	})))
	require.NoError(t, tested.disk.Close())

	receiver := createSlotReplica(t, buildOptions(vfs.NewMem(), "/data"))
	receiver.installSnapshot(stream.Bytes())
	require.Equal(t, expected, readAllKeys(t, receiver.machine.store))
	require.NoError(t, receiver.disk.Close())
}

func TestLongLivedValuesPinABoundedNumberOfSegments(t *testing.T) {
	tested := createSlotReplica(t, buildOptions(vfs.NewMem(), "/data"))
	for keyNumber := range byte(200) {
		tested.commitCommands(
			buildSlotCommand(operationInsert, keyNumber, []byte{keyNumber}),
			buildSlotCommand(operationInsert, 255, make([]byte, 600)),
		)
		tested.flushStore()
	}
	require.Less(t, tested.countSegments(), maxSpareCount+extraPinnedCount+8)
	require.Equal(t, tested.expected, readAllKeys(t, tested.machine.store))
	require.NoError(t, tested.disk.Close())
}

func TestAppendLeavesTheDeletionOfSegmentsToTheBackground(t *testing.T) {
	options := buildOptions(vfs.NewMem(), "/data")
	var deferred []func() error
	options.RunInBackground = func(work func() error) { deferred = append(deferred, work) }
	tested := createSlotReplica(t, options)
	for range 3 * maxSpareCount {
		tested.commitCommands(buildSlotCommand(operationSet, 0, make([]byte, 600)))
	}
	tested.flushStore()
	tested.commitCommands(buildSlotCommand(operationSet, 0, []byte{1}))
	require.Greater(t, tested.countSegments(), 3*maxSpareCount)
	require.Len(t, deferred, 1)
	require.NoError(t, deferred[0]())
	require.Equal(t, maxSpareCount+1, tested.countSegments())
	require.NoError(t, tested.disk.Close())
}

// createReplicaWithRetiredValue leaves one value in a segment that the log no longer needs, and returns the value.
func createReplicaWithRetiredValue(t *testing.T, options Options) (value []byte) {
	value = []byte("a value that only the log holds")
	created := createSlotReplica(t, options)
	created.commitCommands(buildSlotCommand(operationInsert, 0, value))
	for range 6 {
		created.commitCommands(buildSlotCommand(operationSet, 1, make([]byte, 600)))
		created.flushStore()
	}
	require.NoError(t, created.disk.Close())
	return value
}

func TestEveryReleaseOpensFormatVersion2(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version-2")))
	tested := &slotReplica{t: t, options: buildOptions(vfs.Default, directory)}
	tested.openDisk()
	value, err := tested.machine.store.Get(expandKey(0))
	require.NoError(t, err)
	require.Equal(t, "a value that only the log holds", string(value))
	require.NoError(t, tested.disk.Close())
}

func TestDamagedOrMissingSegmentWithAValueIsCorrupt(t *testing.T) {
	options := buildOptions(vfs.NewMem(), "/data")
	value, path := createReplicaWithRetiredValue(t, options), getSegmentPath(options.FS, logDirectory, 2)
	rewriteFile(t, options.FS, path, func(data []byte) []byte { data[bytes.Index(data, value)] ^= 1; return data })
	var reported error
	options.OnBackgroundError = func(err error) { reported = err }
	tested := &slotReplica{t: t, options: options}
	tested.openDisk()
	_, err := tested.machine.store.Get(expandKey(0))
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, reported, ErrCorrupt)
	require.ErrorIs(t, tested.disk.WriteSnapshot(new(bytes.Buffer)), ErrCorrupt)
	require.NoError(t, tested.disk.Close())

	require.NoError(t, options.FS.Remove(path))
	_, err = Open(options, testName, &slotMachine{})
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestDeletedValueLeavesTheLogFiles(t *testing.T) {
	options := buildOptions(vfs.Default, t.TempDir())
	tested, deleted := createSlotReplica(t, options), []byte("the row of a removed studio")
	// The value lies beyond the length that any later segment reaches.
	tested.commitCommands(buildSlotCommand(operationInsert, 0, append(make([]byte, 10*options.SegmentBytes), deleted...)))
	tested.commitCommands(buildSlotCommand(operationDelete, 0, nil))
	for range maxSpareCount + 1 {
		tested.flushStore()
		tested.commitCommands(buildSlotCommand(operationSet, 1, make([]byte, options.SegmentBytes)))
	}
	require.NoError(t, tested.disk.Close())
	paths, err := filepath.Glob(options.joinPath(replicaName, logName, "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, bytes.Contains(data, deleted), "%s holds the deleted value", path)
	}
}
