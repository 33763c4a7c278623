package mixes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/records/recordstest"
)

func TestStoredDepositSourcesOutlastAKill(t *testing.T) {
	t.Parallel()
	for _, stored := range recordstest.OpenFixtures(t) {
		sourcesByKey, err := depositSourceTable.List(stored)
		require.NoError(t, err)
		require.Len(t, sourcesByKey, 1)
		for key, sources := range sourcesByKey {
			require.Contains(t, key, formatDepositSourceKey("", sources[0].GetRevision(), 0)[:len(key)-8])
		}
	}
}
