package store

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

var discardLogger = slog.New(slog.DiscardHandler)

func openTestStore(t *testing.T, fileSystem vfs.FS) *Store {
	store, err := Open(fileSystem, "/home/state/store", "studio-a", discardLogger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func newRecord(state apiv1.MixState) *storepb.MixRecord {
	request := &apiv1.MixRequest{Id: "coats", Cohort: []*apiv1.Share{{Studio: "studio-a"}, {Studio: "studio-b"}}}
	return &storepb.MixRecord{
		Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7, Request: request}, Status: &apiv1.MixStatus{State: state}},
	}
}

func fillLiveMix(t *testing.T, store *Store) {
	require.NoError(t, store.PutMix(newRecord(apiv1.MixState_MIX_STATE_RUNNING)))
	require.NoError(t, store.PutVersion(7, 1, &apiv1.GetVersionsResponse{}))
	require.NoError(t, store.PutDelta(7, &storepb.Delta{Payload: []byte("delta")}))
	require.NoError(t, store.PutTrainingState(7, &storepb.TrainingState{}))
}

func listPrefixes(t *testing.T, store *Store) (prefixes string) {
	require.NoError(t, visitRawRange(store.pebble, keyRange{}, func(key, _ []byte) error {
		if len(key) > 1 {
			prefixes += string(key[0])
		}
		return nil
	}))
	return prefixes
}

func TestSyncThroughSyncsOnlyWhatNoEarlierSyncCovered(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openTestStore(t, fileSystem)
	fillLiveMix(t, store)
	writeCount := store.GetWriteCount()
	require.NoError(t, store.SyncThrough(writeCount))
	require.NoError(t, store.PutDelta(8, &storepb.Delta{Payload: []byte("unsynced")}))
	require.NoError(t, store.SyncThrough(writeCount))
	require.Equal(t, "dilmtv", listPrefixes(t, openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))))
}

func TestSyncIsNoWriteThatNeedsAnotherSync(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	fillLiveMix(t, store)
	writeCount := store.GetWriteCount()
	require.NoError(t, store.SyncThrough(writeCount))
	require.Equal(t, writeCount, store.GetWriteCount())
}

func TestSyncedWritesSurvivePowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openTestStore(t, fileSystem)
	fillLiveMix(t, store)
	require.NoError(t, store.Sync())
	require.NoError(t, store.PutDelta(8, &storepb.Delta{Payload: []byte("unsynced")}))

	recovered := openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, "dilmtv", listPrefixes(t, recovered))
}

func TestOnlyDeletionRemovesGeneratorAndWarmStarts(t *testing.T) {
	store := openDiskStore(t, t.TempDir())
	defer store.Close()
	fillLiveMix(t, store)
	ended := newRecord(apiv1.MixState_MIX_STATE_CANCELLED)
	require.NoError(t, store.Generators.PutGenerator(ended, &storepb.Generator{Generator: []byte("generator")}))
	require.NoError(t, store.Generators.PutWarmStarts(7, [][]byte{[]byte("warm start")}))
	for _, ended.IsDeleted = range []bool{false, true} {
		require.NoError(t, store.PutMix(ended))
		require.Equal(t, "im", listPrefixes(t, store))
		stored, err := store.Generators.GetGenerator(7)
		require.NoError(t, err)
		require.Equal(t, ended.GetIsDeleted(), stored == nil)
		require.Equal(t, ended.GetIsDeleted(), store.Generators.GetWarmStarts(7) == nil)
	}
}

func TestCheckpointReplacesEarlierVersions(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	for version := range uint32(5) {
		require.NoError(t, store.PutVersion(7, version, &apiv1.GetVersionsResponse{}))
	}
	require.NoError(t, store.PutVersion(7, 5, &apiv1.GetVersionsResponse{Checkpoint: &apiv1.Checkpoint{}}))
	require.Equal(t, "v", listPrefixes(t, store))
}

