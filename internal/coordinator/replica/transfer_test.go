package replica

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
