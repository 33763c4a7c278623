package admin_test

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openAdministrator(t *testing.T, home string) *admin.Client {
	adminClient, err := admin.NewClient(home, nil)
	require.NoError(t, err)
	t.Cleanup(adminClient.Close)
	return adminClient
}

func TestNamedAdminIsAuditedAndDisconnectedWhenRevoked(t *testing.T) {
	t.Parallel()
	cluster, ctx, home := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t), t.TempDir()
	adminHome := cluster.GetHome(admin.AdminHomeName)
	require.NoError(t, admin.IssueCertificate(adminHome, home, pki.RoleAdmin, "maria"))
	maria := openAdministrator(t, home)
	_, err := maria.Invite(ctx, "studio-a", time.Hour)
	require.NoError(t, err)
	require.ErrorIs(t, maria.RevokeCertificate(ctx, pki.RoleAdmin, "admin"), pki.ErrNoAuthorityKey)

	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleAdmin, "maria"))
	for _, revoked := range []*admin.Client{maria, openAdministrator(t, home)} {
		_, err = revoked.GetOverview(ctx)
		require.ErrorContains(t, err, `admin "maria" is revoked`)
	}
	require.NoError(t, admin.IssueCertificate(adminHome, home, pki.RoleAdmin, "maria"))
	var events []string
	require.NoError(t,
		openAdministrator(t, home).VisitAuditEvents(ctx, 0, coordinatortest.Timeout, func(event admin.AuditEvent) error {
			if event.Administrator != "" {
				events = append(events, event.Administrator+": "+event.Action+" "+event.Subject)
			}
			return nil
		}))
	require.Equal(t, []string{"maria: invite studio-a", "admin: revoke_certificate admin maria"}, events)
}

func TestRevokingTheOwnNameLocksOutOnlyTheCopies(t *testing.T) {
	t.Parallel()
	cluster, ctx, copyHome := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t), t.TempDir()
	require.NoError(t, os.CopyFS(copyHome, os.DirFS(cluster.GetHome(admin.AdminHomeName))))
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleAdmin, "admin"))
	_, err := cluster.Admin.RenewCertificates(ctx)
	require.NoError(t, err)
	_, err = cluster.Admin.GetOverview(ctx)
	require.NoError(t, err)
	_, err = openAdministrator(t, copyHome).GetOverview(ctx)
	require.ErrorIs(t, err, pki.ErrRevoked)
}

func TestRevokedMonitorCannotReadMetrics(t *testing.T) {
	t.Parallel()
	cluster, home := coordinatortest.StartCluster(t, 1), t.TempDir()
	require.NoError(t, admin.IssueCertificate(cluster.GetHome(admin.AdminHomeName), home, pki.RoleMonitor, "monitor"))
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	httpClient := nodepool.NewHTTPClient(credentials.GetClientTLS(), nil)
	defer httpClient.CloseIdleConnections()
	for _, expected := range []int{http.StatusOK, http.StatusForbidden} {
		response, err := httpClient.Get("https://" + cluster.Nodes[0].ClientAddress + "/metrics")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode)
		require.NoError(t, cluster.Admin.RevokeCertificate(coordinatortest.NewContext(t), pki.RoleMonitor, "monitor"))
	}
}

func TestReplacedNodeIsRevokedForStudiosWhileItsSuccessorServes(t *testing.T) {
	t.Parallel()
	f, ctx := startMix(t, 3), coordinatortest.NewContext(t)
	require.ErrorContains(t, f.Admin.RevokeCertificate(ctx, pki.RoleNode, "node-1"), "is a member")
	stolen, err := pki.OpenCredentials(f.GetHome("node-1"))
	require.NoError(t, err)
	stolenIdentity := stolen.GetIdentity()
	f.StopNode("node-1")
	require.NoError(t, os.RemoveAll(f.GetHome("node-1")))
	require.NoError(t, f.Admin.ReplaceNode(ctx, "node-1", f.Nodes[0], f.Directory))
	f.StartNode("node-1")
	f.WaitUntilServing("node-1")
	f.commitRound()
	require.NoError(t, callAsStudio(t, f.studios[0].Credentials))
	require.ErrorIs(t, f.studios[0].Credentials.GetRevocationList().CheckIdentity(stolenIdentity), pki.ErrRevoked)
}

func TestInvitationUnderAUsedIDNeedsReplace(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	for range 2 {
		_, err := cluster.Admin.Invite(ctx, "studio-a", time.Hour)
		require.NoError(t, err)
	}
	cluster.EnrollStudio("studio-a")
	_, err := cluster.Admin.Invite(ctx, "studio-a", time.Hour)
	require.ErrorContains(t, err, "--replace")
	_, err = cluster.Admin.RemoveStudio(ctx, "studio-a")
	require.NoError(t, err)
	_, err = cluster.Admin.Invite(ctx, "studio-a", time.Hour)
	require.ErrorContains(t, err, "--replace")
}
