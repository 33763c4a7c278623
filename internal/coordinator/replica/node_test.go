package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
)

func TestSingleNodeKeepsAcknowledgedCommandsAcrossRestarts(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	node := cluster.nodes[0]
	cluster.writeKeys(node, 0, 30)
	cluster.killNode(node)
	cluster.startNode(node)
	cluster.requireKeyCount(30, node)
	require.NoError(t, cluster.stopNode(node))
	_, err := node.Propose(cluster.ctx, buildCommand(0, 1))
	require.ErrorIs(t, err, ErrStopped)

	require.ErrorIs(t, Bootstrap(node.directory, node.peer.Name, "other", cluster.peers), ErrAlreadyInitialized)
	cluster.startNode(node)
	cluster.requireKeyCount(30, node)
}

func TestSingleNodeRefusesEmptyOrCorruptDirectory(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1)
	node := cluster.nodes[0]
	_, err := Open(cluster.buildConfig(node))
	require.ErrorIs(t, err, storage.ErrEmpty)

	require.NoError(t, Bootstrap(node.directory, node.peer.Name, "test", cluster.peers))
	require.NoError(t, os.RemoveAll(filepath.Join(node.directory, "replica", "state-1")))
	_, err = Open(cluster.buildConfig(node))
	require.ErrorIs(t, err, storage.ErrCorrupt)
	require.DirExists(t, filepath.Join(node.directory, "replica"))
}

func TestLargeCommandReplicatesAndOversizedOneIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	_, followers := cluster.findRoles()
	_, err := followers[0].Propose(cluster.ctx, buildCommand(0, 32<<20))
	require.NoError(t, err)
	cluster.requireKeyCount(1, cluster.nodes...)
	_, err = followers[0].Propose(cluster.ctx, buildCommand(1, MaxCommandBytes))
	require.ErrorContains(t, err, "the limit is")
}

func TestProposalsInFlightSurviveLeaderKill(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	var pending sync.WaitGroup
	for key := range uint64(2000) {
		pending.Add(1)
		require.NoError(t, followers[key%2].ProposeAsync(buildCommand(key, 100), func(result any, err error) {
			defer pending.Done()
			if err != nil || result != key {
				t.Errorf("proposal %d returned %v, %v", key, result, err)
			}
		}))
		if key == 1000 {
			offerError(leader.driver.Load().failure, syscall.EIO)
		}
	}
	pending.Wait()
	require.ErrorIs(t, cluster.waitForExit(leader), syscall.EIO)
	cluster.startNode(leader)
	cluster.requireKeyCount(2000, cluster.nodes...)
}

func TestProposeAsyncBoundsInflightBytes(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	node := cluster.nodes[0]
	require.NoError(t, Bootstrap(node.directory, node.peer.Name, "test", cluster.peers))
	cluster.startNode(node)
	command, failures := buildCommand(0, 1<<20), make(chan error, maxInflightBytes>>20)
	var err error
	for range cap(failures) {
		err = node.ProposeAsync(command, func(_ any, err error) { failures <- err })
	}
	require.ErrorIs(t, err, ErrOverloaded)
	require.NoError(t, cluster.stopNode(node))
	require.Len(t, failures, cap(failures)-1)
	require.ErrorIs(t, <-failures, ErrStopped)
}

func TestLaggingFollowerCatchesUpFromSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	cluster.killNode(followers[0])
	cluster.writeKeys(leader, 0, 80)
	for _, node := range []*testNode{leader, followers[1]} {
		cluster.waitUntil("the log is truncated", func() bool { return node.GetStatus().FirstIndex > 20 })
	}
	cluster.startNode(followers[0])
	cluster.requireKeyCount(80, followers[0])
	cluster.waitUntil("the replaced store is deleted", func() bool {
		_, err := os.Stat(filepath.Join(followers[0].directory, "replica", "state-1"))
		return errors.Is(err, os.ErrNotExist)
	})
}

func hasMetadata(node *testNode, metadata string) bool {
	return slices.ContainsFunc(
		node.GetStatus().Members,
		func(member MemberStatus) bool { return string(member.Metadata) == metadata },
	)
}

func TestLaggingFollowerNeedsNoSnapshotAfterLeaderChange(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.retention.Maximum.Entries = 10_000
	cluster.bootstrapNodes()
	leader, followers := cluster.findRoles()
	lagging, successor := followers[0], followers[1]
	cluster.writeKeys(leader, 0, 5)
	cluster.waitUntil("every node knows how far the lagging one is", func() bool {
		lagging.SetMetadata(fmt.Append(nil, lagging.GetStatus().CommitIndex > 5))
		return hasMetadata(leader, "true") && hasMetadata(successor, "true")
	})
	cluster.killNode(lagging)
	cluster.writeKeys(leader, 5, 80)
	// No log is truncated before its store is flushed at 20 entries, so only the lagging peer can stop it short of those.
	for _, node := range []*testNode{leader, successor} {
		cluster.waitUntil("the log is truncated", func() bool { return node.GetStatus().FirstIndex > 5 })
	}
	require.NoError(t, cluster.stopNode(leader))
	cluster.startNode(leader)
	cluster.startNode(lagging)
	cluster.requireKeyCount(80, lagging)
	require.DirExists(t, filepath.Join(lagging.directory, "replica", "state-1"), "a snapshot replaces this store")
	cluster.waitUntil("the log is truncated once no peer needs it", func() bool { return successor.GetStatus().FirstIndex > 20 })
}

