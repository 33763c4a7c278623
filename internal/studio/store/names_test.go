package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func putNamedMix(t *testing.T, store *Store, number uint64, name string, createdUnixMs int64) {
	record := newRecord(apiv1.MixState_MIX_STATE_CANCELLED)
	record.Name, record.Mix.Spec.Number, record.Mix.Spec.CreatedUnixMs = name, number, createdUnixMs
	require.NoError(t, store.PutMix(record))
}

func listNamedMixes(t *testing.T, store *Store, name string) (numbers []uint64) {
	require.NoError(t, store.VisitNamedMixes(name, func(record *storepb.MixRecord) error {
		numbers = append(numbers, record.GetMix().GetSpec().GetNumber())
		return nil
	}))
	return numbers
}

func TestLookupByNameFollowsRestartsAndRenames(t *testing.T) {
	fileSystem := vfs.NewMem()
	store, err := Open(fileSystem, "/home/state/store", "studio-a", discardLogger)
	require.NoError(t, err)
	putNamedMix(t, store, 1, "\u00c9t\u00e9", 10)
	putNamedMix(t, store, 2, "winter", 20)
	require.NoError(t, store.Close())
	store = openTestStore(t, fileSystem)
	putNamedMix(t, store, FirstLocalMix, "e\u0301te\u0301", 15)
	require.Equal(t, []uint64{FirstLocalMix, 1}, listNamedMixes(t, store, "\u00e9T\u00c9"))
	putNamedMix(t, store, 2, "\u00e9t\u00e9", 20)
	require.Equal(t, []uint64{2, FirstLocalMix, 1}, listNamedMixes(t, store, "\u00e9t\u00e9"))
	require.Empty(t, listNamedMixes(t, store, "winter"))
}

func TestLookupByNameDoesNotGrowWithOtherMixes(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	for number := range uint64(1000) {
		putNamedMix(t, store, number+1, "other", 0)
	}
	putNamedMix(t, store, 2000, "spring", 0)
	allocationCount := testing.AllocsPerRun(100, func() { require.Len(t, listNamedMixes(t, store, "spring"), 1) })
	require.Less(t, allocationCount, 1000.0)
}
