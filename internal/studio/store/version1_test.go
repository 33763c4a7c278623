package store

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestOnlyAnIntactDatabaseOfVersion1KeepsItsListCursor(t *testing.T) {
	for isDamaged, expected := range map[bool]uint64{false: 1, true: 0} {
		directory := t.TempDir()
		database := createVersion1Database(t, directory)
		_, _, entry := newStoredMix(1)
		value, err := proto.Marshal(entry)
		require.NoError(t, errors.Join(err, database.Set(makeKey(prefixLedger, 0, 1), value, nil), database.Flush()))
		require.NoError(t, errors.Join(database.Set([]byte{prefixCursor}, []byte{1}, pebble.Sync), database.Close()))
		if isDamaged {
			tables, err := filepath.Glob(filepath.Join(directory, "store", "*.sst"))
			require.NoError(t, err)
			invertByte(t, slices.Max(tables), 0.5)
		}
		store := openDiskStore(t, directory)
		cursor, err := store.GetListCursor()
		require.NoError(t, errors.Join(err, store.Close()))
		require.Equal(t, expected, cursor)
	}
}

func TestGeneratorWithoutAGenesisHashIsIdentifiedByItsContent(t *testing.T) {
	writeGenerator := func(genesisHash, content string) *Store {
		store := openDiskStore(t, t.TempDir())
		record := &storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 1, GenesisHash: []byte(genesisHash)}}}
		require.NoError(t, store.Generators.PutGenerator(record, &storepb.Generator{Generator: []byte(content)}))
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		return store
	}
	migrated := writeGenerator("", "original")
	for content, isAccepted := range map[string]bool{"original": true, "other": false} {
		recorded := writeGenerator("hash", content)
		for source, destination := range map[*Store]*Store{migrated: recorded, recorded: migrated} {
			err := destination.CheckMerge(source)
			require.Equal(t, isAccepted, err == nil, "content %q: %v", content, err)
		}
	}
}
