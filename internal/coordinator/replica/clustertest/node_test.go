package clustertest

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/sharing"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
)

const (
	dataDirectory = "/data"
	logDirectory  = dataDirectory + "/replica/log"
	// slowSyncDuration is that of a disk that does 20 operations per second.
	slowSyncDuration = 450 * time.Millisecond
)

// node is a machine: a disk, and a process that runs or not.
type node struct {
	simulation *simulation
	peer       protocol.Peer
	fs         *vfs.MemFS
	process    *process
	// oldDisks are earlier copies of fs.
	oldDisks        []*vfs.MemFS
	knownMembership protocol.KnownMembership
	// hasLostData holds from the loss of durable data until the node has recovered. At most a minority may have it.
	hasLostData                   bool
	isRemoved                     bool
	pausedUntil, diskStalledUntil time.Duration
	lossyUntil, diskSlowUntil     time.Duration
	diskLatency, tickInterval     time.Duration
	// clockOffset is added to the times that the node puts in its tick commands.
	clockOffset time.Duration
}

// process drives a Core as replica.Node does, with simulated events in place of goroutines.
type process struct {
	*node
	core    *protocol.Core
	disk    *storage.Disk
	machine *checkedMachine
	// connectedPeers are the nodes to which the transport would have connections.
	connectedPeers []protocol.Peer
	sharedEntries  *sharing.Cache
	connections    map[string]*connection
	// runningAppend has been issued and has not reached the disk.
	runningAppend *protocol.AppendTask
	// remainingLogWrites is the number of calls on the log that succeed before all fail, or negative for no limit.
	remainingLogWrites int
	isDrainScheduled   bool
}

func (s *simulation) addMachine() {
	name := fmt.Sprint("node-", len(s.nodes)+1)
	peer := protocol.Peer{Name: name, PeerAddress: name}
	s.nodes, s.peers = append(s.nodes, &node{
		simulation:   s,
		peer:         peer,
		fs:           vfs.NewCrashableMem(),
		tickInterval: protocol.TickInterval,
		diskLatency:  pickValue(s, time.Millisecond, 10*time.Millisecond, 60*time.Millisecond),
	}), append(s.peers, peer)
}

func (s *simulation) createNodes(memberCount int) {
	for range memberCount + 1 {
		s.addMachine()
	}
	for _, node := range s.nodes[:memberCount] {
		options := node.buildOptions(node.fs)
		lock, err := storage.LockDirectory(options)
		s.requireNoError(err)
		s.requireNoError(
			storage.CreateInitialReplica(options, node.peer.Name, storage.Genesis{ClusterID: "test", Peers: s.peers[:memberCount]}),
		)
		s.requireNoError(lock.Close())
		node.startProcess()
	}
}

func (n *node) buildOptions(fs vfs.FS) storage.Options {
	return storage.Options{
		FS: fs, Directory: dataDirectory, SegmentBytes: 8 << 10, Logger: discardLogger,
		OnBackgroundError: func(err error) { n.simulation.t.Errorf("%s: background error: %v", n.peer.Name, err) },
	}
}

func (p *process) getOptions() storage.Options {
	return p.buildOptions(errorfs.Wrap(p.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !strings.HasPrefix(operation.Path, logDirectory) || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite ||
			p.remainingLogWrites < 0 {
			return nil
		}
		if p.remainingLogWrites == 0 {
			return syscall.EIO
		}
		p.remainingLogWrites--
		return nil
	})))
}

func (n *node) startProcess() {
	s := n.simulation
	if n.process != nil {
		return
	}
	p := &process{node: n, machine: &checkedMachine{simulation: s}, remainingLogWrites: -1, connections: map[string]*connection{}}
	getTime := func() time.Time { return time.Unix(0, int64(s.now)) }
	p.sharedEntries = sharing.NewCache(cmp.Or(s.minSharedBytes, sharing.MinSharedBytes), getTime)
	p.core = protocol.NewCore(protocol.Config{
		Name:            n.peer.Name,
		Seeds:           s.peers,
		KnownMembership: n.knownMembership,
		Logger:          s.newLogger(n.peer.Name),
		Retention:       s.retention,
		SuspensionDelay: s.suspensionDelay,
		GetWitnesses:    p.getWitnesses,
		Random:          rand.New(rand.NewPCG(s.random.Uint64(), 0)),
	})
	n.process, n.pausedUntil = p, 0
	lock, err := storage.LockDirectory(p.getOptions())
	s.requireNoError(err)
	s.requireNoError(lock.Close())
	if err := p.openDisk(); err != nil && !errors.Is(err, storage.ErrEmpty) {
		p.handleFailure(err)
		return
	}
	p.connectedPeers = p.core.ListPeers()
	p.scheduleTick()
}

func (p *process) openDisk() (err error) {
	if p.disk, err = storage.Open(p.getOptions(), p.peer.Name, p.machine); err != nil {
		return err
	}
	return p.core.Start(p.disk.GetState())
}

func (n *node) stopProcess() {
	if p := n.process; p != nil {
		n.process = nil
		runCompletions(p.core.AbortRequests(protocol.ErrOutcomeUnknown))
		if p.disk != nil {
			p.remainingLogWrites = -1
			n.simulation.requireNoError(p.disk.Close())
		}
	}
}

