package clustertest

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const (
	episodeCount = 4
	maxStepCount = 14
)

// Uniform faults almost never hit a quorum while it is being gathered. Here entries, recovery queries and votes pass only
// when the seed says so, and a node loses its disk just after it has made a promise.
func TestWriteSurvivesFaultsAimedAtRecovery(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation {
		s := newScenario(t, seed, []int{3, 5}[seed%2], []time.Duration{0, 0, 300 * time.Millisecond}[seed%3])
		for range episodeCount {
			(&adversary{scenario: s}).runEpisode()
			s.healNetwork()
			s.requireServing(healTimeout, s.members...)
		}
		return s.simulation
	})
}

// adversary tries to make the cluster forget one write.
type adversary struct {
	*scenario
	leader           *node
	term, writeIndex uint64
	// isReleased selects the entries, queries and election requests that pass in the current step.
	isReleased func(protocol.Message) bool
	// promisers have sent an acknowledgement, a report or an election message in the current step.
	promisers        []*node
	electionMessages []protocol.Message
}

func (a *adversary) runEpisode() {
	a.varySuspension()
	if a.leader = a.findLeader(); a.leader == nil {
		return
	}
	status := a.leader.process.core.GetStatus()
	a.term, a.writeIndex, a.network.shouldDrop = status.Term, status.LastIndex+1, a.interceptMessage
	// Half of the episodes have elections, and half of those a leader that has not synced the write.
	hasElections := a.drawBernoulli(0.5)
	if hasElections && a.drawBernoulli(0.5) {
		a.leader.diskStalledUntil = a.now + 3*time.Second
	}
	a.proposeWrite(a.leader)
	a.runStep(releaseNothing)
	for i := 0; i < maxStepCount && !a.isWriteCommitted(); i++ {
		a.runRandomStep(hasElections)
		a.rollBackPromiser()
	}
	if a.drawBernoulli(0.8) && !a.rollBackNode(a.leader) {
		a.leader.diskStalledUntil, a.leader.process.runningAppend = 0, nil
		a.crashNode(a.leader, true, 0)
		a.leader.startProcess()
	}
	a.reportLeaderDown()
	a.isolateHolders()
}

// rollBackPromiser prefers a node on which the step alone relied. That node recovers at once, or in later steps.
func (a *adversary) rollBackPromiser() {
	if len(a.promisers) == 0 || a.isWriteCommitted() || !a.drawBernoulli(0.6/float64(len(a.promisers))) {
		return
	}
	if target := pickValue(a.simulation, a.promisers...); a.rollBackNode(target) && a.drawBernoulli(0.4) {
		a.runStep(func(message protocol.Message) bool { return message.Query != nil && message.From == target.peer.Name })
		if a.drawBernoulli(0.7) {
			a.releaseEntries(target)
		}
	}
}

func (a *adversary) reportLeaderDown() {
	for _, member := range a.members {
		a.blockMessages(a.leader, member, exchangeDuration)
		member.process.core.HandlePeerDown(a.leader.peer.Name)
	}
}

// varySuspension copies the disks at one moment of a node's suspension cycle, and returns at a later one.
func (a *adversary) varySuspension() {
	if a.suspensionDelay != 0 {
		a.separateNodes([]*node{a.pickTarget()}, a.drawDuration(8*a.suspensionDelay), true, true)
		a.advanceTime(a.drawDuration(2 * a.suspensionDelay))
	}
	a.copyDisks()
	a.advanceTime(a.drawDuration(4 * a.suspensionDelay))
}

func (a *adversary) isHolder(member *node) bool {
	return member.process.core.GetStatus().LastIndex >= a.writeIndex
}

func (a *adversary) isWriteCommitted() bool {
	return a.leader.process.core.GetStatus().CommitIndex >= a.writeIndex
}

