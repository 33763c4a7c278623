package backup

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestKnownBugRestoreRepairsNeitherADamagedSettingNorALostProfile(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	createKeyring(t, home)
	limitsPath := getIdentityPath(home, "limits.json")
	writeFile(t, limitsPath, "{}")
	archive := archiveHome(t, home)

	writeFile(t, limitsPath, "\x00")
	restoreHome(t, archive, home)
	content, err := os.ReadFile(limitsPath)
	require.NoError(t, err)
	var violation error
	if string(content) != "{}" {
		violation = errors.New("limits.json stays damaged, and the restore reports no error")
	}
	knownbug.ExpectFailure(t, "review2-backup/05", violation)

	require.NoError(t, os.Remove(getIdentityPath(home, profileFile)))
	if _, violation = RestoreArchive(bytes.NewReader(archive), home); violation != nil {
		require.ErrorIs(t, violation, fs.ErrNotExist)
	}
	knownbug.ExpectFailure(t, "review2-backup/05", violation)
}
