package clustertest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const maxFaultDuration = 6 * time.Second

var discardLogger = slog.New(slog.DiscardHandler)

type faultState struct {
	isHealed, isVoteIntercepted bool
	// removalTarget is the member that the spare replaces, or nil.
	removalTarget *node
}

// startFaults enables a random subset of the faults at a random rate, so that some seeds are dense in a few kinds.
func (s *simulation) startFaults() {
	s.network = network{
		latency:              pickValue(s, time.Millisecond, 10*time.Millisecond, 50*time.Millisecond),
		lossProbability:      pickValue(s, 0, 0, 0.01, 0.1),
		duplicateProbability: pickValue(s, 0, 0.01, 0.1),
		delayProbability:     pickValue(s, 0, 0.01, 0.1),
		blockedUntil:         map[direction]time.Duration{},
		arrivalTimes:         map[direction]time.Duration{},
	}
	faults := []func(*node){
		s.killProcess,
		s.cutPower,
		s.cutAllPower,
		s.isolateNode,
		s.blockDirection,
		s.splitCluster,
		s.pauseProcess,
		s.stallDisk,
		s.disturbClock,
		s.reportFalsePeerDown,
		s.transferLeadership,
		s.wipeDisk,
		s.rollBackDisk,
		s.corruptDisk,
		s.rollBackDecidingVoter,
		s.cutAllPowerAndWipe,
		s.rollBackNextVoter,
	}
	s.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = faults[:2+s.random.IntN(len(faults)-1)]
	s.repeatAction(pickValue(s, 300*time.Millisecond, time.Second, 2*time.Second), func() bool {
		if !s.faults.isHealed {
			pickValue(s, faults...)(s.pickTarget())
		}
		return !s.faults.isHealed
	})
	s.repeatAction(500*time.Millisecond, func() bool {
		s.pickTarget().copyDisk()
		return !s.faults.isHealed
	})
	if s.drawBernoulli(0.3) {
		s.scheduleEvent(s.drawDuration(faultDuration/2), func() { s.degradeNode(s.pickTarget()) })
	}
	if s.drawBernoulli(0.3) {
		s.scheduleEvent(s.drawDuration(faultDuration*3/4), s.startReplacement)
	}
}

func (s *simulation) healFaults() {
	s.recordEvent("heal")
	s.faults.isHealed = true
	s.network.lossProbability, s.network.duplicateProbability, s.network.delayProbability = 0, 0, 0
	clear(s.network.blockedUntil)
	for _, node := range s.listActiveNodes() {
		node.tickInterval = protocol.TickInterval
		node.startProcess()
	}
}

// listActiveNodes returns the nodes that an operator keeps running.
func (s *simulation) listActiveNodes() []*node {
	nodes := s.nodes
	if s.faults.removalTarget == nil {
		nodes = nodes[:len(nodes)-1]
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate *node) bool { return candidate.isRemoved })
}

func (s *simulation) findLeader() *node {
	for _, node := range s.nodes {
		if node.process != nil && node.process.core.GetStatus().IsLeader {
			return node
		}
	}
	return nil
}

func (s *simulation) pickTarget() *node {
	if leader := s.findLeader(); leader != nil && s.drawBernoulli(0.3) {
		return leader
	}
	return pickValue(s, s.listActiveNodes()...)
}

// crashNode ends the process, possibly within a log write, and restarts it after downtime.
func (s *simulation) crashNode(target *node, isPowerLost bool, downtime time.Duration) {
	if p := target.process; p != nil && p.runningAppend != nil && s.drawBernoulli(0.7) {
		path, sizeBytes := target.findNewestSegment()
		p.remainingLogWrites = s.random.IntN(4)
		isInterrupted := p.disk.AppendTask(*p.runningAppend) != nil
		if isInterrupted && isPowerLost && s.drawBernoulli(0.5) {
			s.recordEvent("torn log write", target.peer.Name)
			target.tearWrite(path, sizeBytes)
		}
	}
	survivingDisk := target.fs
	if isPowerLost {
		survivingDisk = target.fs.CrashClone(vfs.CrashCloneCfg{})
	}
	target.stopProcess()
	target.fs = survivingDisk
	s.scheduleEvent(downtime, target.startProcess)
}