func (a *adversary) interceptMessage(message protocol.Message) (shouldDrop bool) {
	isRequest := hasType(message, raftpb.MsgPreVote) || hasType(message, raftpb.MsgVote)
	isVote := hasType(message, raftpb.MsgVote) || hasType(message, raftpb.MsgVoteResp)
	if (isVote || hasType(message, raftpb.MsgPreVoteResp)) && !message.Raft.GetReject() {
		a.electionMessages = append(a.electionMessages, message)
	}
	isAcknowledgement := hasType(message, raftpb.MsgAppResp) && !message.Raft.GetReject() && message.Raft.GetIndex() >= a.writeIndex
	isPromise := isVote || isAcknowledgement || message.Report != nil
	if sender := a.findNode(message.From); isPromise && !slices.Contains(a.promisers, sender) {
		a.promisers = append(a.promisers, sender)
	}
	if message.To == a.leader.peer.Name && message.Raft.GetTerm() > a.term && a.leader.process.core.GetStatus().IsLeader {
		return true // The leader goes on counting in its term.
	}
	hasEntries := hasType(message, raftpb.MsgApp) && len(message.Raft.GetEntries()) > 0
	if hasEntries && message.Raft.GetTerm() == a.term && message.Raft.GetIndex() < a.writeIndex {
		// As under a limit on the size of messages, the entries after the write follow separately.
		message.Raft.Entries = message.Raft.Entries[:min(uint64(len(message.Raft.Entries)), a.writeIndex-message.Raft.GetIndex())]
	}
	return (isRequest || hasEntries || message.Query != nil) && !a.isReleased(message)
}

func (a *adversary) runStep(isReleased func(protocol.Message) bool) {
	a.isReleased, a.promisers = isReleased, nil
	a.advanceTime(exchangeDuration)
}

func releaseNothing(protocol.Message) bool { return false }

func (a *adversary) releaseEntries(receiver *node) {
	a.runStep(func(message protocol.Message) bool {
		return hasType(message, raftpb.MsgApp) && message.To == receiver.peer.Name && message.Raft.GetIndex() < a.writeIndex
	})
}

func (a *adversary) listFollowers(isMatch func(protocol.Status) bool) []*node {
	return slices.DeleteFunc(slices.Clone(a.members), func(member *node) bool {
		return member == a.leader || !isMatch(member.process.core.GetStatus())
	})
}

func (a *adversary) runRandomStep(hasElections bool) {
	waiting := a.listFollowers(func(status protocol.Status) bool { return len(status.WaitingFor) > 0 })
	running := a.listFollowers(func(status protocol.Status) bool { return len(status.WaitingFor) == 0 })
	lacking := slices.DeleteFunc(slices.Clone(running), a.isHolder)
	holding := slices.DeleteFunc(slices.Clone(running), func(member *node) bool { return !a.isHolder(member) })
	switch {
	case len(running) == 0:
		a.runStep(func(message protocol.Message) bool { return message.Query != nil })
	case len(waiting) > 0 && a.drawBernoulli(0.65):
		sender, single := pickValue(a.simulation, waiting...), []*node{pickValue(a.simulation, running...)}
		receivers := pickValue(a.simulation, running, running, running, single, single, single, []*node{a.leader})
		a.runStep(func(message protocol.Message) bool {
			return message.Query != nil && message.From == sender.peer.Name && slices.Contains(receivers, a.findNode(message.To))
		})
		if len(receivers) > 1 && a.drawBernoulli(0.5) {
			a.isReleased = releaseNothing
			a.advanceTime(time.Second) // Timeouts expire.
		}
	case hasElections && a.drawBernoulli(0.1+0.7*float64(len(holding))):
		candidate, isVoteReleased := pickValue(a.simulation, slices.Concat(running, holding, holding, holding)...), a.drawBernoulli(0.2)
		a.reportLeaderDown()
		a.runStep(func(message protocol.Message) bool {
			return message.From == candidate.peer.Name &&
				(hasType(message, raftpb.MsgPreVote) || isVoteReleased && hasType(message, raftpb.MsgVote))
		})
	case len(lacking) > 0:
		a.releaseEntries(pickValue(a.simulation, lacking...))
	}
}

// isolateHolders leaves the nodes that lack the write to themselves, and delivers old election messages again.
func (a *adversary) isolateHolders() {
	const duration, replayInterval = 3 * time.Second, 20 * time.Millisecond
	for _, member := range a.members {
		if a.isHolder(member) {
			a.separateNodes([]*node{member}, duration, true, true)
		}
	}
	a.isReleased = func(protocol.Message) bool { return true }
	for range duration / replayInterval {
		if len(a.electionMessages) > 0 {
			a.deliverMessage(0, pickValue(a.simulation, a.electionMessages...))
		}
		a.advanceTime(replayInterval)
	}
}
