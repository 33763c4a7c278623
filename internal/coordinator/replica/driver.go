package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
)

const (
	maxQueuedInputs = 256
	// batchInterval is the least time between two batches of this node's requests. An idle node starts a request at once.
	// A busy one would otherwise spend an entry and four messages per follower on almost every upload.
	batchInterval = time.Millisecond
	// closeTimeout bounds the wait for storage when a driver ends.
	closeTimeout = 10 * time.Second
)

var errStorageUnresponsive = errors.New("storage did not finish its work when the node stopped; the disk is stalled or full")

// driver runs one Core on one data directory. Its event loop owns the Core and performs no blocking write.
type driver struct {
	node *Node
	core *protocol.Core
	// disk is nil until a node without data is admitted.
	disk    atomic.Pointer[storage.Disk]
	inputs  chan func(*protocol.Core)
	failure chan error
	// stopped is closed when the event loop has ended.
	stopped chan struct{}
	// The Core keeps at most one task of each kind outstanding, so a send to these channels never blocks.
	appendTasks chan protocol.AppendTask
	applyTasks  chan protocol.ApplyTask
	workers     sync.WaitGroup
	// transfers holds the running outbound snapshots by peer name. The event loop owns it.
	transfers map[string]*outboundTransfer
	// snapshotMutex is held while a snapshot is received, and permanently once the disk is being closed.
	snapshotMutex sync.Mutex
}

func newDriver(node *Node) *driver {
	config := node.config
	return &driver{
		node: node,
		core: protocol.NewCore(protocol.Config{
			Name: config.Name, Seeds: config.Seeds, KnownMembership: config.KnownMembership, Logger: config.Logger,
			Retention: config.retention, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
			CanLoadState: config.CanLoadState, GetWitnesses: config.GetWitnesses,
		}),
		inputs:      make(chan func(*protocol.Core), maxQueuedInputs),
		failure:     make(chan error, 1),
		stopped:     make(chan struct{}),
		appendTasks: make(chan protocol.AppendTask, 1),
		applyTasks:  make(chan protocol.ApplyTask, 1),
		transfers:   map[string]*outboundTransfer{},
	}
}

func (d *driver) getStorageOptions() storage.Options {
	config := &d.node.config
	return storage.Options{
		FS: config.fs, Directory: config.DataDirectory, SegmentBytes: segmentBytes, Logger: config.Logger,
		OnBackgroundError: func(err error) { offerError(d.failure, fmt.Errorf("the state store failed: %w", err)) },
		RunInBackground:   d.runInBackground,
	}
}

func (d *driver) openDisk() error {
	disk, err := storage.Open(d.getStorageOptions(), d.node.config.Name, d.node.config.StateMachine)
	if err != nil {
		return err
	}
	if err := d.core.Start(disk.GetState()); err != nil {
		return errors.Join(err, disk.Close())
	}
	d.disk.Store(disk)
	return nil
}

// postInput passes an input to the event loop, or drops it if the loop has ended.
func (d *driver) postInput(input func(*protocol.Core)) {
	select {
	case d.inputs <- input:
	case <-d.stopped:
	}
}

// finishTask reports the outcome of a storage task.
func (d *driver) finishTask(err error, onSuccess func(*protocol.Core)) {
	if err != nil {
		offerError(d.failure, err)
	} else {
		d.postInput(onSuccess)
	}
}

// runInBackground runs storage work whose success the Core need not learn of.
func (d *driver) runInBackground(work func() error) {
	d.workers.Go(func() { d.finishTask(work(), func(*protocol.Core) {}) })
}

