package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestBackupScheduleIgnoresAConfiguredPassphraseWithoutADirectory(t *testing.T) {
	owner := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home}
	owner.startAgent("--data", t.TempDir())
	require.NoError(t, os.WriteFile(filepath.Join(owner.path, "config.yaml"), []byte("studio backup-schedule:\n  passphrase-file: old.txt\n"), 0o600))
	require.Contains(t, owner.requireSuccess("studio", "backup-schedule"), "none")
}
