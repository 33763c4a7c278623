package admin_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// expireCertificate signs the certificate in the named home again, with an expiry in the past.
func expireCertificate(t *testing.T, cluster *coordinatortest.Cluster, name string) {
	editCertificate(t, cluster, name, func(leaf *x509.Certificate) { leaf.NotAfter = time.Now().Add(-time.Hour) })
}

func editCertificate(t *testing.T, cluster *coordinatortest.Cluster, name string, edit func(*x509.Certificate)) {
	keyPath := filepath.Join(pki.GetIdentityDirectory(cluster.GetHome(admin.AdminHomeName)), "authority-key.pem")
	authority, err := tls.LoadX509KeyPair(keyPath, keyPath)
	require.NoError(t, err)
	path := filepath.Join(pki.GetIdentityDirectory(cluster.GetHome(name)), "credentials.pem")
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	block, remainder := pem.Decode(encoded)
	leaf, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	edit(leaf)
	block.Bytes, err = x509.CreateCertificate(rand.Reader, leaf, authority.Leaf, leaf.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(pem.EncodeToMemory(block), remainder...), 0o600))
}

// nodeStatusTimeout is that of package admin.
const nodeStatusTimeout = 4 * time.Second

// assertRenewalIsAdvised judges the first results that took less than nodeStatusTimeout, after which a node rightly counts as lost.
func assertRenewalIsAdvised(t *testing.T, adminClient *admin.Client) {
	ctx := coordinatortest.NewContext(t)
	var status *admin.ClusterStatus
	coordinatortest.WaitUntil(t, "no request for a node's status times out", func() bool {
		startTime := time.Now()
		status = adminClient.GetClusterStatus(ctx)
		return time.Since(startTime) < nodeStatusTimeout
	})
	assert.False(t, status.IsHealthy())
	assert.Contains(t, status.Warnings[0], "cluster renew")
	assert.NotContains(t, strings.Join(status.Warnings, "\n"), "cluster recover")
	var err error
	coordinatortest.WaitUntil(t, "no request for a node's log times out", func() bool {
		startTime := time.Now()
		_, err = adminClient.PlanRecovery(ctx)
		return time.Since(startTime) < nodeStatusTimeout
	})
	assert.ErrorContains(t, err, "cluster renew")
}

func TestNodeWithAnExpiredCertificateNeedsARenewalAndNoRecovery(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	for _, node := range cluster.Nodes {
		cluster.StopNode(node.Name)
	}
	expireCertificate(t, cluster, "node-1")
	expireCertificate(t, cluster, "node-2")
	for _, node := range cluster.Nodes {
		cluster.StartNode(node.Name)
		coordinatortest.WaitUntil(t, "the node presents its certificate", func() bool {
			_, err := cluster.Admin.GetNodeStatus(ctx, node.Name)
			return err == nil || strings.Contains(err.Error(), "expired")
		})
	}
	assertRenewalIsAdvised(t, cluster.Admin)
	_, err := cluster.Admin.RenewCertificates(ctx)
	require.NoError(t, err)
	coordinatortest.WaitUntil(t, "the cluster is healthy", func() bool { return cluster.Admin.GetClusterStatus(ctx).IsHealthy() })
}

func TestExpiredAdministratorNeedsARenewalAndNoRecovery(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	expireCertificate(t, cluster, admin.AdminHomeName)
	assertRenewalIsAdvised(t, openAdministrator(t, cluster.GetHome(admin.AdminHomeName)))
}

func TestNodeWhoseCertificateIsNotYetValidNeedsNoRecovery(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	cluster.StopNode("node-1")
	editCertificate(t, cluster, "node-1", func(leaf *x509.Certificate) { leaf.NotBefore = time.Now().Add(time.Hour) })
	cluster.StartNode("node-1")
	coordinatortest.WaitUntil(t, "the node presents its certificate", func() bool {
		_, err := cluster.Admin.GetNodeStatus(ctx, "node-1")
		return err == nil || strings.Contains(err.Error(), "not yet valid")
	})
	assertRenewalIsAdvised(t, cluster.Admin)
}

func TestRevokedAdministratorPlansNoRecovery(t *testing.T) {
	t.Parallel()
	cluster, ctx, home := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t), t.TempDir()
	require.NoError(t, admin.IssueCertificate(cluster.GetHome(admin.AdminHomeName), home, pki.RoleAdmin, "maria"))
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleAdmin, "maria"))
	_, err := openAdministrator(t, home).PlanRecovery(ctx)
	require.ErrorIs(t, err, pki.ErrRevoked)
}

func TestRestoreFindsAndStopsANodeWithAnExpiredCertificate(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	request := newRestoreRequest(cluster, writeClusterBackup(t, cluster))
	request.Nodes = []pki.Node{cluster.ReserveNode("restored")}
	cluster.StopNode("node-1")
	expireCertificate(t, cluster, "node-1")
	cluster.StartNode("node-1")
	cluster.WaitUntilServing("node-1")
	_, err := cluster.Admin.RestoreCluster(ctx, request)
	require.ErrorContains(t, err, "is still serving")

	cluster.StopNode("node-1")
	startRestoredNode(t, cluster, request)
	cluster.StartNode("node-1")
	require.ErrorIs(t, cluster.WaitForExit("node-1"), pki.ErrRevoked)
}

func TestRemovalDoesNotCountANodeWithAnExpiredCertificate(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	coordinatortest.WaitUntil(t, "the cluster is healthy", func() bool { return cluster.Admin.GetClusterStatus(ctx).IsHealthy() })
	expireCertificate(t, cluster, "node-3")
	require.ErrorContains(t, cluster.Admin.RemoveNode(ctx, "node-1"), "cluster renew")
	require.ErrorContains(t, cluster.Admin.ReplaceNode(ctx, "node-1", cluster.ReserveNode("node-4"), t.TempDir()), "cluster renew")
	status := cluster.Admin.GetClusterStatus(ctx)
	require.Len(t, status.Nodes, 3)
	require.NotContains(t, strings.Join(status.Warnings, "\n"), "removed node")
	cluster.StopNode("node-3")
	require.NoError(t, cluster.Admin.RemoveNode(ctx, "node-3"))
}

func TestRevocationOfAFormerNodeKeepsTheQuorumOfExpiredNodes(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	coordinatortest.WaitUntil(t, "the cluster is healthy at feature level 3", func() bool {
		overview, _ := cluster.Admin.GetOverview(ctx)
		return overview.GetFeatureLevel() >= 3 && cluster.Admin.GetClusterStatus(ctx).IsHealthy()
	})
	for _, node := range cluster.Nodes {
		expireCertificate(t, cluster, node.Name)
	}
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleNode, "former"))
	for _, node := range cluster.Nodes {
		coordinatortest.WaitUntil(t, "the node has adopted the list", func() bool {
			credentials, err := pki.OpenCredentials(cluster.GetHome(node.Name))
			return err == nil && len(credentials.GetRevocationList().Entries) > 0
		})
	}
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleMonitor, "monitor"))
}
