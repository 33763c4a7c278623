package admin_test

import (
	"context"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func (f *mixFixture) writeBackup() string {
	path := filepath.Join(f.t.TempDir(), "backup")
	require.NoError(f.t, f.Admin.WriteBackup(coordinatortest.NewContext(f.t), path))
	return path
}

// newRestoreRequest describes one node named "restored" at the addresses of node-1.
func newRestoreRequest(cluster *coordinatortest.Cluster, backupPath string) admin.RestoreRequest {
	node := cluster.Nodes[0]
	node.Name = "restored"
	return admin.RestoreRequest{BackupPath: backupPath, OutputDirectory: cluster.Directory, Nodes: []pki.Node{node}}
}

func startRestoredNode(t *testing.T, cluster *coordinatortest.Cluster, request admin.RestoreRequest) {
	t.Helper()
	_, err := cluster.Admin.RestoreCluster(coordinatortest.NewContext(t), request)
	require.NoError(t, err)
	cluster.StartNode("restored")
	cluster.WaitUntilServing("restored")
}

func TestRestoreKeepsStudiosFailsLiveMixesAndReusesNoMixNumber(t *testing.T) {
	t.Parallel()
	f, ctx := startMix(t, 1), coordinatortest.NewContext(t)
	f.commitRound()
	require.ErrorIs(t, f.Admin.WriteBackup(ctx, filepath.Join(t.TempDir(), "missing", "backup")), fs.ErrNotExist)
	backupPath := f.writeBackup()
	lostMix := f.createMix("after-the-backup")
	f.StopNode("node-1")
	_, err := f.Admin.RestoreCluster(ctx, admin.RestoreRequest{
		BackupPath: backupPath, OutputDirectory: f.Directory, Nodes: f.Nodes,
	})
	require.ErrorContains(t, err, "is never replaced")

	contents, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(backupPath+".truncated", contents[:len(contents)-1], 0o600))
	_, err = f.Admin.RestoreCluster(ctx, newRestoreRequest(f.Cluster, backupPath+".truncated"))
	require.ErrorContains(t, err, "truncated")
	startRestoredNode(t, f.Cluster, newRestoreRequest(f.Cluster, backupPath))

	require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus().GetState())
	require.EqualValues(t, 1, f.getStatus().GetVersion())
	f.mix = f.createMix("after-the-restore")
	require.Greater(t, f.mix, lostMix)
	require.Less(t, f.mix, uint64(100_000))
	f.commitRound()
	require.EqualValues(t, 1, f.Admin.GetClusterStatus(ctx).MixCounts["failed"])
}

func TestTestingABackupChangesNeitherClusterNorHome(t *testing.T) {
	t.Parallel()
	f, ctx := startMix(t, 1), coordinatortest.NewContext(t)
	request := admin.RestoreRequest{
		BackupPath: f.writeBackup(), OutputDirectory: t.TempDir(), Nodes: []pki.Node{f.ReserveNode("a")},
	}
	adminHome := f.GetHome(admin.AdminHomeName)
	expected := readTree(t, adminHome)
	_, err := f.Admin.RestoreCluster(ctx, request)
	require.ErrorContains(t, err, "--trial")
	_, err = admin.RestoreWithNewAuthority(adminHome, request)
	require.NoError(t, err)
	require.Equal(t, expected, readTree(t, adminHome))
	f.commitRound()
}

func TestRestoreKeepsLaterRemovalsWithdrawalsAndJoins(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"administrator's home", "backup directory"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			schedule := backup.Schedule{Directory: t.TempDir(), Interval: time.Second, RetainedCount: 1000}
			cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{Backups: schedule})
			ctx, adminHome := coordinatortest.NewContext(t), cluster.GetHome(admin.AdminHomeName)
			removed, withdrawn := cluster.EnrollStudio("removed"), cluster.EnrollStudio("withdrawn")
			cluster.EnrollStudio("revoked")
			invitation, enrolledTime := newJoinRequest(t, cluster, "uninvited", time.Hour), time.Now()
			coordinatortest.WaitUntil(t, "a backup has the studios", func() bool {
				return cluster.Admin.GetClusterStatus(ctx).Nodes[0].LastBackupTime.After(enrolledTime)
			})
			paths, err := filepath.Glob(filepath.Join(schedule.Directory, "*.backup"))
			require.NoError(t, err)

			joined := cluster.EnrollStudio("joined")
			require.NoError(t, withdrawn.NewClient(t).SetSharing(ctx, &apiv1.Sharing{}))
			require.NoError(t, cluster.Admin.RevokeStudio(ctx, "revoked"))
			require.NoError(t, cluster.Admin.RevokeStudio(ctx, "uninvited"))
			_, err = cluster.Admin.RemoveStudio(ctx, "removed")
			require.NoError(t, err)
			deletedPath := filepath.Join(schedule.Directory, "node-1.roster")
			if source == "backup directory" {
				deletedPath = filepath.Join(pki.GetIdentityDirectory(adminHome), "latest.roster")
				expected, err := backup.ReadRoster(deletedPath, adminHome)
				require.NoError(t, err)
				coordinatortest.WaitUntil(t, "the node has written the roster", func() bool {
					rosters, failures := backup.ReadRosters(schedule.Directory, adminHome)
					return len(failures) == 0 && len(rosters) == 1 &&
						rosters[filepath.Join(schedule.Directory, "node-1.roster")].Compare(expected) == 0
				})
			}
			cluster.StopNode("node-1")
			require.NoError(t, os.RemoveAll(deletedPath))
			startRestoredNode(t, cluster, newRestoreRequest(cluster, paths[len(paths)-1]))

			reports := map[string]admin.StudioReport{}
			for _, studio := range cluster.Admin.GetClusterStatus(ctx).Studios {
				reports[studio.ID] = studio
			}
			require.Equal(t, "removed", reports["removed"].State)
			require.Equal(t, "revoked", reports["revoked"].State)
			require.Equal(t, "none", reports["withdrawn"].Sharing)
			require.ErrorIs(t, callAsStudio(t, removed.Credentials), client.ErrNotAuthorized)
			require.NoError(t, callAsStudio(t, joined.Credentials))
			_, err = enrollment.Join(ctx, invitation)
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID, err)
		})
	}
}