// runUntilDone runs the event loop, fails the open requests and closes the disk.
func (d *driver) runUntilDone(ctx context.Context) error {
	d.workers.Go(func() {
		for task := range d.appendTasks {
			d.finishTask(d.disk.Load().AppendTask(task), (*protocol.Core).HandleAppended)
		}
	})
	d.workers.Go(func() {
		for task := range d.applyTasks {
			result, err := d.disk.Load().ApplyTask(task)
			d.finishTask(err, func(core *protocol.Core) { core.HandleApplied(result) })
		}
	})
	backgroundCtx, cancelBackground := context.WithCancel(context.WithoutCancel(ctx))
	err := d.runEventLoop(ctx, backgroundCtx)
	cancelBackground()
	close(d.stopped)
	close(d.appendTasks)
	close(d.applyTasks)
	d.node.publishStatus(Status{Name: d.node.config.Name, Members: d.node.GetStatus().Members, IsRecovering: true})
	requestErr := ErrStopped
	if isDataUnusable(err) {
		requestErr = ErrOutcomeUnknown
	}
	for _, completion := range d.core.AbortRequests(requestErr) {
		d.node.completeRequest(completion)
	}
	closed := make(chan error, 1)
	go func() { closed <- d.closeDisk(err == nil) }()
	ticker := time.NewTicker(protocol.TickInterval)
	defer ticker.Stop()
	return errors.Join(err, waitForClose(closed, ticker.C))
}

// waitForClose counts closeTimeout in ticks, which a paused process misses, so that a pause does not count as a stalled disk.
func waitForClose(closed <-chan error, ticks <-chan time.Time) error {
	for range closeTimeout / protocol.TickInterval {
		select {
		case err := <-closed:
			return err
		case <-ticks:
		}
	}
	return errStorageUnresponsive
}

// closeDisk flushes if asked to, which spares the next start from replaying the log.
func (d *driver) closeDisk(shouldFlush bool) (err error) {
	d.workers.Wait()
	d.node.transport.AbandonSnapshot()
	d.snapshotMutex.Lock()
	disk := d.disk.Load()
	if disk == nil {
		return nil
	}
	if shouldFlush {
		err = disk.FlushStore()
	}
	return errors.Join(err, disk.Close())
}

func (d *driver) runEventLoop(ctx, backgroundCtx context.Context) (err error) {
	defer func() {
		// Raft panics with the error of a failed log read.
		if recovered := recover(); recovered != nil {
			var isError bool
			if err, isError = recovered.(error); !isError || errors.As(err, new(runtime.Error)) {
				panic(recovered)
			}
		}
	}()
	ticker := time.NewTicker(protocol.TickInterval)
	defer ticker.Stop()
	d.connectToPeers(ctx)
	var submissions []submission
	batchTimer := time.NewTimer(0)
	defer batchTimer.Stop()
	// submitted is nil while batchTimer runs.
	var submitted <-chan struct{}
	for {
		isTick, isBatchDue := false, false
		select {
		case <-ctx.Done():
			return nil
		case err := <-d.failure:
			return err
		case <-ticker.C:
			isTick = true
		case input := <-d.inputs:
			input(d.core)
		case <-batchTimer.C:
			submitted = d.node.submitted
		case <-submitted:
			submitted, isBatchDue = nil, true
			batchTimer.Reset(batchInterval)
		}
		for range len(d.inputs) {
			(<-d.inputs)(d.core)
		}
		if isTick {
			if metadata := d.node.metadata.Load(); metadata != nil {
				d.core.SetMetadata(*metadata)
			}
			d.core.SetDiverged(d.node.isDiverged.Load())
			d.node.transport.TakeSegmentCounts(d.core.AddSegmentCounts)
			d.core.Tick()
		}
		if isBatchDue {
			submissions = d.node.takeSubmissions(submissions)
			for _, pending := range submissions {
				pending.start(d.core, pending.request)
			}
			clear(submissions)
		}
		if err := d.performEffects(ctx, backgroundCtx, isTick); err != nil {
			return err
		}
	}
}

func (d *driver) connectToPeers(ctx context.Context) {
	peers := d.core.ListPeers()
	for i, peer := range peers {
		peers[i] = d.node.config.ResolvePeer(peer)
	}
	d.node.transport.SetPeers(ctx, peers)
}

func (d *driver) getStatus() Status {
	status := d.core.GetStatus()
	for i, member := range status.Members {
		status.Members[i].Peer = d.node.config.ResolvePeer(member.Peer)
	}
	return status
}

