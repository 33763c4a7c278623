package server_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

const (
	// testTimeout only ends a test that hangs.
	testTimeout     = 2 * time.Minute
	smallDeltaBytes = 400
	largeDeltaBytes = 70_000
)

// testCluster is real replicas and servers in one process, with fault injection between the two.
type testCluster struct {
	t           testing.TB
	ctx         context.Context
	authority   *pkitest.Authority
	nodes       []*testNode
	bodyTimeout time.Duration
	historyPath string
	studios     []*testStudio
	mixCount    atomic.Int64
}

type testNode struct {
	*replica.Node
	peer         replica.Peer
	stateMachine *server.StateMachine
	server       *server.Server
	registry     *prometheus.Registry
	// peerLink carries the node's connections to and from its peers.
	peerLink *faultyLink
	// isSimulated is set in runOnSimulatedClock.
	isSimulated bool
	stop        func()
	// applyGate, while locked, keeps the node's state stale.
	applyGate sync.Mutex
	// applyDelay is added to the duration of each Apply, in nanoseconds.
	applyDelay atomic.Int64
	// rewriteCommand, if set, replaces each command that the node applies, as a faulty build would.
	rewriteCommand atomic.Pointer[func(command []byte) []byte]
	// interceptProposal, if set, runs before each proposal. Its error replaces the result of the applied command.
	interceptProposal atomic.Pointer[func(command []byte) error]
	// rejectProposal, if set, runs before each call of Propose. If it returns an error, the command is not proposed.
	rejectProposal atomic.Pointer[func(command []byte) error]
}

type gatedStateMachine struct {
	*server.StateMachine
	node *testNode
}

func (m gatedStateMachine) Apply(batch kv.Batch, commands [][]byte, commit func() error) ([]any, error) {
	time.Sleep(time.Duration(m.node.applyDelay.Load()))
	m.node.applyGate.Lock()
	defer m.node.applyGate.Unlock()
	if rewrite := m.node.rewriteCommand.Load(); rewrite != nil {
		commands = slices.Clone(commands)
		for i, command := range commands {
			commands[i] = (*rewrite)(command)
		}
	}
	return m.StateMachine.Apply(batch, commands, commit)
}

func (n *testNode) getInjectedError(command []byte) error {
	if intercept := n.interceptProposal.Load(); intercept != nil {
		return (*intercept)(command)
	}
	return nil
}

func (n *testNode) Propose(ctx context.Context, command []byte) (any, error) {
	if reject := n.rejectProposal.Load(); reject != nil {
		if err := (*reject)(command); err != nil {
			return nil, err
		}
	}
	injected := n.getInjectedError(command)
	result, err := n.Node.Propose(ctx, command)
	if injected != nil {
		return nil, injected
	}
	return result, err
}

func (n *testNode) ProposeAsync(command []byte, onDone func(any, error)) error {
	if injected := n.getInjectedError(command); injected != nil {
		return n.Node.ProposeAsync(command, func(any, error) { onDone(nil, injected) })
	}
	return n.Node.ProposeAsync(command, onDone)
}

