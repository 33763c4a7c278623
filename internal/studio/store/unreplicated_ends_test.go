package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestRebuildKeepsExactlyTheUnreplicatedEnds(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store := openDiskStore(t, directory)
	require.NoError(t, errors.Join(store.AddUnreplicatedEnd(1), store.AddUnreplicatedEnd(2), store.DeleteUnreplicatedEnd(1), store.Close()))
	for range 2 {
		database := filepath.Join(directory, "store")
		require.NoError(t, os.Rename(database, database+sourceSuffix)) // This is the first step of a rebuild.
		store = openDiskStore(t, directory)
		ends, err := store.ListUnreplicatedEnds()
		require.NoError(t, errors.Join(err, store.Close()))
		require.Equal(t, []uint64{2}, ends)
	}
}

func TestKnownBugDeletedStoreGetsAnEndBackAsReplicated(t *testing.T) {
	t.Parallel()
	tables, err := records.Open(t.TempDir(), discardLogger)
	require.NoError(t, err)
	defer tables.Close()
	deleted, record := openDiskStore(t, t.TempDir()), newRecord(apiv1.MixState_MIX_STATE_FAILED)
	number := record.GetMix().GetSpec().GetNumber()
	require.NoError(t, errors.Join(deleted.AttachTables(tables), deleted.AddUnreplicatedEnd(number), deleted.PutMix(record), deleted.Close()))
	store := openDiskStore(t, t.TempDir())
	defer store.Close()
	require.NoError(t, store.AttachTables(tables))
	restored, mixErr := store.GetMix(number)
	ends, err := store.ListUnreplicatedEnds()
	require.NoError(t, errors.Join(mixErr, err))
	var violation error
	if restored.GetMix().GetStatus().GetState().IsFinal() && len(ends) == 0 {
		violation = errors.New("the end is restored from its summary, and counts as replicated")
	}
	knownbug.ExpectFailure(t, "unreplicated-end", violation)
}
