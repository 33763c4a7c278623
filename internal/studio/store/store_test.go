package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

func TestOnlyDeleteMixRemovesGenerator(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	fillLiveMix(t, store)
	ended := newRecord(apiv1.MixState_MIX_STATE_CANCELLED)
	require.NoError(t, store.PutMix(ended, true))
	require.Equal(t, "gim", listPrefixes(t, store))
	require.NoError(t, store.DeleteMix(ended))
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
