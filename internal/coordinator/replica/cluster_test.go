package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// testTimeout only ends a test that hangs. No test asserts a speed.
const testTimeout = 2 * time.Minute

// The deletion of purgeKey purges the deleted values.
const purgeKey = ^uint64(0)

// keyValueMachine stores each command under its first 8 bytes, and deletes that key if nothing follows them.
type keyValueMachine struct{ store atomic.Pointer[kv.Reader] }

func buildCommand(key uint64, valueBytes int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8+valueBytes), key)[:8+valueBytes]
}

func (m *keyValueMachine) Load(store kv.Reader) error {
	m.store.Store(&store)
	return nil
}

func (m *keyValueMachine) Apply(batch kv.Batch, commands [][]byte, commit func() error) ([]any, error) {
	results := make([]any, len(commands))
	for i, command := range commands {
		if results[i] = binary.BigEndian.Uint64(command); len(command) > 8 {
			batch.Set(command[:8], command[8:])
		} else if results[i] == purgeKey {
			batch.PurgeDeletedValues()
		} else {
			batch.Delete(command)
		}
	}
	return results, commit()
}

type testNode struct {
	*Node
	peer      Peer
	directory string
	machine   *keyValueMachine
	cancel    context.CancelFunc
	done      chan error
	// diskFault, if set, is called before each write or sync, and its error is returned.
	diskFault atomic.Pointer[func() error]
}

// testCluster runs Nodes on real files and loopback TLS. Peer addresses are names that dialPeer resolves, so a node
// can restart on a fresh port.
type testCluster struct {
	t         testing.TB
	ctx       context.Context
	authority *pki.Authority
	peers     []Peer
	nodes     []*testNode
	addresses sync.Map
	retention protocol.Retention
	// configureNode, if set, changes the Config of each node that starts.
	configureNode func(*Config)
}

func newTestCluster(t testing.TB, nodeCount int) *testCluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	cluster := &testCluster{t: t, ctx: ctx, authority: authority, retention: protocol.Retention{
		FlushInterval: protocol.LogSize{Bytes: 1 << 20, Entries: 20},
		Minimum:       protocol.LogSize{Bytes: 1 << 20, Entries: 5},
		Maximum:       protocol.LogSize{Bytes: 4 << 20, Entries: 30},
	}}
	for range nodeCount {
		cluster.peers = append(cluster.peers, cluster.addNode().peer)
	}
	return cluster
}

func startTestCluster(t testing.TB, nodeCount int) *testCluster {
	cluster := newTestCluster(t, nodeCount)
	cluster.bootstrapNodes()
	return cluster
}

func (c *testCluster) bootstrapNodes() {
	for _, node := range c.nodes {
		require.NoError(c.t, Bootstrap(node.directory, node.peer.Name, "test", c.peers))
		c.startNode(node)
	}
	c.waitUntilServing(c.nodes...)
}

func (c *testCluster) addNode() *testNode {
	name := fmt.Sprintf("node-%d", len(c.nodes)+1)
	node := &testNode{peer: Peer{Name: name, PeerAddress: name}, directory: filepath.Join(c.t.TempDir(), "data")}
	c.nodes = append(c.nodes, node)
	c.t.Cleanup(func() { _ = c.stopNode(node) })
	return node
}

func (c *testCluster) dialPeer(ctx context.Context, name string) (net.Conn, error) {
	address, isRunning := c.addresses.Load(name)
	if !isRunning {
		return nil, fmt.Errorf("%s is not running", name)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address.(string))
}

