package admin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestLaterRestoresRepeatNoRemovalThatANewAuthorityHasSkipped(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	cluster.EnrollStudio("removed")
	oldHome, oldBackupPath := cluster.GetHome(admin.AdminHomeName), writeClusterBackup(t, cluster)
	_, err := cluster.Admin.RemoveStudio(ctx, "removed")
	require.NoError(t, err)
	stored, err := backup.ReadRoster(getRosterPath(oldHome), oldHome)
	require.NoError(t, err)
	// A roster of version 1 without a revocation list names no authority.
	encoded, err := backup.EncodeRoster(&apiv1.Roster{Studios: stored.Studios, AuditEventCount: stored.AuditEventCount, UnixMs: stored.UnixMs})
	require.NoError(t, err)
	rosterPath := oldBackupPath + ".roster"
	require.NoError(t, os.WriteFile(rosterPath, encoded, 0o600))
	cluster.StopNode("node-1")

	newRequest := func(backupPath, nodeName string) admin.RestoreRequest {
		return admin.RestoreRequest{BackupPath: backupPath, OutputDirectory: t.TempDir(), Nodes: []pki.Node{cluster.ReserveNode(nodeName)}}
	}
	// checkRestoredCluster runs the restored node, and replaces the backup at newBackupPath with one of that node.
	newBackupPath := filepath.Join(filepath.Dir(oldBackupPath), "new")
	checkRestoredCluster := func(request admin.RestoreRequest, home string) {
		name := request.Nodes[0].Name
		require.NoError(t, os.Rename(filepath.Join(request.OutputDirectory, name), cluster.GetHome(name)))
		cluster.StartNode(name)
		defer cluster.StopNode(name)
		administrator := openAdministrator(t, home)
		for _, event := range listAuditEvents(t, administrator) {
			require.NotEqual(t, "remove", event.Action, name)
		}
		require.Equal(t, "revoked", administrator.GetClusterStatus(ctx).Studios[0].State, name)
		require.NoError(t, os.RemoveAll(newBackupPath))
		require.NoError(t, administrator.WriteBackup(ctx, newBackupPath))
	}
	request := newRequest(oldBackupPath, "first")
	report, err := admin.RestoreWithNewAuthority(cluster.GetHome("node-1"), request)
	require.NoError(t, err)
	require.Equal(t, []string{"removed"}, report.SkippedRemovals)
	newHome := filepath.Join(request.OutputDirectory, admin.AdminHomeName)
	checkRestoredCluster(request, newHome)

	for _, step := range [][2]string{{newBackupPath, "second"}, {oldBackupPath, "third"}} {
		request = newRequest(step[0], step[1])
		report, err = openAdministrator(t, newHome).RestoreCluster(ctx, request)
		require.NoError(t, err)
		checkRestoredCluster(request, newHome)
		require.Len(t, report.IgnoredRosters, 1)
		require.Contains(t, report.IgnoredRosters[0], rosterPath)
	}

	request = newRequest(newBackupPath, "trial-without-home")
	request.IsTrial = true
	_, err = admin.RestoreWithNewAuthority(t.TempDir(), request)
	require.NoError(t, err)
	checkRestoredCluster(request, filepath.Join(request.OutputDirectory, admin.AdminHomeName))
}
