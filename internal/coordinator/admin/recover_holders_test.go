package admin_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestRecoveryKeepsHoldersAndLogsThatOnlyTheHomeHasSeen(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	member := cluster.EnrollStudio("member")
	cluster.Admin.GetClusterStatus(ctx)
	require.False(t, cluster.Admin.IsRestoredOrRolledBack())
	stopNodesAtLevel3(t, cluster)
	home, roster := cluster.GetHome(admin.AdminHomeName), readHomeRoster(t, cluster)
	roster.GetOrAddHistory("member").StyleHolders = []string{"requester"}
	roster.GetOrAddHistory("member").CommittedLog = &apiv1.CommittedLog{Ids: []uint64{7}}
	encoded, err := backup.EncodeRoster(roster)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(getRosterPath(home), encoded, 0o600))

	cluster.StartNode("node-3")
	require.NoError(t, cluster.Admin.RecoverCluster(ctx, waitForPlan(t, cluster, 1)))
	point, err := member.NewClient(t).GetCommitPoint(ctx, nil)
	require.NoError(t, err)
	require.Equal(t, []uint64{7}, point.GetLog().GetIds())
	response, err := cluster.Admin.RemoveStudio(ctx, "member")
	require.NoError(t, err)
	require.Equal(t, []string{"requester"}, response.GetStyleHolders())
	require.True(t, cluster.Admin.IsRestoredOrRolledBack())
}

func TestRecoveryKeepsAWithdrawalThatOnlyTheHomeHasSeen(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	owner := cluster.EnrollStudio("owner").NewClient(t)
	waitForLevelOnAllNodes(t, cluster, 5)
	point, err := owner.GetCommitPoint(ctx, nil)
	require.NoError(t, err)
	require.True(t, point.GetSharing().GetIsSharedWithAll())
	cluster.StopNode("node-3")
	_, err = owner.CommitDecisions(ctx, point, &apiv1.CommitDecisionsRequest{BaseToken: point.GetToken(), Ids: []uint64{7}, Sharing: &apiv1.Sharing{}})
	require.NoError(t, err)
	cluster.Admin.GetClusterStatus(ctx)
	cluster.StopNode("node-1")
	cluster.StopNode("node-2")

	cluster.StartNode("node-3")
	require.NoError(t, cluster.Admin.RecoverCluster(ctx, waitForPlan(t, cluster, 1)))
	point, err = owner.GetCommitPoint(ctx, nil)
	require.NoError(t, err)
	require.False(t, point.GetSharing().GetIsSharedWithAll())
}