// handleFailure accepts only the failures that an injected fault explains.
func (p *process) handleFailure(err error) {
	s := p.simulation
	switch {
	case errors.Is(err, protocol.ErrRemoved) && (p.node == s.faults.removalTarget || p.isRemoved || s.allowsForks && s.keepsKnownMembership):
		p.stopProcess()
	case (errors.Is(err, storage.ErrCorrupt) || errors.Is(err, protocol.ErrSuperseded)) && p.hasLostData,
		(errors.Is(err, protocol.ErrForked) || errors.Is(err, protocol.ErrSuperseded)) && s.allowsForks:
		s.recordEvent("data moved aside", p.peer.Name, err)
		p.stopProcess()
		_, err = storage.DiscardReplica(p.getOptions())
		s.requireNoError(err)
		p.startProcess()
	default:
		s.failRun("%s failed: %v", p.peer.Name, err)
	}
}

// scheduleInput runs input after delay and any pause, unless the process has ended by then.
func (p *process) scheduleInput(delay time.Duration, input func()) {
	s := p.simulation
	s.scheduleEvent(delay, func() {
		switch {
		case p.process != p:
		case s.now < p.pausedUntil:
			p.scheduleInput(p.pausedUntil-s.now, input)
		default:
			input()
			p.scheduleDrain()
		}
	})
}

// scheduleDrain takes the effects a moment later, so that inputs are sometimes batched.
func (p *process) scheduleDrain() {
	if p.isDrainScheduled {
		return
	}
	p.isDrainScheduled = true
	p.simulation.scheduleEvent(p.simulation.drawDuration(500*time.Microsecond), func() {
		if p.isDrainScheduled = false; p.process == p {
			p.performEffects(p.core.TakeEffects())
		}
	})
}

func (p *process) scheduleTick() {
	p.scheduleInput(p.tickInterval, func() {
		p.core.Tick()
		if p.hasLostData && !p.core.GetStatus().IsRecovering {
			p.hasLostData = false
		}
		p.scheduleTick()
	})
}

// scheduleDiskWork runs work after the disk's latency and any stall.
func (p *process) scheduleDiskWork(work func()) {
	s := p.simulation
	p.scheduleInput(max(p.diskStalledUntil-s.now, 0)+s.drawDuration(p.diskLatency), work)
}

func runCompletions(completions []protocol.Completion) {
	for _, completion := range completions {
		completion.Request.OnDone(completion.Result, completion.Err)
	}
}

func (p *process) performEffects(effects protocol.Effects) {
	s := p.simulation
	for _, message := range effects.Messages {
		s.checkLeaderUniqueness(p, message.Raft)
		s.interceptVote(p.node, message)
		if slices.ContainsFunc(p.connectedPeers, func(peer protocol.Peer) bool { return peer.Name == message.To }) {
			p.sendMessage(message)
		}
	}
	if effects.IsStatusChanged {
		p.connectedPeers = p.core.ListPeers()
		p.storeKnownMembership()
	}
	for _, message := range effects.SnapshotMessages {
		s.sendSnapshot(p, message)
	}
	if effects.Append != nil {
		p.runningAppend = effects.Append
		if s.now < p.diskSlowUntil {
			p.diskStalledUntil = max(p.diskStalledUntil, s.now+slowSyncDuration)
		}
		p.scheduleDiskWork(func() {
			p.runningAppend = nil
			s.requireNoError(p.disk.AppendTask(*effects.Append))
			p.core.HandleAppended()
		})
	}
	if effects.Apply != nil {
		p.scheduleDiskWork(func() { p.runApplyTask(*effects.Apply) })
	}
	if effects.ShouldFlush {
		p.scheduleDiskWork(func() {
			s.requireNoError(p.disk.FlushStore())
			p.core.HandleFlushed()
		})
	}
	for _, generation := range effects.UnusedGenerations {
		s.requireNoError(p.disk.RemoveStore(generation))
	}
	runCompletions(effects.Completions)
	if effects.Admission != nil {
		s.recordEvent("admission", p.peer.Name)
		s.requireNoError(storage.CreateJoiningReplica(p.getOptions(), *effects.Admission))
		s.requireNoError(p.openDisk())
	}
	if effects.Err != nil {
		p.handleFailure(effects.Err)
	}
}

func (p *process) storeKnownMembership() {
	summary := p.core.GetStatus().Log
	if _, isMember := summary.Committed.FindByID(summary.ID); isMember && p.simulation.keepsKnownMembership {
		p.knownMembership = protocol.KnownMembership{ClusterID: summary.ClusterID, Membership: summary.Committed}
	}
}

func (p *process) runApplyTask(task protocol.ApplyTask) {
	s := p.simulation
	if task.Snapshot != nil {
		s.recordEvent("snapshot installed", p.peer.Name)
	}
	for _, entry := range task.Entries {
		s.checkCommittedEntry(p, entry)
	}
	result, err := p.disk.ApplyTask(task)
	s.requireNoError(err)
	p.scheduleInput(s.drawDuration(time.Millisecond), func() { p.core.HandleApplied(result) })
}
