package protocol

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// The Core runs the election timers itself and ticks Raft only while it leads. Raft's own timer draws from a global
// random source and cannot be shortened when a leader is known to be dead.
const (
	// leaseTicks is the silence after which a follower grants pre-votes, and the period of the leader's quorum check.
	leaseTicks = ticksPerSecond
	// campaignTicks is the silence after which the first follower campaigns. The other leases have expired by then.
	campaignTicks = leaseTicks + 2*heartbeatTicks
	// staggerTicks separates the campaigns of the voters, to avoid a split vote.
	staggerTicks = 3
	// preVoteTicks and voteTicks are the shortest timeouts of the two phases of a campaign.
	preVoteTicks = 4
	voteTicks    = 12
)

type electionState struct {
	leaderContactTick uint64
	campaignTick      uint64
	// candidacyCount counts this node's candidacies since it last knew a leader.
	candidacyCount uint
}

func (c *Core) recordLeaderContact(message *raftpb.Message) {
	if message.GetTerm() >= c.hardState.Term {
		c.election = electionState{leaderContactTick: c.tick}
		c.scheduleCampaign(campaignTicks, message.GetFrom())
	}
}

// scheduleCampaign sets the campaign timer to delayTicks plus this node's rank among the voters other than absentID.
func (c *Core) scheduleCampaign(delayTicks, absentID uint64) {
	for _, member := range c.membership.Members {
		if member.ID == c.identity.ID {
			break
		}
		if member.IsVoter && member.ID != absentID {
			delayTicks += staggerTicks
		}
	}
	c.election.campaignTick = c.tick + delayTicks
}

// postponeCampaign gives a candidacy time to finish. The time doubles with each failed one, for slow disks and links.
func (c *Core) postponeCampaign() {
	delayTicks := uint64(voteTicks) << min(c.election.candidacyCount, 3)
	c.election.campaignTick = c.tick + delayTicks + c.config.Random.Uint64N(delayTicks)
}

func (c *Core) recordRole(state raft.SoftState) {
	previousLeaderID, wasLeader := c.leaderID, c.isLeader()
	c.leaderID, c.role = state.Lead, state.RaftState
	switch {
	case c.role == raft.StateCandidate:
		c.postponeCampaign()
		c.election.candidacyCount++
	case c.isLeader():
		c.election = electionState{}
	case wasLeader:
		c.members.learnerAppends = nil
		c.election.leaderContactTick = c.tick
		c.election.campaignTick = max(c.election.campaignTick, c.tick+voteTicks)
	}
	if c.leaderID != previousLeaderID {
		c.effects.IsStatusChanged = true
		c.reads.retryTick = 0
		c.proposals.probeTick = 0
		c.config.Logger.Info("the leader changed", "leader", c.getLeaderName(), "term", c.hardState.Term)
	}
}

func (c *Core) getLeaderName() string {
	leader, _ := c.latestMembership.FindByID(c.leaderID)
	return leader.Name
}

// HandlePeerDown reports evidence that a peer's process has ended: its port refuses connections. Wrong evidence is
// harmless, because a pre-vote fails while a majority follows the leader.
func (c *Core) HandlePeerDown(name string) {
	delete(c.members.healthyUntilTick, name)
	member, isMember := c.membership.FindByName(name)
	if c.raft == nil || !isMember || member.ID == 0 {
		return
	}
	c.collectReady()
	c.raft.ReportUnreachable(member.ID)
	if member.ID == c.leaderID && !c.isLeader() {
		_ = c.raft.ForgetLeader()
		// One tick lets the other followers notice too; they ignore a pre-vote until they do.
		c.scheduleCampaign(1, member.ID)
	}
}

func (c *Core) tickElection() {
	if c.isLeader() {
		c.raft.Tick()
		c.transferIfStalled()
		return
	}
	if c.leaderID != raft.None && c.tick-c.election.leaderContactTick > leaseTicks {
		_ = c.raft.ForgetLeader()
	}
	if c.role == raft.StateCandidate && c.appends.running != nil {
		// The vote requests are not sent until the write ends, so the timeout has not begun.
		c.election.campaignTick++
	}
	if c.tick < c.election.campaignTick || c.appends.running != nil || !c.isVerified() || c.isStalled() {
		return
	}
	c.commitLatestMembership()
	if self, _ := c.membership.FindByID(c.identity.ID); self.IsVoter {
		c.election.campaignTick = c.tick + preVoteTicks + c.config.Random.Uint64N(preVoteTicks)
		_ = c.raft.Campaign()
	}
}

// raiseTerm makes this node a follower in term, unless it has reached that term.
func (c *Core) raiseTerm(term uint64) {
	if term > c.getTerm() {
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
		c.scheduleCampaign(preVoteTicks, raft.None)
	}
}

// transferIfStalled gives up leadership when this node's storage is stuck. Slow writes count only if the followers
// have committed them already: when all disks are slow, an election would not help.
func (c *Core) transferIfStalled() {
	isTrailing := false
	if c.getAppendAgeTicks() > slowAppendTicks {
		durableIndex, _ := c.log.LastIndex()
		isTrailing = c.hardState.Commit > durableIndex
	}
	if (isTrailing || c.isStalled()) && c.raft.BasicStatus().LeadTransferee == raft.None {
		if successor := c.selectSuccessor(); successor != "" {
			c.config.Logger.Warn("storage is stalled; transferring leadership", "to", successor)
			c.transferLeadership(successor)
		}
	}
}

// selectSuccessor returns the healthy voter with the longest log, or "".
func (c *Core) selectSuccessor() string {
	name, matchIndex := "", uint64(0)
	c.visitFollowers(func(member Member, progress tracker.Progress) {
		if member.IsVoter && c.isHealthy(member.Name) && progress.Match > matchIndex {
			name, matchIndex = member.Name, progress.Match
		}
	})
	return name
}

func (c *Core) transferLeadership(name string) {
	if member, _ := c.membership.FindByName(name); member.IsVoter && c.isLeader() {
		c.raft.TransferLeader(member.ID)
	}
}
