package clustertest

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// damageDisk stops target and calls damage, unless more than a minority of the nodes would then have lost data.
func (s *simulation) damageDisk(kind string, target *node, damage func()) {
	damagedCount := 1
	for _, other := range s.listActiveNodes() {
		if other != target && other.hasLostData {
			damagedCount++
		}
	}
	if memberCount := len(s.nodes) - 1; damagedCount <= memberCount/2 && !s.faults.isHealed {
		s.recordEvent(kind, target.peer.Name)
		s.crashNode(target, false, s.drawSkewedDuration(maxFaultDuration/2))
		target.hasLostData = true
		damage()
	}
}

func (s *simulation) wipeDisk(target *node) {
	s.damageDisk("wipe", target, func() { target.fs = vfs.NewCrashableMem() })
}

func (s *simulation) rollBackDisk(target *node) {
	if len(target.oldDisks) > 0 {
		s.damageDisk("rollback", target, func() { target.fs = cloneDisk(pickValue(s, target.oldDisks...)) })
	}
}

func (s *simulation) corruptDisk(target *node) {
	s.damageDisk("corruption", target, func() {
		if path, sizeBytes := target.findNewestSegment(); sizeBytes > 0 {
			data, err := target.fs.UnsafeGetFileDataBuffer(path)
			s.requireNoError(err)
			target.invertByte(path, data, s.random.Int64N(sizeBytes))
		}
	})
}

// rollBackDecidingVoter stages the case that breaks plain Raft: entries commit on a bare majority, then the followers
// in that majority roll back and can reach only the nodes that lack the entries.
func (s *simulation) rollBackDecidingVoter(*node) {
	leader := s.findLeader()
	followers := slices.DeleteFunc(s.listActiveNodes(), func(other *node) bool { return other == leader })
	if leader == nil || len(followers) < 2 {
		return
	}
	s.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	lagging, deciding := followers[:len(followers)/2], followers[len(followers)/2:]
	lagDuration := s.drawDuration(time.Second)
	s.separateNodes(lagging, lagDuration, true, true)
	for _, target := range deciding[:1+s.random.IntN(len(deciding))] {
		oldDisk := cloneDisk(target.fs)
		s.scheduleEvent(lagDuration, func() {
			s.damageDisk("rollback of a deciding voter", target, func() {
				target.fs = oldDisk
				s.separateNodes([]*node{leader}, s.drawDuration(maxFaultDuration), true, true)
			})
		})
	}
}

// rollBackNextVoter provokes an election and arms interceptVote.
func (s *simulation) rollBackNextVoter(*node) {
	s.faults.isVoteIntercepted = true
	if leader := s.findLeader(); leader != nil {
		s.reportFalsePeerDown(leader)
	}
}

// interceptVote makes a node forget the vote that it has just sent. The candidate is paused with the vote in flight,
// so that it counts the vote after the voter has recovered.
func (s *simulation) interceptVote(voter *node, message protocol.Message) {
	if !s.faults.isVoteIntercepted || message.Raft.GetType() != raftpb.MsgVoteResp || message.Raft.GetReject() {
		return
	}
	s.faults.isVoteIntercepted = false
	s.scheduleEvent(0, func() {
		if s.drawBernoulli(0.5) {
			s.pauseProcess(s.findNode(message.To))
		}
		s.rollBackDisk(voter)
	})
}
