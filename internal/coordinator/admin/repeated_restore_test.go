package admin_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// repeatRestore replaces the node named "restored".
func repeatRestore(t *testing.T, cluster *coordinatortest.Cluster, backupPath string) {
	cluster.StopNode("restored")
	require.NoError(t, os.RemoveAll(cluster.GetHome("restored")))
	startRestoredNode(t, cluster, newRestoreRequest(cluster, backupPath))
}

func TestSecondRestoreOfABackupReusesNoMixNumber(t *testing.T) {
	t.Parallel()
	f := startMix(t, 1)
	backupPath := f.writeBackup()
	f.StopNode("node-1")
	startRestoredNode(t, f.Cluster, newRestoreRequest(f.Cluster, backupPath))
	lostMix := f.createMix("lost")
	require.NoError(t, os.RemoveAll(filepath.Join(pki.GetIdentityDirectory(f.GetHome(admin.AdminHomeName)), "latest.roster")))
	repeatRestore(t, f.Cluster, backupPath)
	require.Greater(t, f.createMix("new"), lostMix)
}

func TestNewerBackupKeepsWithdrawalsThatARestoreLost(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	withdrawn := cluster.EnrollStudio("withdrawn")
	for _, studioID := range []string{"removed", "revoked", "unchanged"} {
		cluster.EnrollStudio(studioID)
	}
	olderPath, newerPath := filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "newer")
	require.NoError(t, cluster.Admin.WriteBackup(ctx, olderPath))
	require.NoError(t, withdrawn.NewClient(t).SetSharing(ctx, &apiv1.Sharing{}))
	require.NoError(t, cluster.Admin.RevokeStudio(ctx, "revoked"))
	_, err := cluster.Admin.RemoveStudio(ctx, "removed")
	require.NoError(t, err)
	require.NoError(t, cluster.Admin.WriteBackup(ctx, newerPath))
	cluster.StopNode("node-1")
	adminHome := cluster.GetHome(admin.AdminHomeName)
	require.NoError(t, os.RemoveAll(filepath.Join(pki.GetIdentityDirectory(adminHome), "latest.roster")))
	startRestoredNode(t, cluster, newRestoreRequest(cluster, olderPath))
	cluster.EnrollStudio("joined") // The invitation stores the restored cluster's roster in adminHome.
	repeatRestore(t, cluster, newerPath)

	reports := map[string]admin.StudioReport{}
	for _, studio := range cluster.Admin.GetClusterStatus(ctx).Studios {
		reports[studio.ID] = studio
	}
	require.Equal(t, "removed", reports["removed"].State)
	require.Equal(t, "revoked", reports["revoked"].State)
	require.Equal(t, "none", reports["withdrawn"].Sharing)
	require.Equal(t, "all", reports["unchanged"].Sharing)
	require.NoError(t, callAsStudio(t, withdrawn.Credentials))
}

// A later restore from another copy of the administrator's home learns of revocations only from this roster.
func TestRosterOfARestoredNodeHasTheRevocationsAfterTheBackup(t *testing.T) {
	t.Parallel()
	schedule := backup.Schedule{Directory: t.TempDir(), Interval: time.Hour, RetainedCount: 1}
	cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{Backups: schedule})
	ctx, adminHome := coordinatortest.NewContext(t), cluster.GetHome(admin.AdminHomeName)
	backupPath := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, cluster.Admin.WriteBackup(ctx, backupPath))
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleAdmin, "stolen"))
	cluster.StopNode("node-1")
	startRestoredNode(t, cluster, newRestoreRequest(cluster, backupPath))

	var roster *apiv1.Roster
	var err error
	coordinatortest.WaitUntil(t, "the restored node has written its roster", func() bool {
		roster, err = backup.ReadRoster(filepath.Join(schedule.Directory, "restored.roster"), adminHome)
		return err == nil
	})
	credentials, err := pki.OpenCredentials(adminHome)
	require.NoError(t, err)
	list, err := credentials.VerifyRevocationList(roster.GetRevocationList())
	require.NoError(t, err)
	stolen := pki.Identity{Role: pki.RoleAdmin, Name: "stolen", KeyFingerprint: []byte{1}}
	require.ErrorIs(t, list.CheckIdentity(stolen), pki.ErrRevoked)
}

func TestSecondNewAuthorityReusesNoMixNumber(t *testing.T) {
	t.Parallel()
	const mixRangeSize = 50_000
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	backupPath := writeClusterBackup(t, cluster)
	var previousRangeIndex uint64
	for _, name := range []string{"first", "second"} {
		request := admin.RestoreRequest{BackupPath: backupPath, OutputDirectory: t.TempDir(), Nodes: []pki.Node{cluster.ReserveNode(name)}}
		_, err := admin.RestoreWithNewAuthority(cluster.GetHome("node-1"), request)
		require.NoError(t, err)
		require.NoError(t, os.Rename(filepath.Join(request.OutputDirectory, name), cluster.GetHome(name)))
		cluster.StartNode(name)
		home := filepath.Join(request.OutputDirectory, admin.AdminHomeName)
		_, err = openAdministrator(t, home).Invite(ctx, "studio-a", time.Hour) // This stores the roster in home.
		require.NoError(t, err)
		roster, err := backup.ReadRoster(getRosterPath(home), home)
		require.NoError(t, err)
		require.Greater(t, roster.LastMixNumber/mixRangeSize, previousRangeIndex)
		previousRangeIndex = roster.LastMixNumber / mixRangeSize
		require.NoError(t, os.Rename(getRosterPath(home), backupPath+".roster"))
	}
}

