//go:build unix

package standby

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreInPlaceChangesTheDirectoryID(t *testing.T) {
	home := t.TempDir()
	getID := func() uint64 {
		directoryID, err := identifyDirectory(home)
		require.NoError(t, err)
		return directoryID
	}
	originalID := getID()
	for range 100 {
		require.NoError(t, updateStamp(home))
		require.Equal(t, originalID, getID())
	}
	backupTime := time.Now().Add(-time.Hour)
	require.NoError(t, os.Chtimes(getStampPath(home), backupTime, backupTime))
	restoredID := getID()
	require.NotEqual(t, originalID, restoredID)
	require.Equal(t, restoredID, getID())
}
