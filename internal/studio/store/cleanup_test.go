package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostManifestMarkerCostsNothing(t *testing.T) {
	for _, directory := range []string{writeState(t), writeVersion1State(t)} {
		markers, err := filepath.Glob(filepath.Join(directory, "store", "marker.manifest.*"))
		require.NoError(t, err)
		require.Len(t, markers, 1)
		require.NoError(t, os.Remove(markers[0]))
		store := openDiskStore(t, directory)
		recordCount, generatorCount := countLostItems(t, store)
		require.Zero(t, recordCount+generatorCount)
		require.NoError(t, store.Close())
	}
}

func TestOpenCompletesInterruptedRemovals(t *testing.T) {
	directory := writeState(t)
	store := openDiskStore(t, directory)
	record, generator, _ := newStoredMix(1)
	record.IsDeleted = true
	require.NoError(t, store.PutMix(record))
	require.NoError(t, store.Generators.PutGenerator(record, generator)) // The unlink was lost.
	require.NoError(t, store.Close())
	replaced := filepath.Join(directory, "store"+removedSuffix)
	require.NoError(t, os.Mkdir(replaced, 0o700))

	store = openDiskStore(t, directory)
	defer store.Close()
	require.False(t, store.Generators.HasGeneratorFile(1))
	require.True(t, store.Generators.HasGeneratorFile(2))
	require.NoDirExists(t, replaced)
}

func TestMixIDNeverMovesToAnotherNumber(t *testing.T) {
	store := openDiskStore(t, t.TempDir())
	defer store.Close()
	first, _, _ := newStoredMix(1)
	second, _, _ := newStoredMix(2)
	second.Mix.Spec.Request.Id = first.GetMix().GetSpec().GetRequest().GetId()
	require.NoError(t, store.PutMix(first))
	require.NoError(t, store.PutMix(second))
	number, err := store.FindMix("mix-1")
	require.NoError(t, err)
	require.EqualValues(t, 1, number)
}

func TestRepeatedIDMeansTheNewestMixInAnyOrderOfWrites(t *testing.T) {
	for _, numbers := range [][]uint64{{1, 2, 3, 4}, {4, 3, 2, 1}, {3, 1, 4, 2}} {
		store := openDiskStore(t, t.TempDir())
		for _, number := range numbers {
			record, _, _ := newStoredMix(number)
			record.Mix.Spec.Request.Id, record.Mix.Spec.CreatedUnixMs = "spring", map[uint64]int64{1: 10, 2: 30, 3: 30, 4: 20}[number]
			require.NoError(t, store.PutMix(record))
		}
		number, err := store.FindMix("spring")
		require.NoError(t, err)
		require.EqualValues(t, 2, number, numbers)
		require.NoError(t, store.Close())
	}
}
