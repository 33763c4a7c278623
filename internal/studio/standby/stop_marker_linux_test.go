package standby

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// A backup of 2f407166 has neither a stamp nor a stop marker, so its restore leaves both.
func TestStopMarkerDoesNotHideTheRestoreOfABackupWithoutAStamp(t *testing.T) {
	t.Parallel()
	for script, isSameDirectory := range map[string]bool{
		"cp -a backup/. home": false,
		"cp -r backup/. home": false,
		"chmod -R go-rwx home && touch home/identity/lease.json": true,
	} {
		home := filepath.Join(t.TempDir(), "home")
		runScript := func(text string) {
			waitForFileClockTick(t)
			command := exec.CommandContext(t.Context(), "sh", "-c", text)
			command.Dir = filepath.Dir(home)
			require.NoError(t, command.Run())
		}
		originalID, err := identifyDirectory(home)
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(filepath.Dir(getLeasePath(home)), 0o700))
		require.NoError(t, os.WriteFile(getLeasePath(home), nil, 0o600))
		runScript("cp -a home backup")
		keeper := newIDKeeper(home, originalID)
		runScript("touch home/identity/lease.json")
		keeper.writeStopMarker()
		runScript(script)
		nextID, err := identifyDirectory(home)
		require.NoError(t, err)
		require.Equal(t, isSameDirectory, nextID == originalID, script)
	}
}

func TestKnownBugRestoreWithoutTimesKeepsTheDirectoryID(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	originalID, err := identifyDirectory(home)
	require.NoError(t, err)
	newIDKeeper(home, originalID).writeStopMarker()
	waitForFileClockTick(t)
	require.NoError(t, os.WriteFile(getStampPath(home), []byte("earlier"), 0o600)) // `rsync -r` skips the unchanged file of the ID.
	nextID, err := identifyDirectory(home)
	require.NoError(t, err)
	var violation error
	if nextID == originalID {
		violation = errors.New("the restored home has its original's directory ID")
	}
	knownbug.ExpectFailure(t, "restored-holder", violation)
}
