package admin_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// lostRevocationFixture is a cluster that lacks the revocation of the administrator maria, as after a recovery that has lost it.
type lostRevocationFixture struct {
	*coordinatortest.Cluster
	t *testing.T
	// revokedHome is that of maria. Only informedHome has the list.
	revokedHome, informedHome string
}

func newLostRevocationFixture(t *testing.T, nodeCount int) *lostRevocationFixture {
	f := &lostRevocationFixture{Cluster: coordinatortest.StartCluster(t, nodeCount), t: t, revokedHome: t.TempDir(), informedHome: t.TempDir()}
	coordinatortest.WaitUntil(t, "the cluster has feature level 3", func() bool {
		overview, _ := f.Admin.GetOverview(coordinatortest.NewContext(t))
		return overview.GetFeatureLevel() >= 3
	})
	adminHome := f.GetHome(admin.AdminHomeName)
	require.NoError(t, admin.IssueCertificate(adminHome, f.revokedHome, pki.RoleAdmin, "maria"))
	require.NoError(t, admin.IssueCertificate(adminHome, f.informedHome, pki.RoleAdmin, "bob"))
	authority, err := pki.OpenAuthority(adminHome)
	require.NoError(t, err)
	lost, err := authority.SignRevocation(pki.RevocationList{}, pki.Revocation{Role: pki.RoleAdmin, Name: "maria"})
	require.NoError(t, err)
	require.NoError(t, f.openCredentials(f.informedHome).InstallRevocationList(lost.Signed))
	return f
}

func (f *lostRevocationFixture) openCredentials(home string) *pki.Credentials {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(f.t, err)
	return credentials
}

// deliverLostList returns once node-1 has adopted the list from a handshake.
func (f *lostRevocationFixture) deliverLostList() {
	ctx, informed := coordinatortest.NewContext(f.t), f.openCredentials(f.informedHome)
	require.NoError(f.t, informed.ExchangeRevocationList(ctx, nodepool.SelectDialer(nil), f.Nodes[0].ClientAddress))
	coordinatortest.WaitUntil(f.t, "node-1 has the list", func() bool { return f.isRevokedIn(f.GetHome("node-1")) })
}

func (f *lostRevocationFixture) isRevokedIn(home string) bool {
	return f.openCredentials(home).GetRevocationList().CheckIdentity(f.openCredentials(f.revokedHome).GetIdentity()) != nil
}

// revokeOthers makes the replicated list newer than the lost one.
func (f *lostRevocationFixture) revokeOthers() {
	for _, name := range []string{"first", "second"} {
		require.NoError(f.t, f.Admin.RevokeCertificate(coordinatortest.NewContext(f.t), pki.RoleMonitor, name))
	}
}

func TestReturnedRevocationEndsTheAdministratorsInvitations(t *testing.T) {
	t.Parallel()
	f, ctx := newLostRevocationFixture(t, 1), coordinatortest.NewContext(t)
	studio, other := f.EnrollStudio("studio-a"), newJoinRequest(t, f.Cluster, "studio-b", time.Hour)
	invitation, err := openAdministrator(t, f.revokedHome).InviteAgain(ctx, "studio-a", time.Hour)
	require.NoError(t, err)
	f.deliverLostList()
	_, err = enrollment.Join(ctx, enrollment.JoinRequest{Token: invitation.Token, Home: t.TempDir(), Sharing: &apiv1.Sharing{}})
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID, err)
	require.NoError(t, callAsStudio(t, studio.Credentials))
	_, err = enrollment.Join(ctx, other)
	require.NoError(t, err)
}

func TestReturnedRevocationReachesEveryNode(t *testing.T) {
	t.Parallel()
	f := newLostRevocationFixture(t, 3)
	f.revokeOthers()
	f.deliverLostList()
	for _, node := range f.Nodes {
		coordinatortest.WaitUntil(t, "the node has the list", func() bool { return f.isRevokedIn(f.GetHome(node.Name)) })
	}
}

func TestRestoreKeepsAForkedRevocation(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"backup", "roster"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			f, ctx := newLostRevocationFixture(t, 1), coordinatortest.NewContext(t)
			f.revokeOthers()
			offlineHome, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "backup")
			require.NoError(t, os.CopyFS(offlineHome, os.DirFS(f.GetHome(admin.AdminHomeName))))
			if source == "backup" {
				f.deliverLostList()
			}
			require.NoError(t, f.Admin.WriteBackup(ctx, backupPath))
			if source == "roster" {
				f.deliverLostList()
				f.EnrollStudio("studio-a")
				roster, err := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(f.GetHome(admin.AdminHomeName)), "latest.roster"))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(backupPath+".roster", roster, 0o600))
			}
			f.StopNode("node-1")
			_, err := openAdministrator(t, offlineHome).RestoreCluster(ctx, newRestoreRequest(f.Cluster, backupPath))
			require.NoError(t, err)
			require.True(t, f.isRevokedIn(f.GetHome("restored")))
		})
	}
}

func TestIssuedHomeHasAForkedRevocation(t *testing.T) {
	t.Parallel()
	f, issuedHome := newLostRevocationFixture(t, 1), t.TempDir()
	f.revokeOthers()
	f.deliverLostList()
	f.Admin.ExchangeRevocationLists(coordinatortest.NewContext(t))
	require.NoError(t, admin.IssueCertificate(f.GetHome(admin.AdminHomeName), issuedHome, pki.RoleAdmin, "carl"))
	require.True(t, f.isRevokedIn(issuedHome))
}

func TestRosterRepairsEitherFileOfAForkedList(t *testing.T) {
	t.Parallel()
	f, ctx := newLostRevocationFixture(t, 1), coordinatortest.NewContext(t)
	f.revokeOthers()
	f.deliverLostList()
	f.EnrollStudio("studio-a")
	adminHome := f.GetHome(admin.AdminHomeName)
	requireRepair := func(name string) {
		expected := f.openCredentials(adminHome).GetRevocationList().Entries
		require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(adminHome), name), []byte{0}, 0o600))
		require.NotEqual(t, expected, f.openCredentials(adminHome).GetRevocationList().Entries)
		openAdministrator(t, adminHome)
		assert.Equal(t, expected, f.openCredentials(adminHome).GetRevocationList().Entries, name)
	}
	requireRepair("revocation-forks.der")
	require.NoError(t, f.Admin.RevokeCertificate(ctx, pki.RoleMonitor, "later")) // It supersedes the stored forks.
	requireRepair("revocations.der")
}
