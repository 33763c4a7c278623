package storage

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// crashValueBytes makes a log write span several of the 4 KiB blocks that a power loss keeps or drops independently.
const crashValueBytes = 5000

// crashImage is a disk as a crash left it.
type crashImage struct {
	fs                *vfs.MemFS
	description       string
	acknowledgedIndex uint64
}

// crashRecorder takes crash images before every call that changes its file system.
type crashRecorder struct {
	*vfs.MemFS
	t                 *testing.T
	acknowledgedIndex atomic.Uint64
	// onTableCreation, if set, is called once, before Pebble creates its next table.
	onTableCreation atomic.Pointer[func()]

	mutex      sync.Mutex // guards the fields below
	random     *rand.Rand
	images     []crashImage
	reuseCount int
}

func (r *crashRecorder) recordCall(call errorfs.Op) error {
	acknowledgedIndex := r.acknowledgedIndex.Load()
	if call.Kind == errorfs.OpCreate && strings.HasSuffix(call.Path, ".sst") {
		if callback := r.onTableCreation.Swap(nil); callback != nil {
			(*callback)()
		}
	}
	if acknowledgedIndex == 0 || call.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, percent := range []int{0, 50, 100} {
		r.images = append(r.images, crashImage{
			fs: r.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: r.random}), acknowledgedIndex: acknowledgedIndex,
			description: fmt.Sprintf("%d%% of the unsynced data before call %v on %s", percent, call.Kind, call.Path),
		})
	}
	return nil
}

// Lock and ReuseForWrite of MemFS take a read lock twice, so they would deadlock with a concurrent CrashClone.

func (r *crashRecorder) Lock(path string) (io.Closer, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.MemFS.Lock(path)
}

func (r *crashRecorder) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if strings.HasPrefix(oldPath, logDirectory) {
		r.reuseCount++
	}
	return r.MemFS.ReuseForWrite(oldPath, newPath, category)
}

// flushDuring calls work after the flush has drained the write buffer, and before that is durable.
func (r *crashRecorder) flushDuring(tested *slotReplica, work func()) {
	isPaused, isResumed, flushed := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	r.onTableCreation.Store(new(func() {
		close(isPaused)
		<-isResumed
	}))
	flushedIndex := tested.lastIndex
	go func() { flushed <- tested.disk.FlushStore() }()
	<-isPaused
	work()
	close(isResumed)
	require.NoError(r.t, <-flushed)
	tested.flushedIndex = flushedIndex
}

func TestCrashAtEveryCallLosesNoAcknowledgedValue(t *testing.T) {
	recorder := &crashRecorder{t: t, MemFS: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 0))}
	recorder.UseWindowsSemantics(true)
	options := buildOptions(errorfs.Wrap(recorder, errorfs.InjectorFunc(recorder.recordCall)), "/data")
	options.SegmentBytes = 3 * crashValueBytes / 2
	tested := createSlotReplica(t, options)
	expectedByIndex := map[uint64]kv.Memory{tested.lastIndex: {}}
	recorder.acknowledgedIndex.Store(tested.lastIndex)
	// Each value has its own key, and a longer lifetime than its log entry.
	commitValues := func(count int) {
		for range count {
			keyNumber := byte(tested.lastIndex)
			tested.commitCommands(
				buildSlotCommand(operationInsert, keyNumber, bytes.Repeat([]byte{keyNumber}, crashValueBytes)),
				buildSlotCommand(operationDelete, keyNumber-7, nil),
			)
			expectedByIndex[tested.lastIndex] = maps.Clone(tested.expected)
			recorder.acknowledgedIndex.Store(tested.lastIndex)
		}
	}
	for range 3 {
		commitValues(4)
		recorder.flushDuring(tested, func() { commitValues(4) })
	}
	var stream bytes.Buffer
	require.NoError(t, tested.disk.WriteSnapshot(&stream))
	tested.installSnapshot(stream.Bytes())
	commitValues(4)
	require.NoError(t, tested.disk.Close())
	tested.openDisk()
	require.NoError(t, tested.disk.Close())

	require.GreaterOrEqual(t, recorder.reuseCount, 3)
	for _, image := range recorder.images {
		recovered := &slotReplica{t: describedT{t, image.description}, options: options}
		recovered.options.FS = image.fs
		recovered.openDisk()
		require.GreaterOrEqual(recovered.t, recovered.lastIndex, image.acknowledgedIndex)
		require.True(
			recovered.t,
			maps.EqualFunc(expectedByIndex[recovered.lastIndex], readAllKeys(recovered.t, recovered.machine.store), bytes.Equal),
		)
		require.NoError(recovered.t, recovered.disk.Close())
	}
	t.Logf("opened %d crash images", len(recorder.images))
}