func TestOldMajorityThatResumesAfterARestoreStopsAndIsRefused(t *testing.T) {
	t.Parallel()
	f := startMix(t, 3)
	request := admin.RestoreRequest{BackupPath: f.writeBackup(), OutputDirectory: f.Directory}
	request.Nodes = []pki.Node{f.ReserveNode("restored")}
	for _, node := range f.Nodes {
		f.StopNode(node.Name)
	}
	startRestoredNode(t, f.Cluster, request)
	for _, node := range f.Nodes[1:] {
		f.StartNode(node.Name)
	}
	for _, node := range f.Nodes[1:] {
		require.ErrorIs(t, f.WaitForExit(node.Name), pki.ErrRevoked)
	}
	studio := f.studios[0].Credentials
	require.NoError(t, admin.ChangeAddresses(f.studios[0].Home, request.Nodes))
	require.NoError(t, callAsStudio(t, studio))
	require.ErrorIs(t, studio.GetRevocationList().CheckIdentity(pki.Identity{Role: pki.RoleNode, Name: "node-1"}),
		pki.ErrRevoked)

	f.StopNode("restored")
	f.StartNode("node-2")
	require.ErrorIs(t, f.WaitForExit("node-2"), pki.ErrRevoked, "the revocation is durable")
}

func TestOfflineBackupHasTheLastRoundAndLeavesTheNodeUsable(t *testing.T) {
	t.Parallel()
	f, path := startMix(t, 1), filepath.Join(t.TempDir(), "backup")
	_, err := admin.WriteOfflineBackup(f.GetHome("node-1"), path)
	require.ErrorContains(t, err, "another process")
	f.commitRound()
	f.StopNode("node-1")
	_, err = admin.WriteOfflineBackup(f.GetHome("node-1"), path)
	require.NoError(t, err)
	f.StartNode("node-1")
	f.commitRound()
	f.StopNode("node-1")
	startRestoredNode(t, f.Cluster, newRestoreRequest(f.Cluster, path))
	require.EqualValues(t, 1, f.getStatus().GetVersion())
}

func TestMixContinuesAfterEveryAddressHasChanged(t *testing.T) {
	t.Parallel()
	f := startMix(t, 3)
	for range 2 {
		homes := []string{f.GetHome(admin.AdminHomeName), f.studios[0].Home, f.studios[1].Home}
		for i, node := range f.Nodes {
			f.StopNode(node.Name)
			f.Nodes[i], homes = f.ReserveNode(node.Name), append(homes, f.GetHome(node.Name))
		}
		for _, home := range homes {
			require.NoError(t, admin.ChangeAddresses(home, f.Nodes))
		}
		for _, node := range f.Nodes {
			f.StartNode(node.Name)
		}
		for i, studio := range f.studios {
			studio.Config.Addresses = studio.Credentials.GetAddresses()
			f.clients[i] = studio.NewClient(t)
		}
		f.commitRound()
		for i, report := range f.Admin.GetClusterStatus(t.Context()).Nodes {
			require.Equal(t, f.Nodes[i], report.Node)
		}
	}
	require.NoError(t, f.Admin.AddNode(coordinatortest.NewContext(t), f.ReserveNode("node-4"), f.Directory))
	f.StartNode("node-4")
	f.WaitUntilServing("node-4")
}

func TestStatusSaysThatNoNodeHasState(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 3)
	for _, node := range cluster.Nodes {
		cluster.StopNode(node.Name)
		require.NoError(t, os.RemoveAll(pki.GetStateDirectory(cluster.GetHome(node.Name))))
	}
	for _, node := range cluster.Nodes {
		cluster.StartNode(node.Name)
	}
	coordinatortest.WaitUntil(t, "the status names the cause", func() bool {
		return strings.Contains(strings.Join(cluster.Admin.GetClusterStatus(t.Context()).Warnings, "\n"), "no node has state")
	})
}

func TestRestoreToLoopbackDoesNotReplaceAnUnreachableCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := admin.InitCluster(directory, parseNodes(t, "a=node.invalid"))
	require.NoError(t, err)
	refuseDial := func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	adminClient, err := admin.NewClient(filepath.Join(directory, admin.AdminHomeName), refuseDial)
	require.NoError(t, err)
	_, err = adminClient.RestoreCluster(t.Context(), admin.RestoreRequest{Nodes: parseNodes(t, "a=127.0.0.1")})
	require.ErrorContains(t, err, "--trial")
}
