package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestHomeRepeatsWhatAnotherHomesRecoveryHasLost(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	kept, revoked := cluster.EnrollStudio("kept"), cluster.EnrollStudio("revoked")
	cluster.EnrollStudio("removed")
	other := openAdministrator(t, copyHome(t, cluster.GetHome(admin.AdminHomeName)))
	stopNodesAtLevel3(t, cluster)
	for _, node := range cluster.Nodes {
		cluster.StartNode(node.Name)
	}
	for _, node := range cluster.Nodes {
		cluster.WaitUntilServing(node.Name)
	}
	cluster.StopNode("node-3")
	require.NoError(t, cluster.Admin.RevokeStudio(ctx, "revoked"))
	_, err := cluster.Admin.RemoveStudio(ctx, "removed")
	require.NoError(t, err)
	cluster.StopNode("node-1")
	cluster.StopNode("node-2")
	cluster.StartNode("node-3")
	require.NoError(t, other.RecoverCluster(ctx, waitForPlan(t, cluster, 1)))
	require.NoError(t, callAsStudio(t, revoked.Credentials), "the recovering home lacks the revocation")

	require.Equal(t, "removed", cluster.Admin.GetClusterStatus(ctx).Studios[1].State)
	require.ErrorIs(t, callAsStudio(t, revoked.Credentials), client.ErrNotAuthorized)
	require.NoError(t, callAsStudio(t, kept.Credentials))

	readmitted := cluster.EnrollStudio("removed")
	cluster.Admin.GetClusterStatus(ctx)
	require.NoError(t, callAsStudio(t, readmitted.Credentials))
}