func (c *testCluster) buildConfig(node *testNode) Config {
	credentials, err := c.authority.IssueNode(node.peer.Name, "localhost")
	require.NoError(c.t, err)
	listener, err := new(net.ListenConfig).Listen(c.ctx, "tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	node.machine = &keyValueMachine{}
	logger := slog.New(slog.DiscardHandler)
	if _, isTest := c.t.(*testing.T); isTest {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node.peer.Name)
	}
	return Config{
		Name: node.peer.Name, DataDirectory: node.directory, Seeds: c.peers, Listener: listener, Dial: c.dialPeer,
		ServerTLS: credentials.GetServerTLS(), GetClientTLS: credentials.GetNodeClientTLS, GetPeerName: pki.GetNodeName,
		StateMachine: node.machine, Logger: logger, retention: c.retention,
		fs: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if fault := node.diskFault.Load(); fault != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return (*fault)()
			}
			return nil
		})),
	}
}

func (c *testCluster) startNode(node *testNode) { c.startWithConfig(node, c.buildConfig(node)) }

func (c *testCluster) startWithConfig(node *testNode, config Config) {
	if c.configureNode != nil {
		c.configureNode(&config)
	}
	opened, err := Open(config)
	require.NoError(c.t, err)
	c.addresses.Store(node.peer.Name, config.Listener.Addr().String())
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	node.Node, node.cancel, node.done = opened, cancel, done
	go func() {
		err := opened.Run(ctx)
		c.addresses.Delete(node.peer.Name)
		done <- err
	}()
}

// stopNode stops node gracefully if it runs, and returns the result of Run.
func (c *testCluster) stopNode(node *testNode) error {
	if node.done == nil {
		return nil
	}
	node.cancel()
	return c.waitForExit(node)
}

// killNode stops node without a leadership transfer or a flush.
func (c *testCluster) killNode(node *testNode) {
	offerError(node.driver.Load().failure, context.Canceled)
	require.ErrorIs(c.t, c.waitForExit(node), context.Canceled)
}

func (c *testCluster) waitForExit(node *testNode) error {
	select {
	case err := <-node.done:
		node.done = nil
		return err
	case <-time.After(testTimeout):
		require.FailNow(c.t, "the node did not exit", node.peer.Name)
		return nil
	}
}

func (c *testCluster) waitUntil(description string, isMet func() bool) {
	c.t.Helper()
	require.Eventually(c.t, isMet, testTimeout, 5*time.Millisecond, description)
}

func (c *testCluster) waitUntilServing(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitUntil(node.peer.Name+" serves", func() bool { return node.GetStatus().CanServe })
	}
}

// findRoles returns the leader and the other running nodes, once they all see each other as healthy.
func (c *testCluster) findRoles() (leader *testNode, followers []*testNode) {
	c.waitUntil("a leader is elected", func() bool {
		leader, followers = nil, nil
		healthyCount := -1
		for _, node := range c.nodes {
			if node.done == nil {
				continue
			}
			status := node.GetStatus()
			if status.IsLeader {
				leader = node
			} else {
				followers = append(followers, node)
			}
			if count := countHealthyMembers(status); healthyCount < 0 || count < healthyCount {
				healthyCount = count
			}
		}
		return leader != nil && healthyCount == len(followers)+1
	})
	return leader, followers
}

func countHealthyMembers(status Status) (count int) {
	for _, member := range status.Members {
		if member.IsHealthy {
			count++
		}
	}
	return count
}

// writeKeys writes the keys in [first, end), one entry each.
func (c *testCluster) writeKeys(node *testNode, first, end uint64) {
	c.t.Helper()
	for key := first; key < end; key++ {
		result, err := node.Propose(c.ctx, buildCommand(key, 3000))
		require.NoError(c.t, err)
		require.Equal(c.t, key, result)
	}
}

// requireKeyCount checks, by a linearizable read on each node, that exactly the keys below expectedCount exist.
func (c *testCluster) requireKeyCount(expectedCount uint64, nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, node.WaitLinearizable(c.ctx))
		count := uint64(0)
		require.NoError(c.t, (*node.machine.store.Load()).Scan(nil, nil, func(key, _ []byte) bool {
			require.Equal(c.t, count, binary.BigEndian.Uint64(key))
			count++
			return true
		}))
		require.Equal(c.t, expectedCount, count, node.peer.Name)
	}
}
