package protocol

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A node cannot tell a restart from the return of an old disk, so it assumes that it has forgotten votes and
// acknowledgements. journal/node-recovery.md has the argument for the rules in this file.

const (
	queryTicks = 5
	// fenceDelayTicks is how long a node waits for all reports before it settles for fewer, which costs an election.
	fenceDelayTicks = ticksPerSecond
	// waitingLogTicks is the period of the log line that names the missing peers.
	waitingLogTicks = 5 * ticksPerSecond
)

type recoveryPhase int

const (
	// phaseCollecting ignores all Raft messages until enough peers have reported.
	phaseCollecting recoveryPhase = iota
	// phaseCatchingUp takes part in Raft, votes only above the floor, and serves no client.
	phaseCatchingUp
	// phaseRecovered begins when the node, as a voter, has applied an entry that it proposed in this run.
	phaseRecovered
)

type recoveryState struct {
	phase recoveryPhase
	// reports holds each peer's latest report to this incarnation.
	reports map[string]RecoveryReport
	// fenceTerm, if nonzero, is above every term in which a silent peer can count an acknowledgement of an earlier run.
	fenceTerm uint64
	// floorTerm is at least every term in which an earlier run voted.
	floorTerm uint64
	// floor is at least as current as every committed entry that an earlier run acknowledged.
	floor Position
}

func (c *Core) startRecovery() {
	if c.identity.ID == c.incarnation {
		// This run created the ID, so there is nothing that it could have forgotten.
		c.recovery.phase = phaseCatchingUp
		return
	}
	c.sendRecoveryQueries()
	c.evaluateRecoveryReports()
}

// isVerified reports that this node's log is known to lack no committed entry that it ever acknowledged.
func (c *Core) isVerified() bool {
	return c.recovery.phase != phaseCollecting && !c.last.IsBefore(c.recovery.floor)
}

func (c *Core) isAllowedByRecovery(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidateLast := Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		if message.GetTerm() <= c.recovery.floorTerm && message.GetType() == raftpb.MsgVote || candidateLast.IsBefore(c.recovery.floor) {
			return false
		}
	case raftpb.MsgTimeoutNow:
		return c.isVerified()
	}
	return c.recovery.phase != phaseCollecting
}

func (c *Core) tickRecovery() {
	if c.isVerified() {
		return
	}
	if c.tick%queryTicks == 0 {
		c.sendRecoveryQueries()
	}
	c.evaluateRecoveryReports()
	switch {
	case c.tick%waitingLogTicks != 0:
	case c.leaderID != raft.None:
		c.config.Logger.Info("catching up", "leader", c.getLeaderName(), "last_index", c.last.Index, "required_index", c.recovery.floor.Index)
	default:
		c.config.Logger.Warn("recovery is waiting for peers; start them and check that this node is still a member, or if they are "+
			"lost for good and this disk was not restored from a copy, restart this node with --skip-recovery-quorum", "waiting_for", c.listAwaitedPeers())
	}
}

func (c *Core) sendRecoveryQueries() {
	for _, peer := range c.ListPeers() {
		c.sendMessage(Message{To: peer.Name, Query: &RecoveryQuery{Incarnation: c.incarnation, FenceTerm: c.recovery.fenceTerm}})
	}
}

// hasCurrentMembership reports that every member change that this node knows to be committed is applied.
func (c *Core) hasCurrentMembership() bool {
	return c.applied.Index >= min(c.hardState.Commit, c.members.lastChangeIndex)
}

func (c *Core) handleRecoveryQuery(from string, query RecoveryQuery) {
	c.raiseTerm(query.FenceTerm)
	c.collectReady()
	if !c.hasCurrentMembership() || c.getAppendAgeTicks() > stallTicks {
		return
	}
	// The report describes memory, because a leader counts acknowledgements of entries that it is still writing.
	// It is sent once that is durable, because a floor that no disk reaches would block every election.
	c.sendWhenDurable(Message{To: from, Report: &RecoveryReport{
		Incarnation: query.Incarnation,
		ID:          c.identity.ID,
		Term:        c.hardState.Term,
		Last:        c.last,
		IsVerified:  c.isVerified(),
		Membership:  c.latestMembership,
	}})
}

func (c *Core) handleRecoveryReport(from string, report RecoveryReport) {
	if report.Incarnation == c.incarnation {
		c.learnMembership(report.Membership)
		c.recovery.reports[from] = report
		c.evaluateRecoveryReports()
	}
}

