package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredRecoveriesVersion1KeepTheirTermAndSurvivors(t *testing.T) {
	recoveries, err := (&Client{home: "../compatibility/upgrade/testdata/identity/f385925"}).readRecoveries()
	require.NoError(t, err)
	require.Len(t, recoveries, 1)
	require.NotEmpty(t, recoveries[0].ClusterID)
	require.Positive(t, recoveries[0].Term)
	require.Equal(t, map[string]uint64{"node-1": 1}, recoveries[0].SurvivorIDs)
}
