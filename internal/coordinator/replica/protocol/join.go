package protocol

// readmissionTimeoutTicks is how long an empty node waits for a leader before it recovers under its old Raft ID. It
// exceeds the time of an election.
const readmissionTimeoutTicks = 3 * ticksPerSecond

// handleMessageWithoutData runs a node that has no data directory. It asks to replace the member of its name by a
// learner whose ID is this incarnation. An ID is thus created at most once, and the machine that this one replaces can
// never vote again.
func (c *Core) handleMessageWithoutData(message Message) {
	if query := message.Query; query != nil {
		c.sendMessage(Message{To: message.From, Report: &RecoveryReport{
			Nonce: query.Nonce, Incarnation: c.incarnation, FormerNames: c.listFormerNames(),
		}})
	}
	announcement := message.Membership
	if announcement == nil || c.effects.Admission != nil {
		return
	}
	membership := announcement.Membership
	self, isMember := membership.FindByName(c.config.Name)
	if self.ID == c.incarnation || c.latestMembership.Position.IsBefore(membership.Position) {
		c.latestMembership, c.election.leaderContactTick = membership, c.tick
		c.effects.IsStatusChanged = true
	}
	if announcement.HasLeader {
		c.election.leaderContactTick = c.tick
	}
	identity := &Identity{
		ClusterID: message.ClusterID, Name: c.config.Name, ID: self.ID,
		JoinTerm: membership.Position.Term, JoinIndex: membership.Position.Index,
	}
	_, isCurrentID := c.latestMembership.FindByID(self.ID)
	isLeaderless := c.tick-c.election.leaderContactTick > readmissionTimeoutTicks
	switch {
	case !isMember || self.IsLeaving:
		c.logThrottledWarning("this node is not a member of the cluster; add it", "cluster_id", message.ClusterID)
	case self.ID == c.incarnation:
		c.config.Logger.Info("joined the cluster as a learner", "cluster_id", message.ClusterID)
		c.effects.Admission = identity
	case isLeaderless && announcement.NeedsEveryVoter && self.IsVoter && isCurrentID:
		// Readmission needs a commit, and the commit may need this node. An empty log is the oldest
		// possible disk, so the rules of recovery cover it.
		c.config.Logger.Warn("no leader can readmit this node without its vote; recovering under its old Raft ID")
		c.effects.Admission = identity
	default:
		c.logThrottledWarning("the data directory is empty; asking the leader to readmit this node")
		c.sendMessage(Message{To: message.From, ClusterID: message.ClusterID, Change: &MemberChange{
			BaseIndex: membership.Position.Index, RequestedAfter: announcement.Last,
			Member: Member{Peer: self.Peer, ID: c.incarnation},
		}})
	}
}

// isRefusedJoin reports a request to join that the leader must not propose.
func (c *Core) isRefusedJoin(change MemberChange) bool {
	current, _ := c.membership.FindByName(change.Member.Name)
	if change.Member.ID == 0 || change.Member.ID == current.ID {
		return false
	}
	metadata := c.getLastPing(current.Name).Metadata
	isOlder := c.getLastPing(current.Name).Version < c.membership.Version
	if isOlder || c.config.CanLoadState != nil && !c.config.CanLoadState(metadata) {
		if c.isRunning(current.Name) && (isOlder || len(metadata) > 0) { // The first pings of a run have no metadata.
			c.logThrottledWarning("refused to admit a node of an older release; upgrade it", "name", current.Name)
		}
		return true
	}
	// The request may predate a proposal under the member's current ID. The node may then have recovered under that ID
	// from a copy of its disk, and replacing it would discard a healthy voter.
	requestedAfter := change.RequestedAfter
	return requestedAfter.Term != c.hardState.Term || !c.proposals.proposedAfter[current.Name].IsBefore(requestedAfter)
}