// findNewestSegment returns the size of the segment's own records. The rest of a reused file is never read.
func (n *node) findNewestSegment() (path string, sizeBytes int64) {
	names, _ := n.fs.List(logDirectory)
	names = slices.DeleteFunc(names, func(name string) bool { return name[0] != '0' })
	if len(names) == 0 {
		return "", 0
	}
	path = logDirectory + "/" + slices.Max(names)
	data, err := n.fs.UnsafeGetFileDataBuffer(path)
	n.simulation.requireNoError(err)
	// See storage/record.go.
	const saltBytes, payloadSizeOffset, headerBytes = 8, 32, 48
	offset := 0
	for offset+headerBytes <= len(data) && bytes.HasPrefix(data[offset:], data[:saltBytes]) {
		offset += headerBytes + int(binary.LittleEndian.Uint32(data[offset+payloadSizeOffset:]))
	}
	return path, int64(min(offset, len(data)))
}

// tearWrite makes the unsynced bytes after durableBytes durable, except one that it damages.
func (n *node) tearWrite(path string, durableBytes int64) {
	if newestPath, sizeBytes := n.findNewestSegment(); newestPath == path && sizeBytes > durableBytes {
		data, err := n.fs.UnsafeGetFileDataBuffer(path)
		n.simulation.requireNoError(err)
		n.invertByte(path, data, durableBytes+n.simulation.random.Int64N(sizeBytes-durableBytes))
	}
}

func (n *node) invertByte(path string, data []byte, offset int64) {
	file, err := n.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	n.simulation.requireNoError(err)
	_, err = file.WriteAt([]byte{^data[offset]}, offset)
	n.simulation.requireNoError(err)
	n.simulation.requireNoError(file.Sync())
	n.simulation.requireNoError(file.Close())
}

