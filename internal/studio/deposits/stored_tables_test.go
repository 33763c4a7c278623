package deposits

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/records/recordstest"
)

func TestStoredDepositOutlastsAKill(t *testing.T) {
	t.Parallel()
	for _, stored := range recordstest.OpenFixtures(t) {
		bySlot, err := readRecords(stored)
		require.NoError(t, err)
		sealed := bySlot[slot{Model: "sketch16-v3"}]
		require.Len(t, sealed.Digest, 32)
		require.NotEmpty(t, sealed.Key)
		require.Len(t, sealed.Sources, 1)
		require.NotZero(t, sealed.Sources[0].GetRevision())
	}
}
