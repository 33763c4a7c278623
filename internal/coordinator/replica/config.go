package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/common/generation"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
)

type (
	// StateMachine is the replicated application.
	StateMachine = storage.StateMachine
	// Peer names a node and its two addresses.
	Peer = protocol.Peer
	// Status is a node's view of the cluster.
	Status = protocol.Status
	// MemberStatus describes one member as a node sees it.
	MemberStatus = protocol.MemberStatus
	// RecoveryPlan says how the survivors serve without the missing nodes.
	RecoveryPlan = protocol.RecoveryPlan
	// KnownMembership is a committed membership of a cluster.
	KnownMembership = protocol.KnownMembership
)

const (
	// MaxCommandBytes is the size of the largest command.
	MaxCommandBytes = 64 << 20
	// maxInflightBytes bounds the requests that one node has accepted and not completed.
	maxInflightBytes = 96 << 20
	// requestOverheadBytes is charged to every request, so that the bound also limits their number.
	requestOverheadBytes = 256
	segmentBytes         = 16 << 20
)

var defaultRetention = protocol.Retention{
	FlushInterval: protocol.LogSize{Bytes: 64 << 20, Entries: 50_000},
	Minimum:       protocol.LogSize{Bytes: 16 << 20, Entries: 10_000},
	Maximum:       protocol.LogSize{Bytes: 2 << 30, Entries: 1_000_000},
}

// Errors of requests and of Run.
var (
	ErrOverloaded = errors.New("too many proposal bytes are in flight; retry later")
	ErrStopped    = errors.New("the node has stopped; the outcome of the request is unknown")
	// ErrOutcomeUnknown reports that a request did not complete within 30 seconds. A proposal may still be applied.
	ErrOutcomeUnknown = protocol.ErrOutcomeUnknown
	// ErrMembershipChanged reports that a member change names a membership that is no longer current.
	ErrMembershipChanged = protocol.ErrMembershipChanged
	// ErrRemoved ends Run on a node that an operator removed.
	ErrRemoved = protocol.ErrRemoved
	// ErrAlreadyInitialized reports that Bootstrap or Restore found existing data.
	ErrAlreadyInitialized = storage.ErrExists
)

// Config configures a Node.
type Config struct {
	Name, DataDirectory string
	// Seeds are the peers to contact when DataDirectory is empty.
	Seeds []Peer
	// KnownMembership is the latest Status.Log.Committed of an earlier run, if the caller keeps it outside DataDirectory.
	KnownMembership KnownMembership
	// Listener is the plain TCP peer port. Run closes it.
	Listener net.Listener
	// Dial opens a plain TCP connection to a peer address. Nil selects net.Dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// ServerTLS must require and verify client certificates.
	ServerTLS    *tls.Config
	GetClientTLS func(peerName string) *tls.Config
	// GetPeerName returns the node name of a verified certificate, or an error if it is not a node's.
	GetPeerName  func(tls.ConnectionState) (string, error)
	StateMachine StateMachine
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// OnStatusChange, if set, is called when the leader, CanServe, the membership or a member's health changes. It must not block.
	OnStatusChange func(Status)
	// ResolvePeer, if set, replaces the addresses of a member wherever this node dials or reports them.
	ResolvePeer func(Peer) Peer
	// CanLoadState is protocol.Config.CanLoadState. It must not block.
	CanLoadState func(metadata []byte) bool
	// GetWitnesses is protocol.Config.GetWitnesses. It is called only while no entry is being applied.
	GetWitnesses func() generation.Witnesses

	// These replace the defaults in tests.
	fs        vfs.FS
	retention protocol.Retention
}

// Bootstrap creates the data directory of one initial member. Every member gets the same clusterID and peers.
func Bootstrap(dataDirectory, name, clusterID string, peers []Peer) error {
	return createInitialReplica(dataDirectory, name, storage.Genesis{ClusterID: clusterID, Peers: peers})
}

// Restore is Bootstrap with the state of a backup. firstCommand is applied before any other command. Every member
// gets the same backup and firstCommand; members that did not reject each other.
func Restore(backup io.Reader, dataDirectory, name, clusterID string, peers []Peer, firstCommand []byte) error {
	genesis := storage.Genesis{ClusterID: clusterID, Peers: peers, Backup: backup, FirstCommand: firstCommand}
	return createInitialReplica(dataDirectory, name, genesis)
}

func createInitialReplica(dataDirectory, name string, genesis storage.Genesis) error {
	failure := make(chan error, 1)
	options := storage.Options{
		FS: vfs.Default, Directory: dataDirectory, SegmentBytes: segmentBytes, Logger: slog.Default(),
		OnBackgroundError: func(err error) { offerError(failure, err) },
	}
	lock, err := storage.LockDirectory(options)
	if err != nil {
		return err
	}
	// Pebble retries a failed flush forever, so its error must end the wait.
	go func() { offerError(failure, storage.CreateInitialReplica(options, name, genesis)) }()
	return errors.Join(<-failure, lock.Close())
}

// offerError stores err in a channel of capacity 1, unless it holds an earlier one.
func offerError(errs chan<- error, err error) {
	select {
	case errs <- err:
	default:
	}
}