func cloneDisk(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func (n *node) copyDisk() { n.oldDisks = append(n.oldDisks, cloneDisk(n.fs)) }

func (s *simulation) killProcess(target *node) {
	s.recordEvent("kill", target.peer.Name)
	s.crashNode(target, false, s.drawSkewedDuration(maxFaultDuration))
	for _, other := range s.nodes {
		if p := other.process; p != nil {
			p.scheduleInput(s.drawDuration(2*s.network.latency), func() { p.core.HandlePeerDown(target.peer.Name) })
		}
	}
}

func (s *simulation) cutPower(target *node) {
	s.recordEvent("power loss", target.peer.Name)
	s.crashNode(target, true, s.drawSkewedDuration(maxFaultDuration))
}

func (s *simulation) cutAllPower(*node) {
	s.recordEvent("power loss on all nodes")
	for _, node := range s.listActiveNodes() {
		s.crashNode(node, true, s.drawSkewedDuration(time.Second))
	}
}

// cutAllPowerAndWipe leaves only what the other nodes had made durable.
func (s *simulation) cutAllPowerAndWipe(target *node) {
	leader := s.findLeader()
	s.cutAllPower(target)
	s.wipeDisk(cmp.Or(leader, target))
}

func (s *simulation) blockMessages(from, to *node, duration time.Duration) {
	s.network.blockedUntil[direction{from.peer.Name, to.peer.Name}] = s.now + duration
}

func (s *simulation) separateNodes(side []*node, duration time.Duration, isOutboundBlocked, isInboundBlocked bool) {
	for _, inside := range side {
		for _, outside := range s.nodes {
			if slices.Contains(side, outside) {
				continue
			}
			if isOutboundBlocked {
				s.blockMessages(inside, outside, duration)
			}
			if isInboundBlocked {
				s.blockMessages(outside, inside, duration)
			}
		}
	}
}

func (s *simulation) isolateNode(target *node) {
	directions := 1 + s.random.IntN(3)
	s.recordEvent("isolation", target.peer.Name, directions)
	s.separateNodes([]*node{target}, s.drawDuration(maxFaultDuration), directions&1 != 0, directions&2 != 0)
}

func (s *simulation) blockDirection(target *node) {
	other := s.pickTarget()
	s.recordEvent("one-way partition", target.peer.Name, other.peer.Name)
	s.blockMessages(target, other, s.drawDuration(maxFaultDuration))
}

func (s *simulation) splitCluster(target *node) {
	other := s.pickTarget()
	s.recordEvent("partition", target.peer.Name, other.peer.Name)
	s.separateNodes([]*node{target, other}, s.drawDuration(maxFaultDuration), true, true)
}

func (s *simulation) pauseProcess(target *node) {
	s.recordEvent("pause", target.peer.Name)
	target.pausedUntil = s.now + s.drawDuration(maxFaultDuration)
}

func (s *simulation) stallDisk(target *node) {
	s.recordEvent("disk stall", target.peer.Name)
	target.diskStalledUntil = s.now + s.drawDuration(maxFaultDuration)
}

func (s *simulation) degradeNode(target *node) {
	s.recordEvent("slow disk or lossy network", target.peer.Name)
	*pickValue(s, &target.diskSlowUntil, &target.lossyUntil) = s.now + s.drawDuration(faultDuration/2)
}

// disturbClock makes a node's clock jump, and then run fast or slow.
func (s *simulation) disturbClock(target *node) {
	s.recordEvent("clock jump", target.peer.Name)
	target.clockOffset = s.drawDuration(time.Hour)
	target.tickInterval = pickValue(s, protocol.TickInterval/3, protocol.TickInterval, 5*protocol.TickInterval)
	if p := target.process; p != nil {
		p.scheduleInput(0, func() {
			for range s.random.IntN(300) {
				p.core.Tick()
			}
		})
	}
}

func (s *simulation) reportFalsePeerDown(target *node) {
	s.recordEvent("false failure report", target.peer.Name)
	for _, other := range s.nodes {
		if p := other.process; p != nil && other != target && s.drawBernoulli(0.7) {
			p.scheduleInput(0, func() { p.core.HandlePeerDown(target.peer.Name) })
		}
	}
}

func (s *simulation) transferLeadership(target *node) {
	s.recordEvent("leadership transfer", target.peer.Name)
	if p := s.pickTarget().process; p != nil {
		request := &protocol.Request{OnDone: func(any, error) {}}
		p.scheduleInput(0, func() { p.core.TransferLeadership(request, target.peer.Name) })
		s.scheduleEvent(time.Second, func() { request.IsCancelled.Store(true) })
	}
}

// startReplacement plays an operator who adds the spare, waits until it has recovered, and removes another node.
func (s *simulation) startReplacement() {
	target, spare := s.pickTarget(), s.nodes[len(s.nodes)-1]
	s.recordEvent("replacement", target.peer.Name)
	s.faults.removalTarget = target
	spare.hasLostData = true
	spare.startProcess()
	hasJoined := false
	s.repeatAction(300*time.Millisecond, func() bool {
		hasJoined = hasJoined || !spare.hasLostData
		p := s.pickTarget().process
		if p == nil {
			return true
		}
		members := p.core.GetStatus().Members
		if len(members) > 0 &&
			!slices.ContainsFunc(members, func(member protocol.MemberStatus) bool { return member.Name == target.peer.Name }) {
			target.isRemoved = true
			return false
		}
		request := &protocol.Request{OnDone: func(any, error) {}}
		p.scheduleInput(0, func() {
			if hasJoined {
				p.core.RemoveMember(request, target.peer.Name, 0)
			} else {
				p.core.AddMember(request, spare.peer, 0)
			}
		})
		return true
	})
}
