package styles

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestMergedHistoriesKeepThePairsOfEveryRevision(t *testing.T) {
	t.Parallel()
	store := records.NewInMemory()
	addRevision := func(parent *history, ids ...uint64) *history {
		var entries []pairfiles.Entry
		for _, id := range ids {
			entries = append(entries, pairfiles.Entry{ID: id})
		}
		time.Sleep(time.Second)
		next := parent.addRevision(entries, nil)
		require.NoError(t, next.storeLatestChange(store, "flats"))
		return next
	}
	synctest.Test(t, func(*testing.T) {
		common := addRevision(&history{}, 1, 2)
		addRevision(common, 1, 3)
		addRevision(common, 1, 2, 4)
	})
	histories, err := readHistories(store)
	require.NoError(t, err)
	require.Equal(t, map[uint64]bool{
		ComputeRevision([]uint64{1, 2}): true, ComputeRevision([]uint64{1, 3}): false, ComputeRevision([]uint64{1, 2, 4}): true,
	}, histories["flats"].listIntactRevisions())
}