func (d *driver) performEffects(ctx, backgroundCtx context.Context, isTick bool) error {
	effects := d.core.TakeEffects()
	if effects.Append != nil {
		d.appendTasks <- *effects.Append
	}
	if effects.Apply != nil {
		d.applyTasks <- *effects.Apply
	}
	for _, message := range effects.Messages {
		d.node.transport.SendMessage(message)
	}
	if effects.IsStatusChanged {
		d.connectToPeers(ctx)
	}
	if effects.IsStatusChanged || isTick {
		d.node.publishStatus(d.getStatus())
	}
	for _, completion := range effects.Completions {
		d.node.completeRequest(completion)
	}
	d.startBackgroundWork(backgroundCtx, effects)
	if effects.Admission != nil {
		if err := storage.CreateJoiningReplica(d.getStorageOptions(), *effects.Admission); err != nil {
			return fmt.Errorf("create the replica in %s: %w", d.node.config.DataDirectory, err)
		}
		return d.openDisk()
	}
	return effects.Err
}

func (d *driver) startBackgroundWork(ctx context.Context, effects protocol.Effects) {
	disk := d.disk.Load()
	if effects.ShouldFlush {
		d.workers.Go(func() {
			err, storeBytes := disk.FlushStore(), disk.MeasureStoreBytes()
			d.finishTask(err, func(core *protocol.Core) {
				core.HandleFlushed()
				core.SetStoreBytes(storeBytes)
			})
		})
		d.runInBackground(func() error { return disk.CollectGarbage(ctx) })
	}
	if effects.PurgeIndex != 0 {
		d.workers.Go(func() { d.finishTask(disk.PurgeDeletedValues(ctx, effects.PurgeIndex), (*protocol.Core).HandlePurged) })
	}
	for _, generation := range effects.UnusedGenerations {
		d.runInBackground(func() error { return disk.RemoveStore(generation) })
	}
	for _, message := range effects.SnapshotMessages {
		d.startSnapshotTransfer(ctx, message)
	}
}

// outboundTransfer is a snapshot on its way to one data directory.
type outboundTransfer struct {
	peer   Peer
	raftID uint64
	cancel context.CancelFunc
}

// startSnapshotTransfer keeps one transfer per peer. A leader that is elected again repeats its request, and then takes the
// result of the running transfer.
func (d *driver) startSnapshotTransfer(ctx context.Context, message protocol.Message) {
	disk, peer := d.disk.Load(), d.node.transport.GetPeer(message.To)
	if running := d.transfers[message.To]; running != nil {
		if running.peer == peer && running.raftID == message.Raft.GetTo() {
			return
		}
		running.cancel()
	}
	ctx, cancel := context.WithCancel(ctx)
	transfer := &outboundTransfer{peer: peer, raftID: message.Raft.GetTo(), cancel: cancel}
	d.transfers[message.To] = transfer
	d.workers.Go(func() {
		defer cancel()
		err := d.node.transport.SendSnapshot(ctx, peer, message, disk.WriteSnapshot)
		if err != nil && ctx.Err() == nil {
			d.node.config.Logger.Warn("a snapshot transfer failed and will be repeated", "to", peer.Name, "error", err)
			_ = clock.Sleep(ctx, snapshotRetryDelay)
		}
		d.postInput(func(core *protocol.Core) {
			if d.transfers[message.To] == transfer {
				delete(d.transfers, message.To)
				core.HandleSnapshotSent(message, err == nil)
			}
		})
	})
}

const snapshotRetryDelay = 500 * time.Millisecond

func (d *driver) receiveSnapshot(message protocol.Message, stream io.Reader) error {
	disk := d.disk.Load()
	if disk == nil || message.ClusterID != disk.GetClusterID() || !d.snapshotMutex.TryLock() {
		return fmt.Errorf("cannot take a snapshot of cluster %q now", message.ClusterID)
	}
	defer d.snapshotMutex.Unlock()
	snapshot, err := disk.ReceiveSnapshot(stream)
	if err != nil {
		d.node.config.Logger.Warn("could not receive a snapshot", "from", message.From, "error", err)
		return err
	}
	d.postInput(func(core *protocol.Core) { core.HandleSnapshot(message, snapshot) })
	return nil
}
