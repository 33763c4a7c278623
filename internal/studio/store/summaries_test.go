package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestSummaryIsNotWrittenBeforeItsEventsAreDurable(t *testing.T) {
	t.Parallel()
	store := openDiskStore(t, t.TempDir())
	defer store.Close()
	tables, err := records.Open(t.TempDir(), discardLogger)
	require.NoError(t, err)
	defer tables.Close()
	require.NoError(t, store.AttachTables(tables))
	countSummaries := func() int {
		summaries, err := SummaryTable.List(tables)
		require.NoError(t, err)
		return len(summaries)
	}

	record := newRecord(apiv1.MixState_MIX_STATE_RUNNING)
	require.NoError(t, store.PutMix(record, &storepb.Event{Event: new(apiv1.StudioEvent)}))
	store.writeSummaries(true) // As a concurrent sync does that began before the write.
	require.Zero(t, countSummaries())
	require.NoError(t, store.PutMix(record))
	store.writeSummaries(true)
	require.Zero(t, countSummaries(), "a later write without events must not release the summary")
	require.NoError(t, store.Sync())
	require.Equal(t, 1, countSummaries())
}
