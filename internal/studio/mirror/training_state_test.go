package mirror

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestOnlyATakeoverDropsTheTrainingStateOfAnEarlierTerm(t *testing.T) {
	t.Parallel()
	home, tables := t.TempDir(), records.NewInMemory()
	database, err := store.Open(vfs.Default, store.GetDirectory(home), "paris", discardLogger)
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	readStateAfterStart := func() []byte {
		require.NoError(t, database.PutTrainingState(7, &storepb.TrainingState{LocalState: []byte("version 3")}))
		_, err := RecordTakeover(home, tables, database)
		require.NoError(t, err)
		require.NoError(t, EndTakeover(home))
		state, err := database.GetTrainingState(7)
		require.NoError(t, err)
		return state.GetLocalState()
	}
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(home), 0o700))
	require.NoError(t, MarkPromotion(home))
	require.Empty(t, readStateAfterStart())
	require.NotEmpty(t, readStateAfterStart())
}
