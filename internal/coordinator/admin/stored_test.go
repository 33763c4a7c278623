package admin

import (
	"path/filepath"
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

func TestStoredRecoveriesVersion2KeepTheirSeals(t *testing.T) {
	homes, err := filepath.Glob("../../lab/compatibility/upgrade/testdata/generation/*")
	require.NoError(t, err)
	require.NotEmpty(t, homes)
	for _, home := range homes {
		sealsByCluster, err := (&Client{home: home}).readSeals()
		require.NoError(t, err)
		require.Len(t, sealsByCluster, 1)
		for _, seals := range sealsByCluster {
			require.Len(t, seals, 2)
			require.Equal(t, []map[string]uint64{{"node-2": 2}}, seals[0].VoterSets)
			require.Contains(t, seals[1].VoterSets, map[string]uint64{"node-1": 1})
			require.True(t, seals[0].IsBefore(seals[1].Generation))
			require.False(t, seals[1].IsLapsed)
		}
	}
}
