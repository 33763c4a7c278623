package admin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestHomeKeepsTheMixNumbersOfARecoveryThatWarned(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	var leader string
	coordinatortest.WaitUntil(t, "a leader has the entry of feature level 3", func() bool {
		leader = ""
		overview, _ := cluster.Admin.GetOverview(ctx)
		for _, node := range cluster.Nodes {
			if status, _ := cluster.Admin.GetNodeStatus(ctx, node.Name); status.GetRole() == "leader" {
				leader = node.Name
			}
		}
		return overview.GetFeatureLevel() >= 3 && leader != ""
	})
	for _, node := range cluster.Nodes {
		cluster.StopNode(node.Name)
	}
	cluster.StartNode(leader)
	plan := waitForPlan(t, cluster, 1)
	require.NotEmpty(t, plan.Risks)
	require.NoError(t, cluster.Admin.RecoverCluster(ctx, plan))
	home := cluster.GetHome(admin.AdminHomeName)
	roster, err := backup.ReadRoster(filepath.Join(pki.GetIdentityDirectory(home), "latest.roster"), home)
	require.NoError(t, err)
	require.Greater(t, roster.GetLastMixNumber(), uint64(5_000_000))
}

func TestRecoveryThatMayLoseWritesRefusesADamagedRoster(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	for _, node := range cluster.Nodes {
		cluster.StopNode(node.Name)
	}
	cluster.StartNode("node-3")
	plan := waitForPlan(t, cluster, 1)
	require.NotEmpty(t, plan.Risks)
	path := filepath.Join(pki.GetIdentityDirectory(cluster.GetHome(admin.AdminHomeName)), "latest.roster")
	require.NoError(t, os.WriteFile(path, []byte{0}, 0o600))
	_, err := cluster.Admin.PlanRecovery(ctx)
	require.ErrorContains(t, err, path)
	require.ErrorContains(t, cluster.Admin.RecoverCluster(ctx, plan), "no node was changed: "+path)
	require.NoError(t, os.Remove(path))
	require.NoError(t, cluster.Admin.RecoverCluster(ctx, waitForPlan(t, cluster, 1)))
}

// Release 178d49d has written the home's roster, which names no authority and has no histories.
func TestRecoveryRepeatsTheRevocationOfAVersion1Roster(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	kept, revoked := cluster.EnrollStudio("kept"), cluster.EnrollStudio("revoked")
	stopNodesAtLevel3(t, cluster)
	encoded, err := proto.Marshal(&apiv1.Roster{AuditEventCount: 70, Studios: []*apiv1.Studio{
		{Id: "kept", KeyFingerprint: kept.Credentials.GetIdentity().KeyFingerprint}, {Id: "revoked"},
	}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(getRosterPath(cluster.GetHome(admin.AdminHomeName)), encoded, 0o600))
	cluster.StartNode("node-3")
	require.NoError(t, cluster.Admin.RecoverCluster(ctx, waitForPlan(t, cluster, 1)))
	require.NoError(t, callAsStudio(t, kept.Credentials))
	require.ErrorIs(t, callAsStudio(t, revoked.Credentials), client.ErrNotAuthorized)
}

func TestHomeWithADamagedRevocationListTakesThatOfItsRoster(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.GetHome(admin.AdminHomeName)
	require.NoError(t, cluster.Admin.RevokeCertificate(coordinatortest.NewContext(t), pki.RoleMonitor, "monitor"))
	cluster.StopNode("node-1")
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), "revocations.der"), []byte{0}, 0o600))
	reopened, err := admin.NewClient(home, nil)
	require.NoError(t, err)
	defer reopened.Close()
	require.Contains(t, reopened.ListCertificates(), admin.CertificateReport{Subject: "monitor monitor", HasRevocation: true})
}
