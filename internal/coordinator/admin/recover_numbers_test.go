package admin_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// stopNodesAtLevel3 stops every node once it has applied the entry of feature level 3.
func stopNodesAtLevel3(t *testing.T, cluster *coordinatortest.Cluster) {
	waitForLevelOnAllNodes(t, cluster, 3)
	for _, node := range cluster.Nodes {
		cluster.StopNode(node.Name)
	}
}

func waitForLevelOnAllNodes(t *testing.T, cluster *coordinatortest.Cluster, level uint32) {
	ctx := coordinatortest.NewContext(t)
	coordinatortest.WaitUntil(t, "the cluster has the feature level", func() bool {
		overview, _ := cluster.Admin.GetOverview(ctx)
		return overview.GetFeatureLevel() >= level
	})
	var levelIndex uint64
	for range 2 { // The first pass finds an index at or above that entry.
		minIndex := levelIndex
		for _, node := range cluster.Nodes {
			coordinatortest.WaitUntil(t, "the node has applied that entry", func() bool {
				status, err := cluster.Admin.GetNodeStatus(ctx, node.Name)
				levelIndex = max(levelIndex, status.GetReplica().GetLastIndex())
				return err == nil && status.GetAppliedIndex() >= minIndex
			})
		}
	}
}

func readHomeRoster(t *testing.T, cluster *coordinatortest.Cluster) *apiv1.Roster {
	home := cluster.GetHome(admin.AdminHomeName)
	roster, err := backup.ReadRoster(filepath.Join(pki.GetIdentityDirectory(home), "latest.roster"), home)
	require.NoError(t, err)
	return roster
}

func TestSecondRecoveryFromAnOlderSurvivorRepeatsNoNumber(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	kept, revoked := cluster.EnrollStudio("kept"), cluster.EnrollStudio("revoked")
	stopNodesAtLevel3(t, cluster)
	exportedEvents := map[uint64]admin.AuditEvent{}
	var mixNumbers []uint64
	for index, name := range []string{"node-3", "node-1"} {
		cluster.StartNode(name)
		require.NoError(t, cluster.Admin.RecoverCluster(ctx, waitForPlan(t, cluster, 1)))
		mixNumbers = append(mixNumbers, readHomeRoster(t, cluster).GetLastMixNumber())
		if index == 0 {
			require.NoError(t, cluster.Admin.RevokeStudio(ctx, "revoked"))
		}
		require.NoError(t, callAsStudio(t, kept.Credentials))
		require.ErrorIs(t, callAsStudio(t, revoked.Credentials), client.ErrNotAuthorized)
		_, err := cluster.Admin.UpdateSettings(ctx, &apiv1.Settings{OfflineTimeoutMs: 12_345 + uint64(index)})
		require.NoError(t, err)
		require.NoError(t, cluster.Admin.VisitAuditEvents(ctx, 0, time.Minute, func(event admin.AuditEvent) error {
			if earlier, isExported := exportedEvents[event.Number]; isExported && event.Action != "lost" {
				require.Equal(t, earlier, event)
			}
			exportedEvents[event.Number] = event
			return nil
		}))
		cluster.StopNode(name)
	}
	require.Greater(t, mixNumbers[1], mixNumbers[0]+1_000_000)
}

// The survivors cannot reach each other, so the command that warns commits its membership and elects no leader.
func TestRepetitionWithoutAWarningStillEndsTheLostHistory(t *testing.T) {
	t.Parallel()
	var isPartitioned atomic.Bool
	cluster := coordinatortest.StartConfiguredCluster(t, 5, coordinator.Config{
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if isPartitioned.Load() {
				return nil, errors.New("the peer port is unreachable")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	ctx := coordinatortest.NewContext(t)
	stopNodesAtLevel3(t, cluster)
	isPartitioned.Store(true)
	cluster.StartNode("node-1")
	cluster.StartNode("node-2")
	for _, hasRisks := range []bool{true, false} {
		plan, result := waitForPlan(t, cluster, 2), make(chan error, 1)
		require.Equal(t, hasRisks, len(plan.Risks) > 0)
		commandCtx, cancel := context.WithCancel(ctx)
		go func() { result <- cluster.Admin.RecoverCluster(commandCtx, plan) }()
		coordinatortest.WaitUntil(t, "the source has started the plan", func() bool {
			status, _ := cluster.Admin.GetNodeStatus(ctx, plan.Source.Name)
			return status.GetTerm() >= plan.Term && (!hasRisks || status.GetReplica().GetMembershipIndex() > plan.Source.Last.Index)
		})
		if hasRisks {
			cancel()
		} else {
			isPartitioned.Store(false)
		}
		err := <-result
		cancel()
		require.Equal(t, hasRisks, err != nil, "error: %v", err)
	}
	require.Greater(t, readHomeRoster(t, cluster).GetLastMixNumber(), uint64(5_000_000))
}

func TestSurvivorStoresTheMixNumberBoundInItsSeal(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 5), coordinatortest.NewContext(t)
	cluster.EnrollStudio("member")
	cluster.Admin.GetClusterStatus(ctx)
	stopNodesAtLevel3(t, cluster)
	home, roster := cluster.GetHome(admin.AdminHomeName), readHomeRoster(t, cluster)
	roster.LastMixNumber = 1234
	encodedRoster, err := backup.EncodeRoster(roster)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(getRosterPath(home), encodedRoster, 0o600))
	cluster.StartNode("node-1")
	cluster.StartNode("node-2")
	for range 2 {
		interruptAfterSeals(t, cluster, 2)
	}
	for _, survivor := range waitForPlan(t, cluster, 2).Survivors {
		require.EqualValues(t, 1234, survivor.Seal.LastMixNumber)
		require.EqualValues(t, 2, survivor.Seal.RollbackCount)
	}
}
