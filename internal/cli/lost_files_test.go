package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

func TestAgentGivesAnAccountToAWorkspaceWithoutOne(t *testing.T) {
	owner := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home}
	for _, name := range []string{"0123abcd", "owner", "lost+found"} {
		require.NoError(t, os.MkdirAll(filepath.Join(owner.path, "workspaces", name), 0o700))
	}
	owner.startAgent("--data", t.TempDir())
	owner.requireSuccess("studio", "account", "remove", "restored-0123abcd")
	require.NotContains(t, owner.requireSuccess("studio", "account", "list"), "restored-")
	accountIDs, err := workspace.ListAccountIDs(owner.path)
	require.NoError(t, err)
	require.Equal(t, []string{"owner"}, accountIDs)
}
