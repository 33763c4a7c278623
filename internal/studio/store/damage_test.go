package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/pebblelog"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const storedMixCount = 12

func openDiskStore(t *testing.T, stateDirectory string) *Store {
	store, err := Open(vfs.Default, filepath.Join(stateDirectory, "store"), "studio-a", discardLogger)
	require.NoError(t, err)
	return store
}

// newStoredMix returns items that are large enough to fill several blocks of a table and of a log.
func newStoredMix(number uint64) (*storepb.MixRecord, *storepb.Generator, *apiv1.LedgerEntry) {
	random := make([]byte, 6<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(random)
	record := newRecord(apiv1.MixState_MIX_STATE_COMPLETE)
	record.Mix.Spec.Number, record.Mix.Spec.Request.Id = number, fmt.Sprint("mix-", number)
	record.Name, record.Generator = fmt.Sprint("name ", number), &apiv1.GeneratorInfo{Version: 3}
	return record, &storepb.Generator{
			Info:      record.GetGenerator(),
			Generator: random,
		}, &apiv1.LedgerEntry{
			Mix:    number,
			Digest: random,
		}
}

// writeState leaves half of the mixes in a table, and the other half in the log.
func writeState(t *testing.T) string {
	directory := t.TempDir()
	store := openDiskStore(t, directory)
	for number := uint64(1); number <= storedMixCount; number++ {
		record, generator, entry := newStoredMix(number)
		require.NoError(
			t,
			errors.Join(store.Generators.PutGenerator(record, generator), store.PutMix(record), store.PutLedgerEntry(entry, number)),
		)
		require.NoError(t, store.Sync())
		if number == storedMixCount/2 {
			require.NoError(t, store.pebble.Flush())
		}
	}
	require.NoError(t, store.Close())
	return directory
}

func createVersion1Database(t *testing.T, directory string) *pebble.DB {
	options := &pebble.Options{FormatMajorVersion: pebble.FormatWALSyncChunks, Logger: pebblelog.New(discardLogger)}
	database, err := pebble.Open(filepath.Join(directory, "store"), options)
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte{prefixFormat}, []byte{1}, nil))
	require.NoError(t, errors.Join(database.Set([]byte{prefixOwner}, []byte("studio-a"), nil), database.Flush()))
	return database
}

func writeVersion1State(t *testing.T) string {
	directory := t.TempDir()
	database := createVersion1Database(t, directory)
	setMessage := func(key []byte, message proto.Message) {
		value, err := proto.Marshal(message)
		require.NoError(t, errors.Join(err, database.Set(key, value, pebble.Sync)))
	}
	for number := uint64(1); number <= storedMixCount; number++ {
		record, generator, entry := newStoredMix(number)
		setMessage(makeKey(prefixMix, number), record)
		setMessage(makeKey(prefixVersion1Generator, number), generator)
		setMessage(makeKey(prefixLedger, 0, number), entry)
		if number == storedMixCount/2 {
			require.NoError(t, database.Flush())
		}
	}
	require.NoError(t, database.Close())
	return directory
}

// countLostItems also requires that no remaining item is wrong.
func countLostItems(t *testing.T, store *Store) (recordCount, generatorCount int) {
	recordCount = storedMixCount
	require.NoError(t, store.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
		_, _, expected := newStoredMix(entry.GetMix())
		require.True(t, proto.Equal(expected, entry))
		recordCount--
		return nil
	}))
	for number := uint64(1); number <= storedMixCount; number++ {
		expectedRecord, expectedGenerator, _ := newStoredMix(number)
		found, err := store.FindMix(expectedRecord.GetMix().GetSpec().GetRequest().GetId())
		require.NoError(t, err)
		record, err := store.GetMix(found)
		require.NoError(t, err)
		if record.GetName() != expectedRecord.GetName() {
			require.Nil(t, record)
			recordCount++
		}
		generator, err := store.Generators.GetGenerator(number)
		require.NoError(t, err)
		if !proto.Equal(expectedGenerator, generator) {
			require.Nil(t, generator)
			generatorCount++
		}
	}
	return recordCount, generatorCount
}

func invertByte(t *testing.T, path string, fraction float64) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[int(fraction*float64(len(contents)))] ^= 0xff
	require.NoError(t, os.WriteFile(path, contents, 0o600))
}

// visitDamagedCopies opens copies of the state, each with one inverted byte, in each file of the database and in one generator.
func visitDamagedCopies(t *testing.T, original string, visit func(store *Store, description string)) {
	const offsetsPerFile = 6
	paths, err := fs.Glob(os.DirFS(original), "store/*")
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	for _, path := range append(paths, "generators/3") {
		if info, err := os.Stat(filepath.Join(original, path)); err != nil || info.Size() == 0 {
			continue
		}
		for i := range offsetsPerFile {
			directory, fraction := t.TempDir(), (float64(i)+random.Float64())/offsetsPerFile
			require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
			invertByte(t, filepath.Join(directory, path), fraction)
			store := openDiskStore(t, directory)
			visit(store, fmt.Sprintf("%s at %.4f of its size", path, fraction))
			require.NoError(t, store.Close())
		}
	}
}

