package admin_test

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func getRosterPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "latest.roster")
}

func writeClusterBackup(t *testing.T, cluster *coordinatortest.Cluster) string {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, cluster.Admin.WriteBackup(coordinatortest.NewContext(t), path))
	return path
}

func listAuditEvents(t *testing.T, adminClient *admin.Client) (events []admin.AuditEvent) {
	require.NoError(t, adminClient.VisitAuditEvents(t.Context(), 0, coordinatortest.Timeout, func(event admin.AuditEvent) error {
		events = append(events, event)
		return nil
	}))
	return events
}

func TestSecondRestoreKeepsARevocationThatTheFirstDidNotKnow(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	adminHome, stolen := cluster.GetHome(admin.AdminHomeName), cluster.EnrollStudio("stolen")
	backupPath := writeClusterBackup(t, cluster)
	require.NoError(t, cluster.Admin.RevokeStudio(ctx, "stolen"))
	hiddenPath := filepath.Join(t.TempDir(), "roster")
	require.NoError(t, os.Rename(getRosterPath(adminHome), hiddenPath))
	cluster.StopNode("node-1")
	startRestoredNode(t, cluster, newRestoreRequest(cluster, backupPath))
	require.NoError(t, stolen.NewClient(t).SetSharing(ctx, &apiv1.Sharing{Studios: []string{"other"}}))
	require.NotEqual(t, "revoked", cluster.Admin.GetClusterStatus(ctx).Studios[0].State)

	require.NoError(t, os.Rename(hiddenPath, backupPath+".roster"))
	repeatRestore(t, cluster, backupPath)
	require.Equal(t, "revoked", cluster.Admin.GetClusterStatus(ctx).Studios[0].State)

	rejoined := cluster.EnrollStudio("stolen")
	cluster.Admin.GetClusterStatus(ctx) // This stores the roster in adminHome.
	repeatRestore(t, cluster, backupPath)
	require.NoError(t, callAsStudio(t, rejoined.Credentials), "a roster that was applied before revokes no later key")
}

func TestRestoreFromAnOldCopyOfTheHomeKeepsTheBackupsRevocations(t *testing.T) {
	t.Parallel()
	cluster, ctx, home := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t), t.TempDir()
	require.NoError(t, admin.IssueCertificate(cluster.GetHome(admin.AdminHomeName), home, pki.RoleAdmin, "maria"))
	secondCopy := openAdministrator(t, copyHome(t, cluster.GetHome(admin.AdminHomeName)))
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleAdmin, "maria"))
	backupPath := writeClusterBackup(t, cluster)
	cluster.StopNode("node-1")
	_, err := secondCopy.RestoreCluster(ctx, newRestoreRequest(cluster, backupPath))
	require.NoError(t, err)
	require.ErrorIs(t, checkRevocation(t, cluster.GetHome("restored"), readIdentity(t, home)), pki.ErrRevoked)
}

func TestRestoreFindsTheNodesThatTheHomeHasMissedOrReplaced(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	outdated := openAdministrator(t, copyHome(t, cluster.GetHome(admin.AdminHomeName)))
	cluster.StopNode("node-1")
	moved := cluster.ReserveNode("node-1")
	for _, name := range []string{"node-1", admin.AdminHomeName} {
		require.NoError(t, admin.ChangeAddresses(cluster.GetHome(name), []pki.Node{moved}))
	}
	cluster.StartNode("node-1")
	request := admin.RestoreRequest{BackupPath: writeClusterBackup(t, cluster), OutputDirectory: t.TempDir()}
	request.Nodes = []pki.Node{cluster.ReserveNode("mistyped")}
	_, err := outdated.RestoreCluster(ctx, request)
	require.ErrorContains(t, err, "is still serving")

	cluster.StopNode("node-1")
	_, err = outdated.RestoreCluster(ctx, request)
	require.NoError(t, err)
	request.OutputDirectory, request.Nodes = cluster.Directory, []pki.Node{cluster.ReserveNode("restored")}
	report, err := outdated.RestoreCluster(ctx, request)
	require.NoError(t, err)
	require.Subset(t, report.ReplacedAddresses, []string{cluster.Nodes[0].ClientAddress, moved.ClientAddress})
	cluster.StartNode("restored")
	cluster.StartNode("node-1")
	require.ErrorIs(t, cluster.WaitForExit("node-1"), pki.ErrRevoked)
}

