package protocol

import (
	"go.etcd.io/raft/v3/raftpb"
)

// handleRaftMessage passes a peer's message to Raft, unless a rule of recovery, suspension or flow control drops it.
func (c *Core) handleRaftMessage(envelope Message) {
	message := envelope.Raft
	sender, isMember := c.latestMembership.FindByID(message.GetFrom())
	isAuthentic := isMember && sender.Name == envelope.From && message.GetTo() == c.identity.ID
	if !isAuthentic || c.isSealed() || !c.isAllowedByRecovery(message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgProp:
		if !c.isBacklogged() {
			c.appendProposal(envelope.From, message)
		}
	case raftpb.MsgHeartbeat:
		c.limitHeartbeatCommit(message)
		c.recordLeaderContact(message)
		c.stepRaft(message)
	case raftpb.MsgApp, raftpb.MsgSnap:
		if message.GetType() == raftpb.MsgApp && message.GetTerm() >= c.latestMembership.Position.Term {
			c.detectFork(Position{Term: message.GetLogTerm(), Index: message.GetIndex()})
		}
		if c.recordLeaderContact(message); !c.isStalled() && !c.isBacklogged() && c.effects.Err == nil {
			c.stepRaft(message)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		c.handleFollowerResponse(sender, message)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		c.handleVoteRequest(message)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		c.handleVoteResponse(message)
	case raftpb.MsgTimeoutNow:
		if c.collectReady(); c.isCounted(c.identity.ID) {
			c.stepRaft(message)
		}
	default:
		c.stepRaft(message)
	}
}

func (c *Core) handleFollowerResponse(sender Member, response *raftpb.Message) {
	// A node with stalled storage answers heartbeats and no recovery query, so it counts as silent.
	if peer := c.getPeer(sender.Name); peer.ping == nil || !peer.ping.IsStalled {
		peer.responseTick = c.tick
	}
	if !c.isCounted(sender.ID) {
		c.neutralizeResponse(response)
	}
	c.detectFollowerRollback(response)
	c.stepRaft(response)
}

func (c *Core) handleVoteRequest(request *raftpb.Message) {
	if request.GetType() == raftpb.MsgPreVote && c.isStalled() {
		return
	}
	c.collectReady()
	c.election.candidateIncarnation = request.GetCommit()
	c.stepRaft(request)
	c.collectReady()
}

func (c *Core) handleVoteResponse(response *raftpb.Message) {
	isForThisRun := response.GetCommit() == c.incarnation
	isStalePreVote := response.GetType() == raftpb.MsgPreVoteResp && !response.GetReject() && response.GetTerm() != c.getTerm()+1
	switch {
	case !isForThisRun || isStalePreVote:
	case c.isCounted(response.GetFrom()) || response.GetReject():
		c.stepRaft(response)
	}
}

func (c *Core) sendRaftMessage(message *raftpb.Message) {
	receiver, isMember := c.latestMembership.FindByID(message.GetTo())
	envelope := Message{From: c.config.Name, To: receiver.Name, ClusterID: c.identity.ClusterID, Raft: message}
	if message.GetType() == raftpb.MsgApp && isMember {
		c.emptyRepeatedProbe(receiver, message)
	}
	switch {
	case message.GetTo() == c.identity.ID:
		c.stepRaft(message)
	case !isMember:
	case message.GetType() == raftpb.MsgSnap:
		c.effects.SnapshotMessages = append(c.effects.SnapshotMessages, envelope)
	case message.GetType() != raftpb.MsgApp || c.isElectable(message.GetTo()):
		c.sendMessage(envelope)
	case c.isLeader() && len(c.members.deferredAppends) < 2*maxInflightCount:
		// A node that cannot be elected gets only committed entries. It could otherwise have the most current log and set
		// a recovery floor that no candidate reaches.
		c.members.deferredAppends = append(c.members.deferredAppends, envelope)
	}
}

func (c *Core) isElectable(id uint64) bool {
	member, _ := c.membership.FindByID(id)
	return c.isCountedVoter(member)
}

func (c *Core) releaseDeferredAppends() {
	for len(c.members.deferredAppends) > 0 {
		envelope := c.members.deferredAppends[0]
		if message := envelope.Raft; c.isLeader() && message.GetTerm() == c.hardState.Term {
			isCommitted := message.GetIndex()+uint64(len(message.GetEntries())) <= c.hardState.Commit
			if !isCommitted && !c.isElectable(message.GetTo()) {
				return
			}
			message.Commit = new(c.hardState.Commit)
			c.sendMessage(envelope)
		}
		c.members.deferredAppends[0], c.members.deferredAppends = Message{}, c.members.deferredAppends[1:]
	}
}
