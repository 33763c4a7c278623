package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/records/recordstest"
)

func TestStoredTakeoverOutlastsAKill(t *testing.T) {
	t.Parallel()
	for _, stored := range recordstest.OpenFixtures(t) {
		times, err := takeoverTable.ListInWriteOrder(stored)
		require.NoError(t, err)
		require.Len(t, times, 1)
		require.Positive(t, times[0])
	}
}