func TestFlushKeepsTheSegmentsThatALaterDrainHasEmptied(t *testing.T) {
	recorder := &crashRecorder{t: t, MemFS: vfs.NewCrashableMem()}
	tested := createSlotReplica(t, buildOptions(errorfs.Wrap(recorder, errorfs.InjectorFunc(recorder.recordCall)), "/data"))
	tested.commitCommands(buildSlotCommand(operationInsert, 0, make([]byte, 600)))
	recorder.flushDuring(tested, func() {
		tested.commitCommands(buildSlotCommand(operationDelete, 0, nil))
		require.NoError(t, tested.disk.WriteSnapshot(io.Discard))
	})
	for range 6 {
		tested.commitCommands(buildSlotCommand(operationSet, 1, make([]byte, 600)))
	}
	tested.options.FS = recorder.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, tested.disk.Close())
	tested.openDisk()
	require.Equal(t, tested.expected, readAllKeys(t, tested.machine.store))
	require.NoError(t, tested.disk.Close())
}

// describedT adds a description to each failure.
type describedT struct {
	*testing.T
	description string
}

func (t describedT) Errorf(format string, values ...any) {
	t.T.Errorf("%s: %s", t.description, fmt.Sprintf(format, values...))
}

func TestStoreIsUsableWhileASnapshotReplacesIt(t *testing.T) {
	tested := createSlotReplica(t, buildOptions(vfs.NewMem(), "/data"))
	var isDone atomic.Bool
	var users sync.WaitGroup
	for _, useStore := range []func() error{tested.disk.FlushStore, func() error { return tested.disk.WriteSnapshot(io.Discard) }} {
		users.Go(func() {
			for !isDone.Load() {
				tested.disk.MeasureStoreBytes()
				if err := useStore(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for keyNumber := range byte(20) {
		tested.commitCommands(buildSlotCommand(operationInsert, keyNumber, make([]byte, 600)))
		var stream bytes.Buffer
		require.NoError(t, tested.disk.WriteSnapshot(&stream))
		tested.installSnapshot(stream.Bytes())
	}
	isDone.Store(true)
	users.Wait()
	require.Equal(t, tested.expected, readAllKeys(t, tested.machine.store))
	require.NoError(t, tested.disk.Close())
}

func TestValueThatIsReplacedWhileItMovesKeepsItsNewContents(t *testing.T) {
	var onRead atomic.Pointer[func()]
	tested := createSlotReplica(t, buildOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(call errorfs.Op) error {
		if call.Kind == errorfs.OpFileReadAt && strings.HasPrefix(call.Path, logDirectory) {
			if callback := onRead.Swap(nil); callback != nil {
				(*callback)()
			}
		}
		return nil
	})), "/data"))
	insertValues := func(content byte) {
		for keyNumber := range byte(2 * extraPinnedCount) {
			tested.commitCommands(
				buildSlotCommand(operationInsert, keyNumber, []byte{content}),
				buildSlotCommand(operationSet, 255, make([]byte, 600)),
			)
		}
	}
	insertValues(1)
	onRead.Store(new(func() { insertValues(2) }))
	require.NoError(t, tested.disk.FlushStore())
	require.Nil(t, onRead.Load())
	require.Equal(t, tested.expected, readAllKeys(t, tested.machine.store))
	require.NoError(t, tested.disk.Close())
}

func TestSegmentThatIsTakenForReuseCannotBePinned(t *testing.T) {
	options := buildOptions(vfs.NewMem(), "/data")
	createTestReplica(t, options)
	pool, err := newSegmentPool(options.FS, logDirectory, 2)
	require.NoError(t, err)
	_, err = pool.pinSegment(pool.takeSpare(2))
	require.ErrorIs(t, err, errSegmentRemoved)
}
