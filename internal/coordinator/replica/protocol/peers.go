package protocol

import "slices"

// healthTicks is how long a ping is evidence of its sender's state. It covers seven pings.
const healthTicks = 3 * ticksPerSecond / 2

// peerState is what this run knows about another node.
type peerState struct {
	// ping is the latest one, or nil. It is current before pingExpiryTick.
	ping           *Ping
	pingExpiryTick uint64
	// isDown reports that the peer's port has refused a connection since that ping.
	isDown bool
	// responseTick is, on a leader, the time of the peer's last Raft response or else of the election.
	responseTick uint64
	// lastAppend is the term of the last append to the peer, and the index that its entries follow.
	lastAppend Position
	// controlDelay and bulkDelay measure the two connections to the peer.
	controlDelay, bulkDelay delayEstimator
	// sentSegments and retransmittedSegments decay over smoothingTicks.
	sentSegments, retransmittedSegments float64
}

func (c *Core) getPeer(name string) *peerState {
	if c.peers[name] == nil {
		c.peers[name] = &peerState{responseTick: c.tick}
	}
	return c.peers[name]
}

// getLastPing returns the latest ping of the named node however old it is, or the zero Ping.
func (c *Core) getLastPing(name string) Ping {
	if name == c.config.Name {
		return c.buildPing()
	}
	if ping := c.getPeer(name).ping; ping != nil {
		return *ping
	}
	return Ping{}
}

// isRunning reports that the named node has sent a ping recently.
func (c *Core) isRunning(name string) bool {
	if name == c.config.Name {
		return true
	}
	peer := c.getPeer(name)
	return c.tick < peer.pingExpiryTick && !peer.isDown
}

func (c *Core) isHealthy(name string) bool { return c.isRunning(name) && c.getLastPing(name).CanServe }

// ListPeers returns the other nodes with which this node communicates.
func (c *Core) ListPeers() []Peer {
	var peers []Peer
	for _, member := range c.latestMembership.Members {
		peers = append(peers, member.Peer)
	}
	if c.raft == nil || len(peers) == 0 {
		for _, seed := range c.config.Seeds {
			if _, isMember := c.latestMembership.FindByName(seed.Name); !isMember {
				peers = append(peers, seed)
			}
		}
	}
	return slices.DeleteFunc(peers, func(peer Peer) bool { return peer.Name == c.config.Name })
}

// SetMetadata sets the opaque bytes that this node's pings carry.
func (c *Core) SetMetadata(metadata []byte) { c.metadata = metadata }

// forgetReplacedMetadata drops what each member announced under a Raft ID that it does not have in next.
func (c *Core) forgetReplacedMetadata(next Membership) {
	for _, member := range c.latestMembership.Members {
		current, _ := next.FindByName(member.Name)
		if peer := c.peers[member.Name]; peer != nil && peer.ping != nil && current.ID != member.ID {
			peer.ping = new(*peer.ping)
			peer.ping.Metadata = nil
		}
	}
}

func (c *Core) buildPing() Ping {
	ping := Ping{
		Version: Version, CanServe: c.canServe(), IsLeader: c.isLeader(), HasNoData: c.raft == nil,
		CommitIndex: c.hardState.Commit, Delays: c.health.delays, Degradation: c.health.degradation, Metadata: c.metadata,
		IsStalled: c.isStalled(),
	}
	if len(c.proposals.sent) > 0 {
		ping.ProposalAgeTicks = c.tick - c.proposals.sent[0].sentTick
	}
	if c.raft != nil {
		ping.MembershipTerm, ping.MembershipIndex = c.latestMembership.Position.Term, c.latestMembership.Position.Index
	}
	return ping
}

func (c *Core) sendPings() {
	ping := c.buildPing()
	for _, peer := range c.ListPeers() {
		c.sendMessage(Message{To: peer.Name, Ping: &ping})
		// A peer with an old membership may know none of the nodes that could answer its pings.
		isPingOverdue := c.tick+healthTicks > c.getPeer(peer.Name).pingExpiryTick+retryTicks+heartbeatTicks
		if ping.MembershipIndex > 0 && (isPingOverdue || !c.isHealthy(peer.Name)) {
			c.announceMembership(peer.Name, c.latestMembership)
		}
	}
}

func (c *Core) announceMembership(to string, membership Membership) {
	c.sendMessage(Message{To: to, Membership: &Announcement{
		Membership: membership, Last: c.last, HasLeader: c.leaderID != 0,
		NeedsEveryVoter: c.hasUncountedVoter() || c.membership.countVoters() == 2,
	}})
}

func (c *Core) handlePing(from string, ping *Ping) {
	peer := c.getPeer(from)
	peer.ping, peer.pingExpiryTick, peer.isDown = ping, c.tick+healthTicks, false
	own := c.latestMembership.Position
	if ping.MembershipIndex != own.Index || ping.MembershipTerm != own.Term {
		c.announceMembership(from, c.latestMembership)
	}
	if ping.Degradation != "" && !ping.IsLeader && from == c.getLeaderName() {
		c.replaceLeader()
	}
}

// HandleAppendsLost reports that appends to a peer may have been dropped. A leader then sends them again at once.
func (c *Core) HandleAppendsLost(name string) {
	if member, _ := c.membership.FindByName(name); member.ID != 0 {
		c.raft.ReportUnreachable(member.ID)
	}
}

// findNeededIndex returns the index after which some peer may need this node's log. Followers keep that part too, so
// that a change of leader does not turn a short lag into a snapshot.
func (c *Core) findNeededIndex(firstIndex uint64) uint64 {
	limit := c.config.Retention.Maximum
	inactiveFloor := c.log.FindTruncationIndex(limit)
	// A peer can catch up only if it receives faster than the log grows. The log then grows by less than a snapshot
	// during one.
	limit.Bytes = max(limit.Bytes, c.flushes.storeBytes)
	neededIndex, activeFloor := c.applied.Index, c.log.FindTruncationIndex(limit)
	for _, address := range c.ListPeers() {
		peer, commitIndex := c.getPeer(address.Name), firstIndex-1
		if peer.ping != nil {
			commitIndex = peer.ping.CommitIndex
		}
		// An active peer that is behind the log is receiving a snapshot, and then needs the entries that follow it.
		if c.tick < peer.pingExpiryTick {
			neededIndex = min(neededIndex, max(commitIndex, activeFloor))
		} else if commitIndex+1 >= firstIndex {
			neededIndex = min(neededIndex, max(commitIndex, inactiveFloor))
		}
	}
	return neededIndex
}

func (c *Core) logThrottledWarning(text string, attributes ...any) {
	if c.tick >= c.warningTick {
		c.warningTick = c.tick + waitingLogTicks
		c.config.Logger.Warn(text, attributes...)
	}
}
