package cli

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

func TestAgentGivesAnAccountToAWorkspaceWithoutOne(t *testing.T) {
	owner := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home}
	workspaces, err := workspace.Open(owner.path, workspace.DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for _, accountID := range []string{"0123abcd", "owner"} {
		_, err = workspaces.SaveBlend(accountID,
			&apiv1.SavedBlend{Mix: 7, Name: "bold", Weights: []*apiv1.StudioWeight{{Studio: "studio-b", Weight: 1}}})
		require.NoError(t, err)
	}
	require.NoError(t, os.Mkdir(filepath.Join(owner.path, "workspaces", "lost+found"), 0o700))
	owner.startAgent("--data", t.TempDir())
	owner.requireSuccess("studio", "account", "remove", "restored-0123abcd")
	require.NotContains(t, owner.requireSuccess("studio", "account", "list"), "restored-")
	accountIDs, err := workspace.ListAccountIDs(owner.path)
	require.NoError(t, err)
	require.Equal(t, []string{"owner"}, accountIDs)
}
