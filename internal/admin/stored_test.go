package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredRecoveriesVersion1BecomeLapsedSeals(t *testing.T) {
	sealsByCluster, err := (&Client{home: "testdata/version-1"}).readSeals()
	require.NoError(t, err)
	require.Len(t, sealsByCluster, 1)
	for clusterID, seals := range sealsByCluster {
		require.NotEmpty(t, clusterID)
		require.Len(t, seals, 1)
		require.True(t, seals[0].IsLapsed)
		require.Greater(t, seals[0].Epoch, uint64(1))
		require.Equal(t, []map[string]uint64{{"node-1": 1}}, seals[0].VoterSets)
	}
}