func TestRestoreContinuesTheAuditAndKeepsTheIssuedCertificates(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	require.NoError(t, admin.IssueCertificate(cluster.GetHome(admin.AdminHomeName), t.TempDir(), pki.RoleAdmin, "maria"))
	backupPath := writeClusterBackup(t, cluster)
	_, err := cluster.Admin.UpdateSettings(ctx, &apiv1.Settings{MaxConcurrentMixCount: 7})
	require.NoError(t, err)
	cluster.Admin.GetClusterStatus(ctx) // This stores the roster in the home.
	eventCount := len(listAuditEvents(t, cluster.Admin))
	cluster.StopNode("node-1")
	startRestoredNode(t, cluster, newRestoreRequest(cluster, backupPath))

	events := listAuditEvents(t, cluster.Admin)[eventCount-1:]
	require.Len(t, events, 2)
	require.Equal(t, admin.AuditEvent{Number: uint64(eventCount), Action: "lost"}, events[0])
	require.Equal(t, []string{"restore", "admin"}, []string{events[1].Action, events[1].Administrator})
	require.Contains(t, cluster.Admin.ListCertificates(), admin.CertificateReport{Subject: "admin maria"})
}

func TestRestoreRemovesARejoinedStudioAndKeepsItsHolders(t *testing.T) {
	t.Parallel()
	f, ctx := startMix(t, 1), coordinatortest.NewContext(t)
	backupPath := f.writeBackup()
	for range f.layout.GetRoundCount() {
		f.commitRound()
	}
	_, err := f.Admin.RemoveStudio(ctx, "studio-b")
	require.NoError(t, err)
	rejoined := f.EnrollStudio("studio-b")
	f.Admin.GetClusterStatus(ctx) // This stores the roster in the home.
	f.StopNode("node-1")
	startRestoredNode(t, f.Cluster, newRestoreRequest(f.Cluster, backupPath))

	events := listAuditEvents(t, f.Admin)
	var actions []string
	for _, event := range events[slices.IndexFunc(events, func(event admin.AuditEvent) bool { return event.Action == "restore" }):] {
		actions = append(actions, event.Action+" "+event.Subject)
	}
	require.Equal(t, []string{"restore ", "remove studio-b", "join studio-b"}, actions)
	require.NoError(t, callAsStudio(t, rejoined.Credentials))
	response, err := f.Admin.RemoveStudio(ctx, "studio-b")
	require.NoError(t, err)
	require.Equal(t, []string{"studio-a"}, response.GetStyleHolders())
}

func TestRestoreIgnoresTheRosterOfATrial(t *testing.T) {
	t.Parallel()
	schedule := backup.Schedule{Directory: t.TempDir(), Interval: time.Hour, RetainedCount: 1}
	cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{Backups: schedule})
	ctx, studio := coordinatortest.NewContext(t), cluster.EnrollStudio("studio-a")
	backupPath := writeClusterBackup(t, cluster)
	trialDirectory := t.TempDir()
	_, err := admin.RestoreWithNewAuthority(cluster.GetHome(admin.AdminHomeName), admin.RestoreRequest{
		BackupPath: backupPath, OutputDirectory: trialDirectory, Nodes: []pki.Node{cluster.ReserveNode("trial")}, IsTrial: true,
	})
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Join(trialDirectory, "trial"), cluster.GetHome("trial")))
	cluster.StartNode("trial")
	trialHome := filepath.Join(trialDirectory, admin.AdminHomeName)
	trialAdmin := openAdministrator(t, trialHome)
	coordinatortest.WaitUntil(t, "the trial serves", func() bool { return trialAdmin.GetClusterStatus(ctx).IsAvailable })
	require.NoError(t, os.Rename(getRosterPath(trialHome), backupPath+".roster"))
	require.NoError(t, trialAdmin.AddNode(ctx, cluster.ReserveNode("added"), trialDirectory))
	added, err := pki.OpenCredentials(filepath.Join(trialDirectory, "added"))
	require.NoError(t, err)
	require.True(t, added.GetProfile().IsTrial)

	cluster.StopNode("node-1")
	report, err := cluster.Admin.RestoreCluster(ctx, newRestoreRequest(cluster, backupPath))
	require.NoError(t, err)
	require.Len(t, report.IgnoredRosters, 1)
	cluster.StartNode("restored")
	require.NoError(t, callAsStudio(t, studio.Credentials))
	coordinatortest.WaitUntil(t, "the restored node has written its roster", func() bool {
		_, err := os.Stat(filepath.Join(schedule.Directory, "restored.roster"))
		return err == nil
	})
	require.NoFileExists(t, filepath.Join(schedule.Directory, "trial.roster"))
}

