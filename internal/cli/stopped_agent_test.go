package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestShareWithoutAnAgentOnlyRestricts(t *testing.T) {
	enrolled := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	owner := testHome{t, enrolled.Home}
	owner.startAgent("--data", t.TempDir())()
	owner.requireFailure("shares no style named", "studio", "share", "none", "--style", "misspelled")
	require.Contains(t, owner.requireSuccess("studio", "share", "studio-b,studio-c"), "Now sharing with studio-b")
	owner.requireFailure("wider sharing needs one", "studio", "share", "studio-c,studio-d")
	response, err := enrolled.NewClient(t).GetSharing(coordinatortest.NewContext(t))
	require.NoError(t, err)
	require.False(t, response.GetSharing().GetIsSharedWithAll())
	require.Equal(t, []string{"studio-c"}, response.GetSharing().GetStudios())
}

func TestScheduledBackupRestoresWithThePassphrase(t *testing.T) {
	owner, restored := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home}, testHome{t, t.TempDir()}
	stopAgent := owner.startAgent("--data", t.TempDir())
	owner.requireSuccess("studio", "account", "add", "kenji")
	require.Contains(t, owner.requireSuccess("studio", "status"), "studio backup-schedule DIR")
	scryptWorkFactor = 10
	directory, passphrase := t.TempDir(), filepath.Join(t.TempDir(), "passphrase.txt")
	require.NoError(t, os.WriteFile(passphrase, []byte("a long passphrase"), 0o600))
	owner.requireSuccess("studio", "backup-schedule", directory, "--passphrase-file", passphrase)
	require.Contains(t, owner.requireSuccess("studio", "backup-schedule", "--keep", "1"), "every 1d, keeping 1")
	stopAgent()
	paths, _ := filepath.Glob(filepath.Join(directory, "sketchmix-studio-a", "*"))
	require.Len(t, paths, 1)
	restored.requireSuccess("studio", "restore", paths[0], "--passphrase-file", passphrase)
	restored.startAgent("--data", t.TempDir())
	require.Contains(t, restored.requireSuccess("studio", "account", "list"), "kenji")
	require.Contains(t, restored.requireSuccess("studio", "backup-schedule"), "every 1d")
	require.Contains(t, restored.requireSuccess("studio", "backup-schedule", "--off"), "none")
}