func TestNodeWithDamagedDiskRejoinsByItself(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	node, oldCopy := cluster.nodes[0], filepath.Join(t.TempDir(), "copy")
	cluster.killNode(node)
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(node.directory)))
	cluster.startNode(node)
	rollBack := func() error {
		return errors.Join(os.RemoveAll(node.directory), os.CopyFS(node.directory, os.DirFS(oldCopy)))
	}
	corruptLog := func() error {
		paths, _ := filepath.Glob(filepath.Join(node.directory, "replica", "log", "*.log"))
		return os.WriteFile(paths[len(paths)-1], []byte("damaged"), 0o600)
	}
	wipeDirectory := func() error { return os.RemoveAll(node.directory) }
	keyCount := uint64(0)
	// The second rollback restores a Raft ID that the wipe has retired.
	for _, damageDisk := range []func() error{rollBack, wipeDirectory, rollBack, corruptLog} {
		cluster.writeKeys(node, keyCount, keyCount+5)
		keyCount += 5
		cluster.killNode(node)
		require.NoError(t, damageDisk())
		cluster.startNode(node)
		cluster.waitUntilServing(node)
		cluster.requireKeyCount(keyCount, node)
	}
	require.DirExists(t, filepath.Join(node.directory, "replica-discarded-2"))
}

func TestRestartedNodeWaitsForMissingPeerUntilRecovered(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	cluster.writeKeys(leader, 0, 3)
	cluster.killNode(followers[0])
	cluster.killNode(followers[1])
	cluster.startNode(followers[1])
	cluster.waitUntil("the node names the missing peer", func() bool {
		waitingFor := followers[1].GetStatus().WaitingFor
		return len(waitingFor) == 1 && waitingFor[0] == followers[0].peer.Name
	})
	require.False(t, followers[1].GetStatus().CanServe)

	cluster.waitUntil("the leader has stepped down", func() bool { return !leader.GetStatus().IsLeader })
	plan := buildPlan(t, leader, followers[1])
	require.ErrorIs(t, leader.StartRecovery(cluster.ctx, plan), protocol.ErrNotSealed)
	_, err := followers[1].SealRecovery(cluster.ctx, plan)
	require.NoError(t, err)
	cluster.killNode(followers[1])
	cluster.startNode(followers[1])
	require.Equal(t, plan.Seal, followers[1].GetStatus().Log.Seal)
	require.ErrorContains(t, followers[1].CheckRecovery(cluster.ctx, plan), "has restarted")

	plan = buildPlan(t, followers[1], leader)
	for _, survivor := range []*testNode{leader, followers[1]} {
		_, err := survivor.SealRecovery(cluster.ctx, plan)
		require.NoError(t, err)
	}
	require.NoError(t, leader.StartRecovery(cluster.ctx, plan))
	cluster.requireKeyCount(3, followers[1])
}

func buildPlan(t *testing.T, first, second *testNode) RecoveryPlan {
	plan, err := protocol.BuildRecoveryPlan([]protocol.LogSummary{first.GetStatus().Log, second.GetStatus().Log}, nil, time.Now())
	require.NoError(t, err)
	return plan
}

func TestMembersAreAddedAndRemoved(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	cluster.writeKeys(leader, 0, 3)
	added := cluster.addNode()
	require.NoError(t, followers[0].AddMember(cluster.ctx, added.peer, 0))
	cluster.startNode(added)
	cluster.requireKeyCount(3, added)

	leader, followers = cluster.findRoles()
	require.NoError(t, added.RemoveMember(cluster.ctx, "node-9", 0), "a repeated removal finds no member")
	require.NoError(t, followers[0].RemoveMember(cluster.ctx, leader.peer.Name, 0))
	require.ErrorIs(t, cluster.waitForExit(leader), ErrRemoved)

	leader, followers = cluster.findRoles()
	require.Len(t, leader.GetStatus().Members, 3)
	require.NoError(t, followers[0].TransferLeadership(cluster.ctx, followers[1].peer.Name))
	require.Equal(t, followers[1].peer.Name, followers[0].GetStatus().LeaderName)
	cluster.killNode(leader)
	cluster.findRoles()
	require.ErrorContains(t, followers[1].RemoveMember(cluster.ctx, followers[0].peer.Name, 0), "no majority")
}