func TestDamagedByteCostsAtMostOneItem(t *testing.T) {
	t.Parallel()
	visitDamagedCopies(t, writeState(t), func(store *Store, description string) {
		recordCount, generatorCount := countLostItems(t, store)
		require.LessOrEqual(t, recordCount+generatorCount, 1, description)
	})
}

func TestDamagedByteOfVersion1CostsAtMostOneGenerator(t *testing.T) {
	t.Parallel()
	original := writeVersion1State(t)
	visitDamagedCopies(t, original, func(store *Store, description string) {
		_, generatorCount := countLostItems(t, store)
		require.LessOrEqual(t, generatorCount, 1, description)
	})
	store := openDiskStore(t, original)
	defer store.Close()
	recordCount, generatorCount := countLostItems(t, store)
	require.Zero(t, recordCount+generatorCount)
}

func TestOpenStoreRebuildsItself(t *testing.T) {
	directory := writeState(t)
	store := openDiskStore(t, directory)
	defer store.Close()
	require.NoError(t, store.pebble.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	tables, err := filepath.Glob(filepath.Join(directory, "store", "*.sst"))
	require.NoError(t, err)
	damaged := store.pebble
	invertByte(t, slices.Max(tables), 0.5)
	recordCount, generatorCount := countLostItems(t, store)
	require.LessOrEqual(t, recordCount+generatorCount, 1)
	require.NotSame(t, damaged, store.pebble)
}

func TestGeneratorsRestoreTheirMixesWithoutTheDatabase(t *testing.T) {
	directory := writeState(t)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "store")))
	store := openDiskStore(t, directory)
	defer store.Close()
	recordCount, generatorCount := countLostItems(t, store)
	require.Equal(t, storedMixCount, recordCount, "only the ledger entries are lost")
	require.Zero(t, generatorCount)
}

func TestInterruptedRebuildIsRepeated(t *testing.T) {
	for _, directory := range []string{writeState(t), writeVersion1State(t)} {
		database := filepath.Join(directory, "store")
		require.NoError(t, errors.Join(os.Rename(database, database+sourceSuffix), os.Mkdir(database, 0o700)))
		store := openDiskStore(t, directory)
		recordCount, generatorCount := countLostItems(t, store)
		require.Zero(t, recordCount+generatorCount)
		require.NoError(t, store.Close())
		require.NoDirExists(t, database+sourceSuffix)
	}
}

func TestOnlyADamagedDatabaseOfVersion1IsKept(t *testing.T) {
	for _, pattern := range []string{"none", "*.log", "*.sst"} {
		directory := writeVersion1State(t)
		paths, err := filepath.Glob(filepath.Join(directory, "store", pattern))
		require.NoError(t, err)
		if len(paths) > 0 {
			invertByte(t, slices.Max(paths), 0.5)
		}
		require.NoError(t, openDiskStore(t, directory).Close())
		_, err = os.Stat(filepath.Join(directory, "store"+version1CopySuffix))
		require.Equal(t, pattern != "none", err == nil, pattern)
	}
}

func TestDamagedTableMetadataOfVersion1CostsNoGenerator(t *testing.T) {
	t.Parallel()
	const metadataBytes, offsetStep = 800, 53 // The index, the properties and the footer end a table.
	original := writeVersion1State(t)
	for offset := 1; offset < metadataBytes; offset += offsetStep {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		tables, err := filepath.Glob(filepath.Join(directory, "store", "*.sst"))
		require.NoError(t, err)
		info, err := os.Stat(slices.Max(tables))
		require.NoError(t, err)
		invertByte(t, slices.Max(tables), 1-float64(offset)/float64(info.Size()))
		store := openDiskStore(t, directory)
		_, generatorCount := countLostItems(t, store)
		require.NoError(t, store.Close())
		require.Zero(t, generatorCount, "%d bytes before the end", offset)
	}
}

// A compaction sets sequence numbers to 0, so the flushed logs that Pebble keeps for reuse appear newer than the tables.
func TestMigrationIgnoresFlushedAndRecycledLogs(t *testing.T) {
	directory := t.TempDir()
	database := createVersion1Database(t, directory)
	record, _, _ := newStoredMix(1)
	for _, writeCount := range []int{40, 1, 1, 1} {
		for range writeCount {
			record.Name += "+"
			value, err := proto.Marshal(record)
			require.NoError(t, errors.Join(err, database.Set(makeKey(prefixMix, 1), value, pebble.Sync)))
		}
		require.NoError(t, database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	}
	require.NoError(t, database.Close())
	logs, err := fs.Glob(os.DirFS(directory), "store/*.log")
	require.NoError(t, err)
	require.Greater(t, len(logs), 1)
	for _, log := range logs {
		damaged := t.TempDir()
		require.NoError(t, os.CopyFS(damaged, os.DirFS(directory)))
		invertByte(t, filepath.Join(damaged, log), 0)
		// Pebble deletes the flushed logs if it can open the database. A rebuild that has begun does not open it.
		require.NoError(t, os.Rename(filepath.Join(damaged, "store"), filepath.Join(damaged, "store"+sourceSuffix)))
		store := openDiskStore(t, damaged)
		migrated, err := store.GetMix(1)
		require.NoError(t, errors.Join(err, store.Close()))
		require.Equal(t, record.GetName(), migrated.GetName(), log)
	}
}