// reportSummary aggregates the reports of the other members.
type reportSummary struct {
	term uint64
	last Position
	// silent peers have not reported. unverified peers are silent or may have lost data themselves.
	silent, unverified []string
	// unfencedCount counts the verified peers that reported before they reached the fence term.
	unfencedCount int
	// toleratedCount is the number of unverified peers with which every majority still includes a verified one.
	toleratedCount int
}

func (c *Core) summarizeReports() reportSummary {
	var summary reportSummary
	voterCount := 1
	for _, member := range c.latestMembership.Members {
		if member.ID == 0 || member.ID == c.identity.ID {
			continue
		}
		if member.IsVoter {
			voterCount++
		}
		report, hasReported := c.recovery.reports[member.Name]
		if !hasReported {
			summary.silent = append(summary.silent, member.Name)
		}
		if report.ID != member.ID || !report.IsVerified {
			summary.unverified = append(summary.unverified, member.Name)
		} else if report.Term < c.recovery.fenceTerm {
			summary.unfencedCount++
		}
		summary.term = max(summary.term, report.Term)
		if report.ID == member.ID && summary.last.IsBefore(report.Last) {
			summary.last = report.Last
		}
	}
	summary.toleratedCount = (voterCount-1)/2 - 1
	return summary
}

func (c *Core) evaluateRecoveryReports() {
	if c.isVerified() || len(c.latestMembership.Members) == 0 || !c.hasCurrentMembership() {
		return
	}
	recovery, summary := &c.recovery, c.summarizeReports()
	switch {
	case recovery.phase == phaseCatchingUp:
		// The log that set the floor may since have been overwritten or wiped. Any complete set of reports is a valid floor.
		if len(summary.silent) == 0 && summary.last.IsBefore(recovery.floor) {
			recovery.floor = summary.last
		}
	case len(summary.silent) == 0:
		c.finishCollecting(summary)
	case c.tick < fenceDelayTicks:
	case recovery.fenceTerm != 0 && len(summary.unverified)+summary.unfencedCount <= summary.toleratedCount:
		c.finishCollecting(summary)
	case recovery.fenceTerm == 0 && len(summary.unverified) <= summary.toleratedCount:
		recovery.fenceTerm = max(summary.term, c.hardState.Term) + 1
		c.sendRecoveryQueries()
	case c.config.SkipRecoveryQuorum && c.tick >= 2*fenceDelayTicks:
		c.config.Logger.Warn("--skip-recovery-quorum is set; trusting this disk without all reports", "silent", summary.silent)
		c.finishCollecting(summary)
	}
}

func (c *Core) finishCollecting(summary reportSummary) {
	c.recovery.phase, c.recovery.floorTerm, c.recovery.floor = phaseCatchingUp, summary.term, summary.last
	c.raiseTerm(summary.term)
	c.scheduleCampaign(0, raft.None)
	c.effects.IsStatusChanged = true
}

func (c *Core) finishRecovery() {
	c.recovery.phase, c.recovery.floor = phaseRecovered, Position{}
	c.effects.IsStatusChanged = true
	c.config.Logger.Info("caught up and serving", "applied_index", c.applied.Index)
	c.sendPings()
}

// listAwaitedPeers names the peers on which the progress of recovery depends.
func (c *Core) listAwaitedPeers() []string {
	var names []string
	for _, peer := range c.ListPeers() {
		report, hasReported := c.recovery.reports[peer.Name]
		member, isMember := c.latestMembership.FindByName(peer.Name)
		switch {
		case isMember && member.ID == 0:
		case c.recovery.phase == phaseCollecting && !hasReported,
			c.recovery.phase == phaseCatchingUp && !c.isVerified() && !report.Last.IsBefore(c.recovery.floor):
			names = append(names, peer.Name)
		}
	}
	return names
}

// limitHeartbeatCommit protects a rolled-back log. A heartbeat's commit index relies on acknowledgements that may
// come from an earlier run, so it is trusted only as far as this log is known to match the leader's.
func (c *Core) limitHeartbeatCommit(message *raftpb.Message) {
	matchingIndex := uint64(0)
	if c.last.Term == message.GetTerm() {
		matchingIndex = c.last.Index
	}
	message.Commit = new(min(message.GetCommit(), matchingIndex))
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
