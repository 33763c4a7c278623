package admin_test

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestSurvivorsServeAfterTheRecoveryCommand(t *testing.T) {
	for name, testCase := range map[string]struct {
		restartedNames, wipedNames, missingNames, retiredNames []string
	}{
		"a majority survives": {
			restartedNames: []string{"node-1", "node-2"}, missingNames: []string{"node-3"}, retiredNames: []string{"node-3"},
		},
		"one disk survives": {
			restartedNames: []string{"node-1", "node-2"}, wipedNames: []string{"node-2"}, missingNames: []string{"node-3"},
			retiredNames: []string{"node-2", "node-3"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
			_, err := cluster.Admin.UpdateSettings(ctx, &apiv1.Settings{OfflineTimeoutMs: 12_345})
			require.NoError(t, err)
			for _, node := range cluster.Nodes {
				cluster.StopNode(node.Name)
			}
			for _, name := range testCase.wipedNames {
				require.NoError(t, os.RemoveAll(pki.GetStateDirectory(cluster.GetHome(name))))
			}
			for _, name := range testCase.restartedNames {
				cluster.StartNode(name)
			}
			var plan *admin.RecoveryPlan
			coordinatortest.WaitUntil(t, "the survivors answer", func() bool {
				plan, err = cluster.Admin.PlanRecovery(ctx)
				return err == nil && len(plan.Survivors) == len(testCase.restartedNames)
			})
			require.Contains(t, strings.Join(cluster.Admin.GetClusterStatus(ctx).Warnings, "\n"), "sketchmix cluster recover")
			require.Equal(t, testCase.missingNames, plan.MissingNames)
			require.Equal(t, testCase.retiredNames, plan.RetiredNames)
			require.Equal(t, testCase.wipedNames != nil, len(plan.Risks) > 0)

			require.NoError(t, cluster.Admin.RecoverCluster(ctx, plan))
			settings, err := cluster.Admin.UpdateSettings(ctx, &apiv1.Settings{})
			require.NoError(t, err)
			require.EqualValues(t, 12_345, settings.GetOfflineTimeoutMs())
			cluster.StartNode("node-3")
			coordinatortest.WaitUntil(t, "every node is a voter again", func() bool {
				return cluster.Admin.GetClusterStatus(ctx).IsHealthy()
			})
			_, err = cluster.Admin.PlanRecovery(ctx)
			require.ErrorIs(t, err, admin.ErrRecoveryNotNeeded)
		})
	}
}

func TestConcurrentRemovalsLeaveAHealthyMajority(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 5), coordinatortest.NewContext(t)
	cluster.StopNode("node-5")
	errs := make([]error, 3)
	var group sync.WaitGroup
	for i := range errs {
		group.Go(func() { errs[i] = cluster.Admin.RemoveNode(ctx, cluster.Nodes[i+1].Name) })
	}
	group.Wait()
	removedIndex := 1 + slices.Index(errs, nil)
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	require.Len(t, errs, 2)
	require.ErrorContains(t, errs[0], "no majority")
	_, err := cluster.Admin.UpdateSettings(ctx, &apiv1.Settings{OfflineTimeoutMs: 12_345})
	require.NoError(t, err)
	cluster.StopRemovedNode(cluster.Nodes[removedIndex].Name)
}

func waitForPlan(t *testing.T, cluster *coordinatortest.Cluster, survivorCount int) (plan *admin.RecoveryPlan) {
	ctx := coordinatortest.NewContext(t)
	coordinatortest.WaitUntil(t, "the survivors answer", func() bool {
		var err error
		plan, err = cluster.Admin.PlanRecovery(ctx)
		return err == nil && len(plan.Survivors) == survivorCount
	})
	return plan
}

func TestHomeRemembersARecoveryThatTheSurvivorsPredate(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	for _, node := range cluster.Nodes {
		cluster.StopNode(node.Name)
	}
	cluster.StartNode("node-3")
	plan := waitForPlan(t, cluster, 1)
	cluster.StopNode("node-3")
	cluster.StartNode("node-3")
	first := waitForPlan(t, cluster, 1)
	require.ErrorContains(t, cluster.Admin.RecoverCluster(ctx, plan), "no node was changed")
	require.NoError(t, cluster.Admin.RecoverCluster(ctx, first))
	cluster.StopNode("node-3")

	cluster.StartNode("node-1")
	second := waitForPlan(t, cluster, 1)
	require.Contains(t, strings.Join(second.Risks, "\n"), "only [node-3] may hold writes")
	require.Greater(t, second.Term, first.Term)
}

