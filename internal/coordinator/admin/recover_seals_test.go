package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// interruptAfterSeals runs a recovery that loses its connections once the survivors and the home have stored its seal.
func interruptAfterSeals(t *testing.T, cluster *coordinatortest.Cluster, survivorCount int) {
	var plan *admin.RecoveryPlan
	home := cluster.GetHome(admin.AdminHomeName)
	interrupted, err := admin.NewClient(home, func(ctx context.Context, address string) (net.Conn, error) {
		stored, _ := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(home), "recoveries.json"))
		if bytes.Contains(stored, fmt.Append(nil, plan.Seal.Epoch)) {
			return nil, errors.New("disconnected after the seals")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	require.NoError(t, err)
	defer interrupted.Close()
	coordinatortest.WaitUntil(t, "the plan has the survivors' latest membership", func() bool {
		plan = waitForPlan(t, cluster, survivorCount)
		err = interrupted.RecoverCluster(coordinatortest.NewContext(t), plan)
		return err == nil || !strings.Contains(err.Error(), "learned another membership")
	})
	require.ErrorContains(t, err, "the recovery is unfinished; repeat the command")
	require.ErrorContains(t, err, "disconnected after the seals")
}

// stopUntilSuspended stops node-3, and returns once the other nodes have stored that its suspension is committed.
func stopUntilSuspended(t *testing.T, cluster *coordinatortest.Cluster) {
	cluster.StopNode("node-3")
	for _, name := range []string{"node-1", "node-2"} {
		coordinatortest.WaitUntil(t, "node-3 is suspended", func() bool {
			status, _ := cluster.Admin.GetNodeStatus(coordinatortest.NewContext(t), name)
			return slices.ContainsFunc(status.GetReplica().GetMembers(), (*apiv1.ReplicaMember).GetIsSuspended) &&
				status.GetAppliedIndex() > status.GetReplica().GetMembershipIndex()+5
		})
	}
}

func TestInterruptedRecoveryWaitsUntilItIsRepeated(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	stopNodesAtLevel3(t, cluster)
	cluster.StartNode("node-1")
	interruptAfterSeals(t, cluster, 1)
	cluster.StopNode("node-1")
	for _, node := range cluster.Nodes {
		cluster.StartNode(node.Name)
	}
	plan := waitForPlan(t, cluster, 3)
	require.Empty(t, plan.Risks)
	status := cluster.Admin.GetClusterStatus(ctx)
	require.False(t, status.IsAvailable)
	require.Regexp(t, "node-1 is sealed .* run `sketchmix cluster recover`", status.Warnings[0])

	var progress []string
	cluster.Admin.OnProgress = func(message string) { progress = append(progress, message) }
	require.NoError(t, cluster.Admin.RecoverCluster(ctx, plan))
	require.Equal(t, "Sealing node-1, node-2, node-3.", progress[0])
	require.True(t, cluster.Admin.GetClusterStatus(ctx).IsAvailable)
}

func TestRepeatedRecoveryReleasesASealedNodeWhileOthersServe(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	stopUntilSuspended(t, cluster)
	cluster.StopNode("node-1")
	cluster.StopNode("node-2")
	cluster.StartNode("node-3")
	interruptAfterSeals(t, cluster, 1)
	cluster.StartNode("node-1")
	cluster.StartNode("node-2")
	_, err := cluster.Admin.UpdateSettings(ctx, &apiv1.Settings{OfflineTimeoutMs: 12_345})
	require.NoError(t, err)

	plan := waitForPlan(t, cluster, 3)
	require.Empty(t, plan.Risks)
	require.NoError(t, cluster.Admin.RecoverCluster(ctx, plan))
	cluster.WaitUntilServing("node-3")
	settings, err := cluster.Admin.UpdateSettings(ctx, &apiv1.Settings{})
	require.NoError(t, err)
	require.EqualValues(t, 12_345, settings.GetOfflineTimeoutMs())
}
