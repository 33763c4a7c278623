// Package replica replicates an opaque state machine over 1, 3 or 5 nodes with Raft.
package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// StateMachine is the replicated application. Load and Apply are never called concurrently.
type StateMachine interface {
	// Load rebuilds memory from the store, at start and after a snapshot was installed. The store stays valid
	// for concurrent reads of committed data until the next Load returns; later reads return an error.
	Load(store kv.Reader) error
	// Apply applies a batch of committed commands in order, writes to batch, calls commit exactly once and
	// returns one result per command. commit makes the batch visible in the store, atomically with the applied
	// index. The commands are read-only. An error is fatal to the node.
	Apply(batch kv.Batch, commands [][]byte, commit func() error) ([]any, error)
}

// Peer names a node and its two addresses.
type Peer struct{ Name, PeerAddress, ClientAddress string }

// Config configures a Node.
type Config struct {
	Name, DataDirectory string
	// Seeds are the peers to contact when DataDirectory is empty.
	Seeds []Peer
	// Listener is the plain TCP peer port. Run closes it.
	Listener net.Listener
	// Dial opens a plain TCP connection to a peer address. Nil selects net.Dialer.
	Dial         func(ctx context.Context, address string) (net.Conn, error)
	ServerTLS    *tls.Config
	GetClientTLS func(peerName string) *tls.Config
	// GetPeerName returns the node name of a verified certificate, or an error if it is not a node's.
	GetPeerName  func(tls.ConnectionState) (string, error)
	StateMachine StateMachine
	Logger       *slog.Logger
	// OnStatusChange, if set, is called when the leader, CanServe, or a member's role or health changes. It must not block.
	OnStatusChange func(Status)
	// SkipRecoveryQuorum is the operator's override (--skip-recovery-quorum): a restarted node trusts its own disk.
	SkipRecoveryQuorum bool
}

// MemberStatus describes one member as this node sees it.
type MemberStatus struct {
	Peer
	ID uint64
	// Role is "leader", "follower" or "learner".
	Role      string
	IsHealthy bool
	// MatchIndex is the member's last durable log index. Only the leader reports it.
	MatchIndex uint64
}

// Status is a node's view of the cluster.
type Status struct {
	Name, ClusterID, LeaderName                            string
	IsLeader                                               bool
	Term, FirstIndex, LastIndex, CommitIndex, AppliedIndex uint64
	Members                                                []MemberStatus
	// CanServe reports that the node has caught up since it started and is in contact with a leader.
	CanServe bool
	// IsRecovering reports that the node has not caught up since it started.
	IsRecovering bool
	// WaitingFor names the peers whose answer a recovering node waits for.
	WaitingFor []string
}

// Errors of proposals and reads.
var (
	ErrOverloaded = errors.New("too many proposal bytes are in flight; retry later")
	ErrStopped    = errors.New("the node has stopped; the outcome of the request is unknown")
	// ErrOutcomeUnknown reports that a proposal may or may not have been applied. The caller may repeat it.
	ErrOutcomeUnknown = errors.New("the outcome of the proposal is unknown; repeat it")
)

// Node is one member of a cluster.
type Node struct{}

// Bootstrap creates the data directory of one initial member. Every member gets the same clusterID and peers.
func Bootstrap(dataDirectory, name, clusterID string, peers []Peer) error {
	return errors.ErrUnsupported
}

// Restore is Bootstrap with the state of a backup. firstCommand is applied before any other command.
func Restore(backup io.Reader, dataDirectory, name, clusterID string, peers []Peer, firstCommand []byte) error {
	return errors.ErrUnsupported
}

// Open opens the data directory and calls StateMachine.Load.
func Open(Config) (*Node, error) { return nil, errors.ErrUnsupported }

// Run runs the node until ctx ends (it then transfers leadership and returns nil) or a fatal error occurs.
func (n *Node) Run(ctx context.Context) error { return errors.ErrUnsupported }

// Propose replicates command and returns its local Apply result.
func (n *Node) Propose(ctx context.Context, command []byte) (any, error) {
	return nil, errors.ErrUnsupported
}

// ProposeAsync is Propose with a callback, which is called exactly once if the returned error is nil and must not block.
func (n *Node) ProposeAsync(command []byte, onDone func(result any, err error)) error {
	return errors.ErrUnsupported
}

// WaitLinearizable returns once this node has applied everything that was committed before the call.
func (n *Node) WaitLinearizable(ctx context.Context) error { return errors.ErrUnsupported }

// GetStatus returns the latest status. It is cheap enough to call per request.
func (n *Node) GetStatus() Status { return Status{} }

// AddMember admits a node, which then joins with an empty data directory.
func (n *Node) AddMember(ctx context.Context, peer Peer) error { return errors.ErrUnsupported }

// RemoveMember removes the named node.
func (n *Node) RemoveMember(ctx context.Context, name string) error { return errors.ErrUnsupported }

// TransferLeadership makes the named node the leader. An empty name selects the most current follower.
func (n *Node) TransferLeadership(ctx context.Context, name string) error {
	return errors.ErrUnsupported
}

// WriteBackup streams a linearizable, checksummed copy of the state.
func (n *Node) WriteBackup(ctx context.Context, writer io.Writer) error { return errors.ErrUnsupported }
