package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/transport"
)

// transferTimeout bounds the leadership transfer of a graceful stop.
const transferTimeout = time.Second

// Node is one member of a cluster. Its methods are safe for concurrent use.
type Node struct {
	config        Config
	directoryLock io.Closer
	transport     *transport.Transport
	inflightBytes *semaphore.Weighted
	status        atomic.Pointer[Status]
	metadata      atomic.Pointer[[]byte]
	isDiverged    atomic.Bool
	noteHandler   atomic.Pointer[func(note []byte)]
	// driver is replaced when the node discards its data and rejoins.
	driver atomic.Pointer[driver]

	// mutex guards submissions and isStopped.
	mutex       sync.Mutex
	submissions []submission
	isStopped   bool
	// submitted signals that submissions is not empty.
	submitted chan struct{}
}

// Open locks and opens the data directory and calls StateMachine.Load. If the directory is empty, or corrupt and
// therefore moved aside, the store is empty and Run rejoins the cluster through config.Seeds.
func Open(config Config) (*Node, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.fs = cmp.Or(config.fs, vfs.Default)
	config.retention = cmp.Or(config.retention, defaultRetention)
	if config.ResolvePeer == nil {
		config.ResolvePeer = func(peer Peer) Peer { return peer }
	}
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	lock, err := storage.LockDirectory(storage.Options{FS: config.fs, Directory: config.DataDirectory})
	if err != nil {
		return nil, err
	}
	node := &Node{
		config: config, directoryLock: lock, inflightBytes: semaphore.NewWeighted(maxInflightBytes),
		submitted: make(chan struct{}, 1),
	}
	node.transport = transport.NewTransport(transport.Config{
		Name: config.Name, Listener: config.Listener, Dial: config.Dial, Logger: config.Logger, SpillDirectory: config.DataDirectory,
		ServerTLS: config.ServerTLS, GetClientTLS: config.GetClientTLS, GetPeerName: config.GetPeerName,
		OnMessage: func(message protocol.Message) {
			node.driver.Load().postInput(func(core *protocol.Core) { core.HandleMessage(message) })
		},
		OnNote: node.handleNote,
		OnPeerDown: func(name string) {
			node.driver.Load().postInput(func(core *protocol.Core) { core.HandlePeerDown(name) })
		},
		OnAppendsLost: func(name string) {
			node.driver.Load().postInput(func(core *protocol.Core) { core.HandleAppendsLost(name) })
		},
		OnSnapshot: func(message protocol.Message, stream io.Reader) error {
			return node.driver.Load().receiveSnapshot(message, stream)
		},
	})
	err = node.openDriver()
	if errors.Is(err, storage.ErrCorrupt) {
		err = node.discardData(err)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return node, nil
}

func (n *Node) canRejoin() bool {
	return slices.ContainsFunc(n.config.Seeds, func(seed Peer) bool { return seed.Name != n.config.Name })
}

func (n *Node) openDriver() error {
	opened := newDriver(n)
	err := opened.openDisk()
	if errors.Is(err, storage.ErrEmpty) {
		if !n.canRejoin() {
			return fmt.Errorf("%w, and no other node is known to copy it from; bootstrap the cluster or restore a backup", err)
		}
		err = n.config.StateMachine.Load(emptyStore{})
	}
	if err != nil {
		return err
	}
	n.driver.Store(opened)
	n.status.CompareAndSwap(nil, new(opened.getStatus()))
	return nil
}

// discardData moves unusable data aside and prepares to rejoin as an empty node.
func (n *Node) discardData(cause error) error {
	if !n.canRejoin() {
		return fmt.Errorf("%w; no other node is known to copy it from, so restore a backup into an empty directory", cause)
	}
	path, err := storage.DiscardReplica(storage.Options{FS: n.config.fs, Directory: n.config.DataDirectory})
	if err != nil {
		return errors.Join(cause, err)
	}
	n.config.Logger.Error("moved the data aside and will copy it from the leader", "cause", cause, "moved_to", path)
	n.SetMetadata(nil)
	return n.openDriver()
}

// Run runs the node until a fatal error occurs, or until ctx ends, in which case it transfers leadership and returns
// nil. It releases the listener and the data directory, and must be called exactly once.
func (n *Node) Run(ctx context.Context) error {
	runCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stopWatching := context.AfterFunc(ctx, func() {
		transferCtx, cancelTransfer := context.WithTimeout(runCtx, transferTimeout)
		defer cancelTransfer()
		err := n.runRequest(
			transferCtx,
			func(core *protocol.Core, request *protocol.Request) { core.TransferLeadership(request, "") },
		)
		if err != nil {
			n.config.Logger.Debug("stopping without a leadership transfer", "error", err)
		}
		cancel()
	})
	defer stopWatching()
	n.transport.Start(runCtx)
	err := n.runDrivers(runCtx)
	cancel()
	n.mutex.Lock()
	n.isStopped = true
	n.mutex.Unlock()
	for _, pending := range n.takeSubmissions(nil) {
		n.completeRequest(protocol.Completion{Request: pending.request, Err: ErrStopped})
	}
	if errors.Is(err, errStorageUnresponsive) {
		return err // The goroutines and the lock stay with the unresponsive storage until the process exits.
	}
	n.transport.WaitUntilStopped()
	return errors.Join(err, n.directoryLock.Close())
}

func isDataUnusable(err error) bool {
	return errors.Is(err, storage.ErrCorrupt) || errors.Is(err, protocol.ErrSuperseded) || errors.Is(err, protocol.ErrForked)
}

func (n *Node) runDrivers(ctx context.Context) error {
	for {
		err := n.driver.Load().runUntilDone(ctx)
		if !isDataUnusable(err) || errors.Is(err, errStorageUnresponsive) || ctx.Err() != nil {
			return err
		}
		// The members may have changed since Open.
		n.config.Seeds = n.driver.Load().core.ListPeers()
		if err := n.discardData(err); err != nil {
			return err
		}
	}
}

// GetStatus returns the latest status. It is cheap enough to call per request. Log indexes lag by up to 20 ms.
func (n *Node) GetStatus() Status { return *n.status.Load() }

// SetMetadata sets a few opaque bytes that every peer receives five times a second, as MemberStatus.Metadata. The
// caller must not modify them afterwards.
func (n *Node) SetMetadata(metadata []byte) { n.metadata.Store(&metadata) }

// SetDiverged reports whether the state machine differs from the peers', which makes this node degraded.
func (n *Node) SetDiverged(isDiverged bool) { n.isDiverged.Store(isDiverged) }

func (n *Node) publishStatus(status Status) {
	previous := n.status.Swap(&status)
	isSame := previous.LeaderName == status.LeaderName && previous.CanServe == status.CanServe &&
		previous.Log.ClusterID == status.Log.ClusterID && previous.Log.Committed.Position == status.Log.Committed.Position &&
		slices.EqualFunc(previous.Members, status.Members, func(a, b MemberStatus) bool {
			return a.Peer == b.Peer && a.Role == b.Role && a.IsHealthy == b.IsHealthy
		})
	if !isSame && n.config.OnStatusChange != nil {
		n.config.OnStatusChange(status)
	}
}

// emptyStore is the store of a node that has no data yet.
type emptyStore struct{}

func (emptyStore) Get([]byte) ([]byte, error)                       { return nil, nil }
func (emptyStore) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }
