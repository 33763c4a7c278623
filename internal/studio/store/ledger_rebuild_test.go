package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestRebuildDoesNotReturnADeletedLedgerEntry(t *testing.T) {
	store := openDiskStore(t, t.TempDir())
	defer store.Close()
	kept, deleted := &apiv1.LedgerEntry{UnixMs: 1, Mix: 1}, &apiv1.LedgerEntry{UnixMs: 2, Mix: 2}
	require.NoError(t, store.PutLedgerEntry(kept, 1))
	require.NoError(t, store.PutLedgerEntry(deleted, 2))
	require.NoError(t, store.DeleteLedgerEntry(deleted, 2))
	store.replaceDatabase(store.pebble)
	var mixes []uint64
	require.NoError(t, store.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
		mixes = append(mixes, entry.GetMix())
		return nil
	}))
	require.Equal(t, []uint64{1}, mixes)
}
