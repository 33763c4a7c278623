package protocol

import "time"

// A degraded node runs, but so slowly that it delays the cluster. It transfers leadership and sheds its clients,
// and keeps voting and storing entries. Every test is relative to the peers, so a cluster that is slow everywhere has no
// degraded node. journal/degraded-nodes.md has the measurements.

// The causes of degradation. Each completes a sentence whose subject is the node.
const (
	DegradedDisk    = "writes its log much more slowly than its peers"
	DegradedNetwork = "loses or delays packets to its peers"
	DegradedState   = "has a state that differs from that of its peers"
	DegradedApply   = "applies its proposals seconds later than its peers apply theirs"
)

const (
	// slowDiskTicks (100 ms) is ten times the sync of a rotating disk.
	slowDiskTicks = 5
	// slowNetworkTicks (60 ms) is reached by one stall of 0.3 s, or by repeated TCP retransmission timeouts of 0.2 s.
	slowNetworkTicks = 3
	// highLoss is far above what congestion control causes. From there, TCP often waits for retransmission timeouts.
	highLoss = 0.1
	// networkHysteresis divides the two limits for a degraded node. Without clients it sends far fewer packets.
	networkHysteresis = 6
	// delayRatio is the factor by which a node must be slower than its peers.
	delayRatio = 4
	// confirmationTicks lets two pings arrive, which reveal a slowdown that the peers share.
	confirmationTicks = 2 * retryTicks
	// A node stays degraded for minHoldTicks after the last evidence. Each relapse within maxHoldTicks doubles that time.
	minHoldTicks = 5 * ticksPerSecond
	maxHoldTicks = 160 * ticksPerSecond
	// substituteTicks is how long a degraded node refuses clients after a peer could last serve. It bridges an election.
	substituteTicks = 3 * ticksPerSecond
)

type healthState struct {
	delays        Delays
	writeTicks    [writeSampleCount]uint64
	lastWriteTick uint64
	// stallEndTicks holds when the last two writes of at least stalledWriteTicks ended, or 0.
	stallEndTicks [2]uint64
	lag           lagDetector
	isDiverged    bool
	// evidenceTicks is how long a delay has exceeded its limits without interruption.
	evidenceTicks uint64
	// degradation is one of the causes, or "". It ends at releaseTick, which is holdTicks after the last evidence.
	degradation            string
	releaseTick, holdTicks uint64
	// substituteTick is the last time at which a peer that is not degraded could serve.
	substituteTick uint64
}

// SetDiverged reports whether the state machine differs from the peers'. Such a node should not lead, because a leader's
// state spreads by snapshots.
func (c *Core) SetDiverged(isDiverged bool) { c.health.isDiverged = isDiverged }

func (c *Core) tickHealth() {
	health := &c.health
	health.delays = c.measureDelays()
	peerAges := make([]uint64, 0, maxMemberCount)
	for _, member := range c.latestMembership.Members {
		if member.Name != c.config.Name && c.isHealthy(member.Name) {
			ping := c.getLastPing(member.Name)
			if peerAges = append(peerAges, ping.ProposalAgeTicks); ping.Degradation == "" {
				health.substituteTick = c.tick
			}
		}
	}
	health.lag.updateState(c.applied.Index, c.buildPing().ProposalAgeTicks, peerAges)
	cause := c.findExcessiveDelay()
	if health.evidenceTicks++; cause == "" {
		health.evidenceTicks = 0
	}
	switch {
	case health.isDiverged:
		c.recordDegradation(DegradedState)
	case health.evidenceTicks > confirmationTicks || cause != "" && cause == health.degradation:
		c.recordDegradation(cause)
	case health.lag.isLagging():
		c.recordDegradation(DegradedApply)
	case health.degradation != "" && c.tick >= health.releaseTick:
		health.degradation, c.effects.IsStatusChanged = "", true
		c.config.Logger.Info("this node is no longer degraded")
	}
}

// findExcessiveDelay returns the cause for which a majority without this node would commit much sooner, or "".
func (c *Core) findExcessiveDelay() string {
	own, delayLimit, lossLimit := c.health.delays, float64(slowNetworkTicks), highLoss
	if c.health.degradation == DegradedNetwork {
		delayLimit, lossLimit = delayLimit/networkHysteresis, lossLimit/networkHysteresis
	}
	hasFasterMajority := func(isFaster func(Delays) bool) bool {
		return c.membership.hasMajority(func(member Member) bool {
			ping := c.getLastPing(member.Name)
			return member.ID != c.identity.ID && c.isCounted(member.ID) && c.isRunning(member.Name) &&
				ping.Version >= Version && !ping.HasNoData && ping.Degradation == "" && isFaster(ping.Delays)
		})
	}
	switch {
	case c.recovery.phase != phaseRecovered:
	// A write of 0 ticks took up to 1.
	case own.Disk >= slowDiskTicks && !c.isSingleDiskStall() &&
		hasFasterMajority(func(peer Delays) bool { return (peer.Disk+1)*delayRatio < own.Disk }):
		return DegradedDisk
	case own.Loss >= lossLimit && hasFasterMajority(func(peer Delays) bool { return peer.Loss*delayRatio < own.Loss }),
		own.Control >= delayLimit && hasFasterMajority(func(peer Delays) bool { return peer.Control*delayRatio < own.Control }),
		own.Bulk >= delayLimit && hasFasterMajority(func(peer Delays) bool { return peer.Bulk*delayRatio < own.Bulk }):
		return DegradedNetwork
	}
	return ""
}

func (c *Core) recordDegradation(cause string) {
	health := &c.health
	if health.degradation == "" {
		if c.tick > health.releaseTick+maxHoldTicks {
			health.holdTicks = 0
		}
		health.degradation, health.holdTicks = cause, min(max(2*health.holdTicks, minHoldTicks), maxHoldTicks)
		c.effects.IsStatusChanged = true
		c.config.Logger.Warn("this node is degraded: it "+cause, "log_write", time.Duration(health.delays.Disk)*TickInterval,
			"network_delay", time.Duration(max(health.delays.Control, health.delays.Bulk))*TickInterval,
			"loss_percent", int(100*health.delays.Loss))
		c.sendPings()
	}
	health.releaseTick = c.tick + health.holdTicks
}

// forgetLag discards a follower's evidence of lag when its leader goes, which may have been the cause.
func (c *Core) forgetLag() {
	if c.health.lag.slowTicks = 0; c.health.degradation == DegradedApply {
		c.health.releaseTick = c.tick
	}
}

func (c *Core) isDegraded() bool { return c.health.degradation != "" }

// isDraining reports that this node is degraded and that another can take its clients.
func (c *Core) isDraining() bool {
	return c.isDegraded() && c.tick-c.health.substituteTick < substituteTicks
}