func TestStalledOrFullDiskCostsOnlyThatNode(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	resume := make(chan struct{})
	leader.diskFault.Store(new(func() error { <-resume; return nil }))
	cluster.writeKeys(followers[0], 0, 3)
	cluster.waitUntil("the stalled leader steps down", func() bool { return !leader.GetStatus().IsLeader })
	cluster.writeKeys(followers[0], 3, 6)
	close(resume)
	cluster.requireKeyCount(6, leader)

	leader, followers = cluster.findRoles()
	leader.diskFault.Store(new(func() error { return syscall.ENOSPC }))
	cluster.writeKeys(followers[0], 6, 9)
	require.ErrorIs(t, cluster.waitForExit(leader), syscall.ENOSPC)
	leader.diskFault.Store(nil)
	cluster.startNode(leader)
	cluster.requireKeyCount(9, cluster.nodes...)
	require.NoDirExists(t, filepath.Join(leader.directory, "replica-discarded-1"))
}

func TestBackupRestoresIntoNewClusterWithFirstCommand(t *testing.T) {
	t.Parallel()
	source := startTestCluster(t, 1)
	source.writeKeys(source.nodes[0], 0, 10)
	var backup bytes.Buffer
	require.NoError(t, source.nodes[0].WriteBackup(source.ctx, &backup))

	cluster := newTestCluster(t, 3)
	restoreNode := func(node *testNode, data []byte) error {
		return Restore(bytes.NewReader(data), node.directory, node.peer.Name, "restored", cluster.peers, buildCommand(10, 1))
	}
	damaged := bytes.Clone(backup.Bytes())
	damaged[len(damaged)/2] ^= 1
	require.ErrorContains(t, restoreNode(cluster.nodes[0], damaged), "truncated or damaged")
	require.ErrorContains(t, restoreNode(cluster.nodes[0], backup.Bytes()[:backup.Len()-1]), "truncated or damaged")
	for _, node := range cluster.nodes {
		require.NoError(t, restoreNode(node, backup.Bytes()))
		cluster.startNode(node)
	}
	cluster.requireKeyCount(11, cluster.nodes...)
	require.Equal(t, "restored", cluster.nodes[0].GetStatus().ClusterID)
}

func TestCorruptionFoundWhileRunningMakesNodeRejoin(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	node := cluster.nodes[0]
	cluster.writeKeys(node, 0, 10)
	require.NoError(t, cluster.stopNode(node))
	paths, err := filepath.Glob(filepath.Join(node.directory, "replica", "state-*", "*.blob"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	data[100] ^= 1
	require.NoError(t, os.WriteFile(paths[0], data, 0o600))

	cluster.startNode(node)
	require.ErrorIs(t, (*node.machine.store.Load()).Scan(nil, nil, func(_, _ []byte) bool { return true }), storage.ErrCorrupt)
	cluster.waitUntil("the data is moved aside", func() bool {
		_, err := os.Stat(filepath.Join(node.directory, "replica-discarded-1"))
		return err == nil
	})
	cluster.waitUntilServing(node)
	cluster.requireKeyCount(10, node)
}

// Large commands travel between the followers directly, unless that connection is down.
func TestLargeCommandsReplicateEvenWithoutAFollowerLink(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	_, followers := cluster.findRoles()
	key := uint64(0)
	proposeEverywhere := func() {
		for _, proposer := range cluster.nodes {
			key++
			command := append(buildCommand(key, 0), bytes.Repeat([]byte{byte(key)}, 20_000)...)
			_, err := proposer.Propose(cluster.ctx, command)
			require.NoError(t, err)
			for _, reader := range cluster.nodes {
				require.NoError(t, reader.WaitLinearizable(cluster.ctx))
				value, err := (*reader.machine.store.Load()).Get(command[:8])
				require.NoError(t, err)
				require.Equal(t, command[8:], value)
			}
		}
	}
	proposeEverywhere()

	cluster.killNode(followers[0])
	config := cluster.buildConfig(followers[0])
	config.Dial = func(ctx context.Context, name string) (net.Conn, error) {
		connection, err := cluster.dialPeer(ctx, name)
		if err == nil && name == followers[1].peer.Name {
			connection = smallWriteConnection{connection}
		}
		return connection, err
	}
	cluster.startWithConfig(followers[0], config)
	cluster.waitUntilServing(followers[0])
	proposeEverywhere()
}

// smallWriteConnection passes handshakes and control messages, and fails on bulk data.
type smallWriteConnection struct{ net.Conn }

func (c smallWriteConnection) Write(data []byte) (int, error) {
	if len(data) > 4000 {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return c.Conn.Write(data)
}

func TestFirstNodeOfAGrownClusterRejoinsAfterCorruption(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	first := cluster.nodes[0]
	cluster.writeKeys(first, 0, 3)
	for range 2 {
		added := cluster.addNode()
		require.NoError(t, first.AddMember(cluster.ctx, added.peer, 0))
		cluster.startNode(added)
		cluster.waitUntilServing(added)
	}
	previousID := first.GetStatus().Log.ID
	offerError(first.driver.Load().failure, storage.ErrCorrupt)
	cluster.waitUntil("the node serves under a new Raft ID", func() bool {
		status := first.GetStatus()
		return status.CanServe && status.Log.ID != previousID
	})
	cluster.requireKeyCount(3, first)
}
