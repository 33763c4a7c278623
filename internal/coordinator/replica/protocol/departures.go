package protocol

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// This file holds every departure from the contract of go.etcd.io/raft: each message that the Core forges or alters, and
// each change of Raft's configuration that no log entry describes. Dropping or delaying a message is within the contract,
// and so is calling Campaign and ForgetLeader instead of ticking a follower. Review this file when the library is updated.

// placeholderID is a Raft ID that no node has.
const placeholderID = raft.LocalApplyThread - 1

// stampVoteRequest puts the incarnation in the Commit field, which Raft does not use in an election, and
// stampVoteResponse returns it. A vote endorses a log, so it must not reach a later run of the candidate with an older one.
func (c *Core) stampVoteRequest(request *raftpb.Message) { request.Commit = new(c.incarnation) }

// stampVoteResponse relies on collectReady running directly after each request.
func (c *Core) stampVoteResponse(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgVoteResp || response.GetType() == raftpb.MsgPreVoteResp {
		response.Commit = new(c.election.candidateIncarnation)
	}
}

// raiseTerm makes this node a follower in term, unless it has reached that term. Any message of that term would do the
// same, so it is safe.
func (c *Core) raiseTerm(term uint64) {
	if term > c.getTerm() {
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
		c.scheduleCampaign(preVoteTicks, raft.None)
	}
}

// stepDown ends this node's leadership without a successor. The first quorum check marks every follower inactive, so the
// second fails, as it would after a partition.
func (c *Core) stepDown() {
	for range 2 {
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	c.collectReady()
}

// limitHeartbeatCommit protects a rolled-back log. A heartbeat's commit index relies on acknowledgements that may come
// from an earlier run, so it is trusted only as far as this log is known to match the leader's. A lower commit index is
// what an earlier heartbeat would have carried.
func (c *Core) limitHeartbeatCommit(message *raftpb.Message) {
	matchingIndex := uint64(0)
	if c.last.Term == message.GetTerm() {
		matchingIndex = c.last.Index
	}
	message.Commit = new(min(message.GetCommit(), matchingIndex))
}

// neutralizeResponse lets Raft replicate to a voter that must not count, while the quorum keeps its size. The response
// then confirms no read and acknowledges only committed entries, as an earlier response of that node could have.
func (c *Core) neutralizeResponse(response *raftpb.Message) {
	if response.Context = nil; !response.GetReject() {
		response.Index = new(min(response.GetIndex(), c.hardState.Commit))
	}
}

// emptyRepeatedProbe removes the entries from a probe that repeats the previous append. Raft repeats a probe after every
// heartbeat, which would fill a slow connection with copies. The message remains what Raft sends when it may add no entry.
func (c *Core) emptyRepeatedProbe(receiver Member, message *raftpb.Message) {
	peer, position := c.getPeer(receiver.Name), Position{Term: message.GetTerm(), Index: message.GetIndex()}
	isRepeated := peer.lastAppend == position
	if peer.lastAppend = position; !isRepeated || len(message.GetEntries()) == 0 {
		return
	}
	c.visitFollowers(func(member Member, progress tracker.Progress) {
		if member.ID == receiver.ID && progress.State == tracker.StateProbe {
			message.Entries = nil
		}
	})
}

// detectFollowerRollback makes the leader forget the acknowledgements of a follower that rejects entries which it had
// acknowledged. Raft would never send those again, and resets a follower's progress only when it adds the follower.
// A placeholder voter keeps every intermediate quorum at least as strict as the real one.
func (c *Core) detectFollowerRollback(message *raftpb.Message) {
	if !message.GetReject() {
		return
	}
	c.collectReady()
	var rolledBack Member
	c.visitFollowers(func(member Member, progress tracker.Progress) {
		if member.ID == message.GetFrom() && (message.GetRejectHint() < progress.Match || message.GetIndex() <= progress.Match) {
			rolledBack = member
		}
	})
	if rolledBack.ID == 0 || message.GetTerm() != c.hardState.Term {
		return
	}
	c.config.Logger.Warn("a follower lacks entries that it acknowledged; sending them again", "follower", rolledBack.Name)
	c.changeRaftConfig(raftpb.ConfChangeAddNode, placeholderID)
	c.changeRaftConfig(raftpb.ConfChangeRemoveNode, rolledBack.ID)
	c.addToRaftConfig(rolledBack)
	c.changeRaftConfig(raftpb.ConfChangeRemoveNode, placeholderID)
}

// commitLatestMembership commits a member change in this log that a peer knows to be committed. Without it, a node that
// missed the commit could wait forever for the vote of a former member, while no leader exists to tell it. Equal term and
// index identify the entry and all before it, so the forged heartbeat commits only what is committed.
func (c *Core) commitLatestMembership() {
	position := c.latestMembership.Position
	if position.Index <= c.hardState.Commit || c.appends.next != nil {
		return
	}
	if term, err := c.log.Term(position.Index); err == nil && term == position.Term {
		c.stepRaft(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(placeholderID), Term: new(c.getTerm()), Commit: &position.Index,
		})
		_ = c.raft.ForgetLeader()
	}
}

// attributeSnapshotToLeader presents the snapshot of a former leader as the current leader's. Raft would drop it for its
// sender's term, and then a transfer that takes longer than a leader's tenure would never succeed. The leader counts the
// reply as an acknowledgement of its own entries, so it must have committed them: a leader that is itself outdated may
// hold others at those indexes.
func (c *Core) attributeSnapshotToLeader(message *Message, snapshot Snapshot) {
	isCommittedByLeader := c.leaderID != raft.None && snapshot.Applied.Index <= c.getLastPing(c.getLeaderName()).CommitIndex
	if message.Raft.GetTerm() < c.hardState.Term && isCommittedByLeader && !c.isLeader() {
		message.From, message.Raft.From, message.Raft.Term = c.getLeaderName(), new(c.leaderID), new(c.hardState.Term)
	}
}

// replaceSnapshotMetadata describes the store that arrived, which was copied after Raft made the message and can be
// newer. It holds only committed entries. HandleSnapshot rejects one that has entries of a later term than the message.
func replaceSnapshotMetadata(message *raftpb.Message, snapshot Snapshot) {
	message.Snapshot = buildRaftSnapshot(snapshot.Checkpoint)
}

// commitWithoutQuorum appends change in a term that has no leader, and commits it with everything before it. The entry and
// the commit index reach the disk in one write. It is safe only if the assertion of the RecoveryPlan is true.
func (c *Core) commitWithoutQuorum(change MemberChange, term uint64) {
	// A message of two valid fields cannot fail to encode.
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: encodeJSON(change)})
	entry := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: new(c.last.Index + 1), Data: data}
	c.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(placeholderID), Term: &term, LogTerm: new(c.last.Term), Index: new(c.last.Index),
		Entries: []*raftpb.Entry{entry}, Commit: entry.Index,
	})
	_ = c.raft.ForgetLeader()
}

// changeRaftConfig is also how committed member changes reach Raft. Their entries are no-ops to Raft that carry a
// MemberChange, which has an effect only on the membership that it names. Each that a leader proposes adds or removes at most one voter.
func (c *Core) changeRaftConfig(changeType raftpb.ConfChangeType, id uint64) {
	c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &id})
}

func (c *Core) addToRaftConfig(member Member) {
	if member.IsVoter {
		c.changeRaftConfig(raftpb.ConfChangeAddNode, member.ID)
	} else {
		c.changeRaftConfig(raftpb.ConfChangeAddLearnerNode, member.ID)
	}
}