func TestLocalMixesAreListedByTime(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	expected := []uint64{FirstLocalMix + 2, 2, FirstLocalMix + 1, 1, FirstLocalMix}
	for i, number := range expected {
		record := newRecord(apiv1.MixState_MIX_STATE_COMPLETE)
		record.Mix.Spec.Number, record.Mix.Spec.CreatedUnixMs, record.Name = number, int64(
			100-i,
		), strings.Repeat(
			"n",
			pageBytes/2,
		)
		require.NoError(t, store.PutMix(record))
	}
	for limit := 1; limit <= len(expected); limit++ {
		var numbers []uint64
		require.NoError(t, store.VisitMixes(func(record *storepb.MixRecord) error {
			if numbers = append(numbers, record.GetMix().GetSpec().GetNumber()); len(numbers) == limit {
				return ErrStop
			}
			return nil
		}))
		require.Equal(t, expected[:limit], numbers)
	}
}

func TestOpenRefusesOtherOwnerAndNewerFormat(t *testing.T) {
	fileSystem := vfs.NewMem()
	store, err := Open(fileSystem, "store", "studio-a", discardLogger)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	_, err = Open(fileSystem, "store", "studio-b", discardLogger)
	require.ErrorContains(t, err, "belongs to studio-a")

	store, err = Open(fileSystem, "store", "studio-a", discardLogger)
	require.NoError(t, err)
	require.NoError(t, store.pebble.Set([]byte{prefixFormat}, []byte{FormatVersion + 1}, nil))
	require.NoError(t, store.Close())
	_, err = Open(fileSystem, "store", "studio-a", discardLogger)
	require.ErrorContains(t, err, "format version 5 is newer")
}

// writeUntilFailure writes as an HTTP handler would, whose panics are recovered.
func writeUntilFailure(t *testing.T, cause error) {
	failure := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return cause
		}
		return nil
	})}
	store, err := Open(errorfs.Wrap(vfs.NewMem(), failure), "store", "studio-a", slog.Default())
	require.NoError(t, err)
	failure.On()
	defer func() { _ = recover() }()
	_ = store.Sync()
}

func TestFailedWriteEndsTheProcessWithAMessage(t *testing.T) {
	const variable = "SKETCHMIX_TEST_WRITE_ERROR"
	causes := map[string]error{"the disk of the state directory is full": syscall.ENOSPC, syscall.EIO.Error(): syscall.EIO}
	if cause := causes[os.Getenv(variable)]; cause != nil {
		writeUntilFailure(t, cause)
		return
	}
	for expected := range causes {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), variable+"="+expected)
		output, err := child.CombinedOutput()
		require.EqualError(t, err, "exit status 1")
		require.Contains(t, string(output), expected)
	}
}

func TestPruningKeepsRecentAndNewestLedgerEntries(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	fillLiveMix(t, store)
	for unixMs := range int64(6) {
		require.NoError(t, store.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: unixMs}, 1))
	}
	pruneAndList := func(beforeUnixMs int64, keptCount int) (times []int64) {
		require.NoError(t, store.PruneLedger(beforeUnixMs, keptCount))
		require.NoError(t, store.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
			times = append(times, entry.GetUnixMs())
			return nil
		}))
		return times
	}
	require.Len(t, pruneAndList(100, 6), 6)
	require.Equal(t, []int64{2, 3, 4, 5}, pruneAndList(2, 1))
	require.Equal(t, []int64{4, 5}, pruneAndList(100, 2))
	require.Equal(t, "deeilmtv", listPrefixes(t, store))
}

func TestInterruptedWriteIsNotTakenForCorruption(t *testing.T) {
	for seed := range uint64(20) {
		fileSystem := vfs.NewCrashableMem()
		store := openTestStore(t, fileSystem)
		fillLiveMix(t, store)
		require.NoError(t, store.Sync())
		for range 5 + seed {
			require.NoError(t, store.PutDelta(8, &storepb.Delta{Payload: make([]byte, 20<<10)}))
		}
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: rand.New(rand.NewPCG(seed, 0))})
		record, err := openTestStore(t, crashed).GetMix(7)
		require.NoError(t, err)
		require.NotNil(t, record)
	}
}
