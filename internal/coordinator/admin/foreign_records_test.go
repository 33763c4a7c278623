package admin_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestRestoreRefusesTheBackupOfAnotherConsortium(t *testing.T) {
	t.Parallel()
	production, staging, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	staging.EnrollStudio("studio-a")
	production.EnrollStudio("studio-a")
	backupPath := writeClusterBackup(t, production)
	require.NoError(t, production.Admin.RevokeStudio(ctx, "studio-a")) // Only the roster's history has the backup's key.
	production.StopNode("node-1")
	request := newRestoreRequest(production, writeClusterBackup(t, staging))
	_, err := production.Admin.RestoreCluster(ctx, request)
	require.ErrorContains(t, err, "another consortium")
	request.BackupPath = backupPath
	_, err = production.Admin.RestoreCluster(ctx, request)
	require.NoError(t, err)
}

func TestBothHomesWarnOfANodeThatANamedAdministratorHasRemoved(t *testing.T) {
	t.Parallel()
	cluster, ctx, namedHome := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t), t.TempDir()
	home := cluster.GetHome(admin.AdminHomeName)
	require.NoError(t, admin.IssueCertificate(home, namedHome, pki.RoleAdmin, "maria"))
	require.NoError(t, openAdministrator(t, home).AddNode(ctx, cluster.ReserveNode("node-2"), t.TempDir()))
	unawareHome := copyHome(t, home)
	require.ErrorIs(t, openAdministrator(t, namedHome).RemoveNode(ctx, "node-2"), admin.ErrNotRevoked)
	require.NoError(t, admin.IssueCertificate(home, namedHome, pki.RoleAdmin, "maria"))
	requireWarning := func(home string, isExpected bool) {
		var status *admin.ClusterStatus
		coordinatortest.WaitUntil(t, "the cluster answers", func() bool {
			status = openAdministrator(t, home).GetClusterStatus(ctx)
			return status.FeatureLevel > 0
		})
		require.Equal(t, isExpected, strings.Contains(strings.Join(status.Warnings, "\n"), "node-2 may still have a valid certificate"))
	}
	requireWarning(namedHome, true)
	requireWarning(home, true)
	require.NoError(t, openAdministrator(t, home).RevokeCertificate(ctx, pki.RoleNode, "node-2"))
	for _, home := range []string{home, namedHome, unawareHome} {
		requireWarning(home, false)
	}
}
