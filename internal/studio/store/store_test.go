package store

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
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
	return &storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7, Request: &apiv1.MixRequest{Id: "coats"}}, Status: &apiv1.MixStatus{State: state}}}
}

func fillLiveMix(t *testing.T, store *Store) {
	require.NoError(t, store.PutMix(newRecord(apiv1.MixState_MIX_STATE_RUNNING), true))
	require.NoError(t, store.PutVersion(7, 1, &apiv1.GetVersionsResponse{}))
	require.NoError(t, store.PutDelta(7, &storepb.Delta{Payload: []byte("delta")}))
	require.NoError(t, store.PutGenerator(7, &storepb.Generator{Generator: []byte("generator")}))
}

func listPrefixes(t *testing.T, store *Store) (prefixes string) {
	require.NoError(t, store.ExportRecords(func(key, _ []byte) error {
		prefixes += string(key[0])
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
	require.NoError(t, store.PutBase("model", []byte("unsynced")))
	require.NoError(t, store.SyncThrough(writeCount))
	require.Equal(t, "dgilmv", listPrefixes(t, openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))))
}

func TestSyncedWritesSurvivePowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openTestStore(t, fileSystem)
	fillLiveMix(t, store)
	require.NoError(t, store.Sync())
	require.NoError(t, store.PutBase("model", []byte("unsynced")))

	recovered := openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, "dgilmv", listPrefixes(t, recovered))
	generator, err := recovered.GetGenerator(7)
	require.NoError(t, err)
	require.Equal(t, "generator", string(generator.GetGenerator()))
}

func TestOnlyDeletionRemovesGenerator(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	fillLiveMix(t, store)
	ended := newRecord(apiv1.MixState_MIX_STATE_CANCELLED)
	require.NoError(t, store.PutMix(ended, true))
	require.Equal(t, "gim", listPrefixes(t, store))
	ended.IsDeleted = true
	require.NoError(t, store.PutMix(ended, true))
	require.Equal(t, "im", listPrefixes(t, store))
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
	require.NoError(t, store.putNumber([]byte{prefixFormat}, FormatVersion+1))
	require.NoError(t, store.Close())
	_, err = Open(fileSystem, "store", "studio-a", discardLogger)
	require.ErrorContains(t, err, "format version 2 is newer")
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
	require.Equal(t, "deegilmv", listPrefixes(t, store))
}

func TestInterruptedWriteIsNotTakenForCorruption(t *testing.T) {
	for seed := range uint64(20) {
		fileSystem := vfs.NewCrashableMem()
		store := openTestStore(t, fileSystem)
		fillLiveMix(t, store)
		require.NoError(t, store.Sync())
		for range 5 + seed {
			require.NoError(t, store.PutBase("model", make([]byte, 20<<10)))
		}
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: rand.New(rand.NewPCG(seed, 0))})
		generator, err := openTestStore(t, crashed).GetGenerator(7)
		require.NoError(t, err)
		require.NotNil(t, generator)
	}
}

// corruptFile inverts one byte, at a quarter of the length, of the largest file whose name has the suffix.
func corruptFile(t *testing.T, directory, suffix string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"+suffix))
	require.NoError(t, err)
	var largestPath string
	var largest []byte
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(contents) > len(largest) {
			largestPath, largest = path, contents
		}
	}
	largest[len(largest)/4] ^= 0xff
	require.NoError(t, os.WriteFile(largestPath, largest, 0o600))
}

func writeGenerators(t *testing.T, directory string) *Store {
	store, err := Open(vfs.Default, directory, "studio-a", discardLogger)
	require.NoError(t, err)
	for mix := range uint64(8) {
		generator := make([]byte, 16<<10)
		_, _ = rand.NewChaCha8([32]byte{byte(mix)}).Read(generator)
		require.NoError(t, store.PutGenerator(mix, &storepb.Generator{Generator: generator}))
		require.NoError(t, store.Sync())
	}
	return store
}

func TestCorruptLogIsNotTakenForAnInterruptedWrite(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, writeGenerators(t, directory).Close())
	corruptFile(t, directory, ".log")
	_, err := Open(vfs.Default, directory, "studio-a", discardLogger)
	require.ErrorContains(t, err, "is corrupt; move it away")
}

func TestCorruptTableIsAnErrorAndNotAPanic(t *testing.T) {
	directory := t.TempDir()
	store := writeGenerators(t, directory)
	require.NoError(t, store.database.Flush())
	require.NoError(t, store.Close())
	corruptFile(t, directory, ".sst")
	store, err := Open(vfs.Default, directory, "studio-a", discardLogger)
	if err == nil {
		defer store.Close()
		err = store.ExportRecords(func(_, _ []byte) error { return nil })
	}
	require.ErrorContains(t, err, "checksum mismatch")
}
