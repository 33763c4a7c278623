package admin_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestRestoreMarksStaleProfilesUntilTheyArePublished(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	stale, backupPath := cluster.EnrollStudio("stale"), filepath.Join(t.TempDir(), "backup")
	profile := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: 7}}}
	require.NoError(t, stale.NewClient(t).SetProfile(ctx, profile))
	require.NoError(t, cluster.Admin.WriteBackup(ctx, backupPath))
	missing := cluster.EnrollStudio("missing")
	require.NoError(t, cluster.Admin.RevokeStudio(ctx, cluster.EnrollStudio("revoked").Credentials.GetIdentity().Name)) // It stores the roster.
	cluster.StopNode("node-1")
	startRestoredNode(t, cluster, newRestoreRequest(cluster, backupPath))

	for studio, expectedStyleCount := range map[*coordinatortest.Studio]int{stale: 1, missing: 0} {
		coordinator := studio.NewClient(t)
		catalog, err := coordinator.ListPartners(ctx)
		require.NoError(t, err)
		require.True(t, catalog.GetProfile().GetPredatesRestore())
		require.Len(t, catalog.GetProfile().GetStyles(), expectedStyleCount)
		require.NoError(t, coordinator.SetProfile(ctx, profile))
		catalog, err = coordinator.ListPartners(ctx)
		require.NoError(t, err)
		require.False(t, catalog.GetProfile().GetPredatesRestore())
	}
}
