package pki

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredProfileVersion2KeepsItsRestore(t *testing.T) {
	profile, err := readProfile("../compatibility/upgrade/testdata/identity/f385925")
	require.NoError(t, err)
	require.Equal(t, 2, profile.FormatVersion)
	require.Equal(t, "node-4", profile.Nodes[0].Name)
	require.NotEmpty(t, profile.ReplacedAddresses)
	require.NotZero(t, profile.RestoreTime)
}
