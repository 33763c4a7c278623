package admin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestRevocationsOnBothSidesOfARecoveryStayInEffect(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	firstHome, secondHome := cluster.GetHome(admin.AdminHomeName), t.TempDir()
	issueMonitor := func(name string) pki.Identity {
		home := t.TempDir()
		require.NoError(t, admin.IssueCertificate(firstHome, home, pki.RoleMonitor, name))
		credentials, err := pki.OpenCredentials(home)
		require.NoError(t, err)
		return credentials.GetIdentity()
	}
	revoked := []pki.Identity{issueMonitor("lost-1"), issueMonitor("lost-2"), issueMonitor("later")}
	stopNodesAtLevel3(t, cluster)
	require.NoError(t, os.CopyFS(secondHome, os.DirFS(firstHome)))

	// The lost history has two revocations and a certificate of their generation, which only the first home has seen.
	authority, err := pki.OpenAuthority(firstHome)
	require.NoError(t, err)
	var lost pki.RevocationList
	for _, identity := range revoked[:2] {
		lost, err = authority.SignRevocation(lost, pki.Revocation{Role: identity.Role, Name: identity.Name})
		require.NoError(t, err)
	}
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(firstHome), "revocations.der"), lost.Signed, 0o600))
	revoked = append(revoked, issueMonitor("later"))

	cluster.StartNode("node-3")
	cluster.Admin = openAdministrator(t, secondHome)
	require.NoError(t, cluster.Admin.RecoverCluster(ctx, waitForPlan(t, cluster, 1)))
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleMonitor, "later"))
	first := openAdministrator(t, firstHome)
	first.ExchangeRevocationLists(ctx)
	require.NoError(t, first.RevokeCertificate(ctx, pki.RoleMonitor, "unrelated"))

	node, err := pki.OpenCredentials(cluster.GetHome("node-3"))
	require.NoError(t, err)
	replicated, err := node.VerifyRevocationList(readHomeRoster(t, cluster).GetRevocationList())
	require.NoError(t, err)
	for _, identity := range revoked {
		assert.ErrorIs(t, replicated.CheckIdentity(identity), pki.ErrRevoked, "%s of generation %d", identity.Name, identity.Generation)
	}
	assert.NoError(t, replicated.CheckIdentity(issueMonitor("lost-1")), "a name can be used again")
}

// A recovery by release 178d49d has lost two revocations, and has left no time in the roster.
func TestRevocationCoversGenerationsLostWithoutATrace(t *testing.T) {
	t.Parallel()
	cluster, lostHome, issuedHome := coordinatortest.StartCluster(t, 1), t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(lostHome, os.DirFS(cluster.GetHome(admin.AdminHomeName))))
	authority, err := pki.OpenAuthority(lostHome)
	require.NoError(t, err)
	lost, err := authority.SignRevocation(pki.RevocationList{Sequence: 1}, pki.Revocation{Role: pki.RoleMonitor, Name: "lost"})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(lostHome), "revocations.der"), lost.Signed, 0o600))
	require.NoError(t, admin.IssueCertificate(lostHome, issuedHome, pki.RoleAdmin, "maria"))

	require.NoError(t, cluster.Admin.RevokeCertificate(coordinatortest.NewContext(t), pki.RoleAdmin, "maria"))
	revoked, err := admin.NewClient(issuedHome, nil)
	require.NoError(t, err)
	defer revoked.Close()
	_, err = revoked.GetOverview(coordinatortest.NewContext(t))
	require.ErrorContains(t, err, "is revoked")
}