func TestNodeWithStateFromBeforeAGrowthWaitsForTheNewMembers(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	state, oldState := pki.GetStateDirectory(cluster.GetHome("node-1")), t.TempDir()
	cluster.StopNode("node-1")
	require.NoError(t, os.CopyFS(oldState, os.DirFS(state)))
	cluster.StartNode("node-1")
	for _, name := range []string{"node-2", "node-3"} {
		require.NoError(t, cluster.Admin.AddNode(ctx, cluster.ReserveNode(name), cluster.Directory))
		cluster.StartNode(name)
		cluster.WaitUntilServing(name)
	}
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		cluster.StopNode(name)
	}
	require.NoError(t, errors.Join(os.RemoveAll(state), os.CopyFS(state, os.DirFS(oldState))))
	cluster.StartNode("node-1")
	coordinatortest.WaitUntil(t, "the node waits for the new members", func() bool {
		status, _ := cluster.Admin.GetNodeStatus(ctx, "node-1")
		require.False(t, status.GetCanServe())
		return slices.Contains(status.GetAwaitedNodes(), "node-2")
	})
}

func TestPlanDoesNotTrustALeaderWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	var leaderName string
	coordinatortest.WaitUntil(t, "node-1 names a leader", func() bool {
		status, _ := cluster.Admin.GetNodeStatus(ctx, "node-1")
		leaderName = status.GetReplica().GetLeader()
		return leaderName != ""
	})
	for _, node := range cluster.Nodes {
		if node.Name != leaderName {
			cluster.StopNode(node.Name)
		}
	}
	plan, err := cluster.Admin.PlanRecovery(ctx)
	require.NoError(t, err)
	require.Len(t, plan.MissingNames, 2)
}

func TestPlanRetiresNodesThatJoinedWhileTheSurvivorWasDown(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	cluster.StopNode("node-3")
	require.NoError(t, cluster.Admin.AddNode(ctx, cluster.ReserveNode("node-4"), cluster.Directory))
	cluster.StopNode("node-1")
	cluster.StopNode("node-2")
	cluster.StartNode("node-3")
	plan := waitForPlan(t, cluster, 1)
	require.Contains(t, plan.MissingNames, "node-4")
	require.Contains(t, plan.RetiredNames, "node-4")
}

func TestRecoveryReturnsOnlyOnceSuspendedSurvivorsAreActive(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	cluster.StopNode("node-3")
	coordinatortest.WaitUntil(t, "node-3 is suspended", func() bool {
		status, _ := cluster.Admin.GetNodeStatus(ctx, "node-1")
		return slices.ContainsFunc(status.GetReplica().GetMembers(), (*apiv1.ReplicaMember).GetIsSuspended)
	})
	cluster.StopNode("node-1")
	cluster.StopNode("node-2")
	cluster.StartNode("node-1")
	var hasServed atomic.Bool
	cluster.ConfigureNode = func(_ string, config *coordinator.Config) { config.WrapHandler = recordServing(&hasServed) }
	cluster.StartNode("node-3")
	var err error
	// A plan is refused if node-3 learns of its suspension after it.
	coordinatortest.WaitUntil(t, "the plan has the survivors' latest membership", func() bool {
		err = cluster.Admin.RecoverCluster(ctx, waitForPlan(t, cluster, 2))
		return err == nil || !strings.Contains(err.Error(), "learned another membership")
	})
	require.NoError(t, err)
	require.True(t, hasServed.Load())
}

// recordServing sets hasServed before the node reports that it serves. A later status could show a busy host instead.
func recordServing(hasServed *atomic.Bool) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != apiv1connect.AdminServiceGetNodeStatusProcedure {
				next.ServeHTTP(writer, request)
				return
			}
			request.Header.Del("Accept-Encoding")
			response, status := httptest.NewRecorder(), new(apiv1.NodeStatus)
			if next.ServeHTTP(response, request); proto.Unmarshal(response.Body.Bytes(), status) == nil && status.GetCanServe() {
				hasServed.Store(true)
			}
			maps.Copy(writer.Header(), response.Header())
			writer.WriteHeader(response.Code)
			_, _ = response.Body.WriteTo(writer)
		})
	}
}
