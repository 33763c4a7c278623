package admin_test

import (
	"context"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// blockableConn fails while isBlocked holds.
type blockableConn struct {
	net.Conn
	isBlocked func() bool
}

// Read discards what arrives during a block, because an acceptor replies with its membership to a dialer that has missed a recovery.
func (c blockableConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	if c.isBlocked() {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c blockableConn) Write(data []byte) (int, error) {
	if c.isBlocked() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

// unawareCluster has three survivors of five nodes, one of which is cut off from its peers while blockedAddress is its own.
type unawareCluster struct {
	*coordinatortest.Cluster
	blockedAddress atomic.Value
	plan           *admin.RecoveryPlan
	unaware        pki.Node
}

func startUnawareCluster(t *testing.T) *unawareCluster {
	c := &unawareCluster{Cluster: coordinatortest.StartCluster(t, 5)}
	c.ConfigureNode = func(name string, config *coordinator.Config) {
		ownAddress := c.Nodes[slices.IndexFunc(c.Nodes, func(node pki.Node) bool { return node.Name == name })].PeerAddress
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			return blockableConn{conn, func() bool { return c.blockedAddress.Load() == address || c.blockedAddress.Load() == ownAddress }}, nil
		}
	}
	stopNodesAtLevel3(t, c.Cluster)
	for _, node := range c.Nodes[:3] {
		c.StartNode(node.Name)
	}
	for _, node := range c.Nodes[:3] {
		coordinatortest.WaitUntil(t, "the survivor has the reports of the others", func() bool {
			status, _ := c.Admin.GetNodeStatus(t.Context(), node.Name)
			return slices.Equal(status.GetAwaitedNodes(), []string{"node-4", "node-5"})
		})
	}
	coordinatortest.WaitUntil(t, "the survivors have replayed their logs", func() bool {
		c.plan = waitForPlan(t, c.Cluster, 3)
		return !slices.ContainsFunc(c.plan.Survivors, func(survivor protocol.LogSummary) bool {
			return survivor.Applied.Index < survivor.CommitIndex || survivor.Committed.Position != c.plan.Source.Committed.Position
		})
	})
	c.unaware = c.Nodes[slices.IndexFunc(c.Nodes, func(node pki.Node) bool { return node.Name != c.plan.Source.Name })]
	c.blockedAddress.Store(c.unaware.PeerAddress)
	return c
}

// recoverUntilOthersServe runs the plan, and calls onWait once the command has twice waited for the unaware survivor alone.
func (c *unawareCluster) recoverUntilOthersServe(ctx context.Context, onWait func()) error {
	waitCount := 0
	c.Admin.OnProgress = func(message string) {
		if strings.HasPrefix(message, "Waiting: "+c.unaware.Name+" is sealed") && !strings.Contains(message, ";") {
			if waitCount++; waitCount == 2 {
				onWait()
			}
		}
	}
	return c.Admin.RecoverCluster(ctx, c.plan)
}

func TestRecoverySucceedsOnlyOnceEverySurvivorKnowsOfIt(t *testing.T) {
	t.Parallel()
	c, ctx := startUnawareCluster(t), coordinatortest.NewContext(t)
	require.NoError(t, c.recoverUntilOthersServe(ctx, func() { c.blockedAddress.Store("") }))
	require.Empty(t, c.blockedAddress.Load(), "the command has waited")
	status, err := c.Admin.GetNodeStatus(ctx, c.unaware.Name)
	require.NoError(t, err)
	require.True(t, status.GetCanServe())
}

func TestUnawareSurvivorFailsTheCommandAndNeverServes(t *testing.T) {
	t.Parallel()
	c, ctx := startUnawareCluster(t), coordinatortest.NewContext(t)
	earlierHome := t.TempDir()
	require.NoError(t, os.CopyFS(earlierHome, os.DirFS(c.GetHome(admin.AdminHomeName))))
	for range 2 { // The repeated command does not say that no recovery is needed.
		commandCtx, cancel := context.WithCancel(ctx)
		require.ErrorContains(t, c.recoverUntilOthersServe(commandCtx, cancel), c.unaware.Name+" is sealed")
		cancel()
		c.plan = waitForPlan(t, c.Cluster, 3)
	}

	c.StopNode(c.unaware.Name)
	_, err := c.Admin.PlanRecovery(ctx)
	require.ErrorIs(t, err, admin.ErrRecoveryNotNeeded)
	for _, node := range c.Nodes[:3] {
		if node != c.unaware {
			c.StopNode(node.Name)
		}
	}
	c.blockedAddress.Store("")
	for _, node := range []pki.Node{c.unaware, c.Nodes[3], c.Nodes[4]} { // They are a majority of the earlier membership.
		c.StartNode(node.Name)
	}
	unpinned, err := admin.NewClient(earlierHome, nil)
	require.NoError(t, err)
	defer unpinned.Close()
	coordinatortest.WaitUntil(t, "the survivor is still sealed", func() bool {
		status := unpinned.GetClusterStatus(ctx)
		require.False(t, status.IsAvailable)
		return strings.Contains(status.Warnings[0], c.unaware.Name+" is sealed")
	})
}