func TestRestoreRefusesABackupWithoutStateOrOfANewerFormat(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	backupPath := writeClusterBackup(t, cluster)
	newerGlobals, err := (&statepb.Globals{FormatVersion: apiv1.MaxFeatureLevel + 1}).MarshalVT()
	require.NoError(t, err)
	for expected, globals := range map[string][]byte{"holds no state": nil, "install a newer release": newerGlobals} {
		path := filepath.Join(t.TempDir(), "backup")
		output, err := os.Create(path)
		require.NoError(t, err)
		require.NoError(t, backup.ReadFile(backupPath, "", func(reader io.Reader) error {
			return storage.RewriteBackup(reader, output, func(key, value []byte) ([]byte, error) {
				if string(key) == "g" {
					return globals, nil
				}
				return value, nil
			})
		}))
		require.NoError(t, output.Close())
		_, err = cluster.Admin.RestoreCluster(t.Context(), newRestoreRequest(cluster, path))
		require.ErrorContains(t, err, expected)
	}
}

func TestRestoredNodeStopsAnOldOneAtTheAddressOfAMember(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	request := newRestoreRequest(cluster, writeClusterBackup(t, cluster))
	request.Nodes = append(request.Nodes, cluster.ReserveNode("second"), cluster.ReserveNode("third"))
	cluster.StopNode("node-1")
	_, err := cluster.Admin.RestoreCluster(ctx, request)
	require.NoError(t, err)
	cluster.StartNode("node-1")
	cluster.StartNode("second")
	require.ErrorIs(t, cluster.WaitForExit("node-1"), pki.ErrRevoked)
}

func TestNewAuthorityRepeatsNoRemovalAndNoWiderConsentOfAThief(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	cluster.EnrollStudio("removed")
	widened, withdrawn := cluster.EnrollStudio("widened").NewClient(t), cluster.EnrollStudio("withdrawn").NewClient(t)
	require.NoError(t, widened.SetSharing(ctx, &apiv1.Sharing{}))
	backupPath := writeClusterBackup(t, cluster)
	require.NoError(t, widened.SetSharing(ctx, &apiv1.Sharing{IsSharedWithAll: true}))
	require.NoError(t, withdrawn.SetSharing(ctx, &apiv1.Sharing{}))
	_, err := cluster.Admin.RemoveStudio(ctx, "removed")
	require.NoError(t, err)
	request := admin.RestoreRequest{BackupPath: backupPath, OutputDirectory: t.TempDir(), Nodes: []pki.Node{cluster.ReserveNode("new")}}
	report, err := admin.RestoreWithNewAuthority(cluster.GetHome(admin.AdminHomeName), request)
	require.NoError(t, err)
	require.Equal(t, []string{"removed"}, report.SkippedRemovals)

	require.NoError(t, os.Rename(filepath.Join(request.OutputDirectory, "new"), cluster.GetHome("new")))
	cluster.StartNode("new")
	overview, err := openAdministrator(t, filepath.Join(request.OutputDirectory, admin.AdminHomeName)).GetOverview(ctx)
	require.NoError(t, err)
	var summaries []string
	for _, studio := range admin.SummarizeOverview(overview).Studios {
		summaries = append(summaries, studio.State+" "+studio.Sharing)
	}
	require.Equal(t, []string{"revoked all", "revoked none", "revoked none"}, summaries)
}
