package replica

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// breakingConnection fails once it has written remainingBytes.
type breakingConnection struct {
	net.Conn
	remainingBytes int
}

func (c *breakingConnection) Write(data []byte) (int, error) {
	if c.remainingBytes -= len(data); c.remainingBytes < 0 {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return c.Conn.Write(data)
}

func TestSnapshotResumesWhenEveryConnectionBreaks(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.configureNode = func(config *Config) {
		config.Dial = func(ctx context.Context, name string) (net.Conn, error) {
			connection, err := cluster.dialPeer(ctx, name)
			return &breakingConnection{Conn: connection, remainingBytes: 2 << 20}, err
		}
	}
	cluster.bootstrapNodes()
	leader, followers := cluster.findRoles()
	for key := range uint64(40) {
		_, err := leader.Propose(cluster.ctx, buildCommand(key, 256<<10))
		require.NoError(t, err)
	}
	cluster.killNode(followers[0])
	require.NoError(t, os.RemoveAll(followers[0].directory))
	cluster.startNode(followers[0])
	cluster.waitUntilServing(followers[0])
	cluster.requireKeyCount(40, followers[0])
}

func isInAnyFile(directory string, value []byte) (isFound bool) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // The node deletes files meanwhile.
		isFound = isFound || bytes.Contains(data, value)
		return nil
	})
	return isFound
}

func TestPurgeRemovesDeletedValuesFromEveryFileOfAnIdleCluster(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.retention.Minimum, cluster.retention.Maximum = defaultRetention.Minimum, defaultRetention.Maximum
	cluster.bootstrapNodes()
	leader, followers := cluster.findRoles()
	proposeCommand := func(command []byte) {
		_, err := leader.Propose(cluster.ctx, command)
		require.NoError(t, err)
	}
	secret := []byte("a deleted value")
	proposeCommand(append(buildCommand(100, 0), secret...))
	proposeCommand(append(buildCommand(101, 0), bytes.Repeat(secret, 300)...))
	cluster.writeKeys(leader, 0, 30)
	cluster.waitUntil("a blob file has the value", func() bool {
		return isInAnyFile(filepath.Join(followers[0].directory, "replica", "state-1"), bytes.Repeat(secret, 2))
	})
	cluster.killNode(followers[0])
	for _, key := range []uint64{100, 101, purgeKey} {
		proposeCommand(buildCommand(key, 0))
	}
	cluster.startNode(followers[0])
	for _, node := range cluster.nodes {
		cluster.waitUntil("the purge has ended", func() bool {
			markers, _ := filepath.Glob(filepath.Join(node.directory, "replica", "purged-*"))
			return len(markers) > 0
		})
		cluster.waitUntil("Pebble has deleted its old files", func() bool { return !isInAnyFile(node.directory, secret) })
	}
	cluster.requireKeyCount(30, cluster.nodes...)
	cluster.killNode(followers[0])
	cluster.startNode(followers[0])
	cluster.requireKeyCount(30, followers[0])
}

// gatedConnection calls onLimit before each write beyond remainingBytes.
type gatedConnection struct {
	net.Conn
	remainingBytes int
	onLimit        func()
}

func (c *gatedConnection) Write(data []byte) (int, error) {
	if c.remainingBytes -= len(data); c.remainingBytes < 0 {
		c.onLimit()
	}
	return c.Conn.Write(data)
}

// dropCounter counts the log lines that report a dropped snapshot.
type dropCounter struct{ atomic.Int64 }

func (c *dropCounter) Write(line []byte) (int, error) {
	c.Add(int64(bytes.Count(line, []byte("could not receive a snapshot"))))
	return len(line), nil
}

// A leader repeats its request whenever it is elected again.
func TestRepeatedRequestDoesNotRestartASnapshot(t *testing.T) {
	t.Parallel()
	cluster, dropCount := newTestCluster(t, 1), new(dropCounter)
	leader, added := cluster.nodes[0], (*testNode)(nil)
	repeatRequest := sync.OnceFunc(func() {
		current := leader.driver.Load()
		current.postInput(func(core *protocol.Core) {
			status := core.GetStatus().Log
			member, _ := status.Committed.FindByName(added.peer.Name)
			current.startSnapshotTransfer(cluster.ctx, protocol.Message{
				To: member.Name, ClusterID: status.ClusterID,
				Raft: &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &status.ID, To: &member.ID, Term: &status.Term},
			})
		})
	})
	cluster.configureNode = func(config *Config) {
		config.Logger = slog.New(slog.NewTextHandler(dropCount, nil))
		config.Dial = func(ctx context.Context, name string) (net.Conn, error) {
			connection, err := cluster.dialPeer(ctx, name)
			return &gatedConnection{Conn: connection, remainingBytes: 1 << 20, onLimit: repeatRequest}, err
		}
	}
	cluster.bootstrapNodes()
	added = cluster.addNode()
	for key := range uint64(80) {
		_, err := leader.Propose(cluster.ctx, buildCommand(key, 256<<10))
		require.NoError(t, err)
	}
	require.NoError(t, leader.AddMember(cluster.ctx, added.peer, 0))
	cluster.startNode(added)
	cluster.requireKeyCount(80, added)
	require.Zero(t, dropCount.Load())
}