func TestNewAuthorityCountsTheRestoresOfAHomeWithADamagedProfile(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home, request := cluster.GetHome(admin.AdminHomeName), newRestoreRequest(cluster, writeClusterBackup(t, cluster))
	cluster.StopNode("node-1")
	request.OutputDirectory = t.TempDir()
	_, err := cluster.Admin.RestoreCluster(coordinatortest.NewContext(t), request)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), "profile.json"), []byte{0}, 0o600))
	request.OutputDirectory, request.Nodes = t.TempDir(), []pki.Node{cluster.ReserveNode("second")}
	_, err = admin.RestoreWithNewAuthority(home, request)
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Join(request.OutputDirectory, "second"), cluster.GetHome("second")))
	cluster.StartNode("second")
	home = filepath.Join(request.OutputDirectory, admin.AdminHomeName)
	_, err = openAdministrator(t, home).Invite(coordinatortest.NewContext(t), "studio-a", time.Hour) // This stores the roster in home.
	require.NoError(t, err)
	roster, err := backup.ReadRoster(getRosterPath(home), home)
	require.NoError(t, err)
	require.EqualValues(t, 2, roster.RestoreCount)
}

// The home's revocation list counts its restores, and only its certificate tells which rosters belong to it.
func TestNewAuthorityRefusesAHomeWithUnreadableCredentials(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.GetHome(admin.AdminHomeName)
	request := admin.RestoreRequest{
		BackupPath: writeClusterBackup(t, cluster), OutputDirectory: t.TempDir(), Nodes: []pki.Node{cluster.ReserveNode("restored")},
	}
	path := filepath.Join(pki.GetIdentityDirectory(home), "credentials.pem")
	require.NoError(t, os.WriteFile(path, []byte{0}, 0o600))
	_, err := admin.RestoreWithNewAuthority(home, request)
	require.ErrorContains(t, err, "credentials.pem")
	require.NoDirExists(t, filepath.Join(request.OutputDirectory, "restored"))
	require.NoError(t, os.Remove(path))
	_, err = admin.RestoreWithNewAuthority(home, request)
	require.NoError(t, err)
}

func TestRestoreRefusesAHomeWhoseOnlyRestoreCountIsInADamagedList(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home, request := cluster.GetHome(admin.AdminHomeName), newRestoreRequest(cluster, writeClusterBackup(t, cluster))
	cluster.StopNode("node-1")
	request.OutputDirectory = t.TempDir()
	_, err := cluster.Admin.RestoreCluster(coordinatortest.NewContext(t), request)
	require.NoError(t, err)
	path := filepath.Join(pki.GetIdentityDirectory(home), "revocations.der")
	list, err := os.ReadFile(path)
	require.NoError(t, err)
	list[len(list)-1] ^= 1
	require.NoError(t, os.WriteFile(path, list, 0o600))
	request.OutputDirectory, request.Nodes = t.TempDir(), []pki.Node{cluster.ReserveNode("second")}
	_, err = admin.RestoreWithNewAuthority(home, request)
	require.ErrorContains(t, err, "revocations.der")
	_, err = openAdministrator(t, home).RestoreCluster(coordinatortest.NewContext(t), request)
	require.ErrorContains(t, err, "revocations.der")
	require.NoError(t, os.Remove(path))
	_, err = admin.RestoreWithNewAuthority(home, request)
	require.NoError(t, err)
}

func TestRestoreReusesNoMixNumberAfterAnOlderRostersRepair(t *testing.T) {
	t.Parallel()
	f := startMix(t, 1)
	require.NoError(t, f.Admin.RevokeCertificate(coordinatortest.NewContext(t), pki.RoleMonitor, "earlier"))
	backupPath, home := f.writeBackup(), f.GetHome(admin.AdminHomeName)
	rosterPath := filepath.Join(pki.GetIdentityDirectory(home), "latest.roster")
	olderRoster, err := os.ReadFile(rosterPath)
	require.NoError(t, err)
	f.StopNode("node-1")
	startRestoredNode(t, f.Cluster, newRestoreRequest(f.Cluster, backupPath))
	lostMix := f.createMix("lost")
	// This is the home of an administrator who has run no command since the restore.
	require.NoError(t, os.WriteFile(rosterPath, olderRoster, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), "revocations.der"), []byte{0}, 0o600))
	f.Admin = openAdministrator(t, home)

	request := admin.RestoreRequest{BackupPath: backupPath, OutputDirectory: t.TempDir(), Nodes: []pki.Node{f.ReserveNode("second")}}
	_, err = admin.RestoreWithNewAuthority(home, request)
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Join(request.OutputDirectory, "second"), f.GetHome("second")))
	f.StartNode("second")
	newHome := filepath.Join(request.OutputDirectory, admin.AdminHomeName)
	_, err = openAdministrator(t, newHome).Invite(coordinatortest.NewContext(t), "invited", time.Hour) // This stores the roster in newHome.
	require.NoError(t, err)
	roster, err := backup.ReadRoster(getRosterPath(newHome), newHome)
	require.NoError(t, err)
	require.Greater(t, roster.LastMixNumber, lostMix)

	repeatRestore(t, f.Cluster, backupPath)
	require.Greater(t, f.createMix("new"), lostMix)
}

func TestNewAuthorityRecordsItsRestoreInTheNewHome(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home, request := cluster.GetHome("node-1"), newRestoreRequest(cluster, writeClusterBackup(t, cluster))
	cluster.StopNode("node-1")
	for expectedCount := 1; expectedCount <= 2; expectedCount++ {
		request.OutputDirectory = t.TempDir()
		_, err := admin.RestoreWithNewAuthority(home, request)
		require.NoError(t, err)
		home = filepath.Join(request.OutputDirectory, admin.AdminHomeName)
		require.EqualValues(t, expectedCount, pki.ReadRestoreCount(home))
	}
}