func listenOnLoopback(t testing.TB) net.Listener {
	if isSimulated(t) {
		return listenInMemory()
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func startCluster(t testing.TB, nodeCount int, options ...func(*testCluster)) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster := &testCluster{t: t, ctx: ctx, authority: pkitest.NewAuthority(t), historyPath: t.TempDir()}
	for _, option := range options {
		option(cluster)
	}
	var peers []replica.Peer
	var peerListeners, clientListeners []net.Listener
	for i := range nodeCount {
		peerListeners, clientListeners = append(peerListeners, listenOnLoopback(t)), append(clientListeners, listenOnLoopback(t))
		peers = append(peers, replica.Peer{
			Name: fmt.Sprintf("node-%d", i), PeerAddress: peerListeners[i].Addr().String(),
			ClientAddress: clientListeners[i].Addr().String(),
		})
	}
	for i := range nodeCount {
		cluster.nodes = append(cluster.nodes, cluster.startNode(peers, peers[i], peerListeners[i], clientListeners[i]))
	}
	for _, node := range cluster.nodes {
		cluster.waitUntil(func() bool {
			var level uint32
			_ = node.stateMachine.View(func(machine *state.Machine, _ kv.Reader) error {
				level = machine.GetFeatureLevel()
				return nil
			})
			return node.server.CanServe() && level == apiv1.MaxFeatureLevel
		})
	}
	return cluster
}

func (c *testCluster) startNode(peers []replica.Peer, peer replica.Peer, peerListener, clientListener net.Listener) *testNode {
	directory, credentials := c.t.TempDir(), c.authority.IssueNode(peer.Name)
	require.NoError(c.t, replica.Bootstrap(directory, peer.Name, "test", peers))
	node := &testNode{
		peer: peer, stateMachine: server.NewStateMachine(), registry: prometheus.NewRegistry(), peerLink: new(faultyLink),
		isSimulated: isSimulated(c.t),
	}
	var err error
	node.Node, err = replica.Open(replica.Config{
		Name: peer.Name, DataDirectory: directory, Seeds: peers, Listener: faultyListener{peerListener, node.peerLink},
		Dial:      node.peerLink.dialAddress,
		ServerTLS: credentials.GetServerTLS(), GetClientTLS: credentials.GetNodeClientTLS, GetPeerName: pki.GetNodeName,
		StateMachine: gatedStateMachine{node.stateMachine, node}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(c.t, err)
	node.server = server.New(server.Config{
		Node: node, StateMachine: node.stateMachine, Registerer: node.registry, BodyTimeout: c.bodyTimeout,
	})
	mux := http.NewServeMux()
	node.server.Register(mux)
	httpServer := &http.Server{Handler: mux, TLSConfig: credentials.GetServerTLS(), ErrorLog: log.New(io.Discard, "", 0)}

	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { assert.NoError(c.t, node.Run(ctx)) })
	goroutines.Go(func() { assert.NoError(c.t, node.server.Run(ctx)) })
	goroutines.Go(func() { _ = server.ServeTLS(httpServer, clientListener) })
	// The links are cut first, so that the peers and the clients see a crash and not a handover.
	node.stop = sync.OnceFunc(func() {
		_ = peerListener.Close()
		node.peerLink.refuseConnections()
		_ = httpServer.Close()
		cancel()
		goroutines.Wait()
	})
	c.t.Cleanup(node.stop)
	return node
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	for !condition() {
		require.NoError(c.t, c.ctx.Err(), "the condition did not become true")
		time.Sleep(5 * time.Millisecond)
	}
}

// findNode returns a serving leader or follower.
func (c *testCluster) findNode(isLeader bool) (found *testNode) {
	c.waitUntil(func() bool {
		for _, found = range c.nodes {
			if status := found.GetStatus(); found.server.CanServe() && status.CanServe && status.IsLeader == isLeader {
				return true
			}
		}
		return false
	})
	return found
}

func (c *testCluster) proposeCommand(command *statepb.Command) {
	c.t.Helper()
	result, err := c.findNode(true).server.Propose(c.ctx, command)
	require.NoError(c.t, err)
	require.Nil(c.t, result.Refusal)
}

// registerModel registers a synthetic model after applying edits to its manifest.
func (c *testCluster) registerModel(deltaBytes int, edits ...func(*apiv1.Manifest)) *model.Layout {
	registered, err := loadmodel.NewModel(deltaBytes)
	require.NoError(c.t, err)
	for _, edit := range edits {
		edit(registered.Manifest)
	}
	c.proposeCommand(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: registered}})
	layout, err := model.NewLayout(registered)
	require.NoError(c.t, err)
	return layout
}

// enrollKey enrolls a new key for the studio, which replaces any earlier one.
func (c *testCluster) enrollKey(id string) *tls.Config {
	credentials := c.authority.IssueStudio(id)
	fingerprint := credentials.GetIdentity().KeyFingerprint
	c.proposeCommand(&statepb.Command{
		Studio: id, Operation: &statepb.Command_Invite{Invite: &statepb.Invite{InvitationFingerprint: fingerprint, ExpiresUnixMs: 1}},
	})
	c.proposeCommand(&statepb.Command{Studio: id, Operation: &statepb.Command_Enroll{Enroll: &statepb.Enroll{
		InvitationFingerprint: fingerprint, KeyFingerprint: fingerprint, Sharing: &apiv1.Sharing{IsSharedWithAll: true},
	}}})
	return credentials.GetClientTLS()
}

func (c *testCluster) viewState(read func(*state.Machine, kv.Reader) error) {
	node := c.findNode(true)
	require.NoError(c.t, node.WaitLinearizable(c.ctx))
	require.NoError(c.t, node.stateMachine.View(read))
}

func (c *testCluster) listReceipts(mix uint64) (receipts []*apiv1.Receipt) {
	c.viewState(func(machine *state.Machine, store kv.Reader) (err error) {
		receipts, err = machine.ListReceipts(store, mix)
		return err
	})
	return receipts
}

func (c *testCluster) getStudioRecord(id string) (record *apiv1.Studio) {
	c.viewState(func(machine *state.Machine, _ kv.Reader) error {
		record = machine.GetStudio(id)
		return nil
	})
	return record
}

// sumMetric adds up a gauge or counter over its labels and the nodes.
func (c *testCluster) sumMetric(name string) (sum float64) {
	for _, node := range c.nodes {
		families, err := node.registry.Gather()
		require.NoError(c.t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == name {
					sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
				}
			}
		}
	}
	return sum
}

// requireRefusal returns the message of the refusal.
func requireRefusal(t testing.TB, expected apiv1.RefusalCode, err error) string {
	t.Helper()
	refusal := cmp.Or(rpc.DecodeRefusal(err), apiv1.FindRefusal(err))
	require.Equal(t, expected.String(), refusal.GetCode().String(), "error: %v", err)
	return refusal.GetMessage()
}
