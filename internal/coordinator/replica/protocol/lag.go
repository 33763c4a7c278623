package protocol

const (
	// A node lags if its oldest proposal is older than lagTicks, and delayRatio times as old as those of at least half of
	// the healthy nodes. So at most half of them lag, and in an overloaded cluster, where all are slow, none does.
	lagTicks = 2 * ticksPerSecond
	// Beyond severeLagTicks, one faster peer suffices. The fastest node still never lags.
	severeLagTicks = 10 * ticksPerSecond
	// lagConfirmationTicks hides the different times at which the nodes resume after a common stall.
	lagConfirmationTicks = ticksPerSecond
	// lagHysteresis divides the three limits for a node that lags already.
	lagHysteresis = 2
	// idleTimeoutTicks is the time without an applied entry after which a node does not keep up. It exceeds an election.
	idleTimeoutTicks = 12 * ticksPerSecond / 5
)

// lagDetector compares the age of a node's oldest proposal with that of its peers, whatever the cause. See
// journal/connections.md.
type lagDetector struct {
	// slowTicks is how long the node has exceeded the limits without interruption.
	slowTicks uint64
	// idleTicks is how long appliedIndex has not changed.
	idleTicks, appliedIndex uint64
	hasFasterPeer           bool
}

// updateState must be called once per tick, with the proposal ages of this node and of its healthy peers.
func (d *lagDetector) updateState(appliedIndex, ownAgeTicks uint64, peerAgeTicks []uint64) {
	if d.idleTicks++; appliedIndex != d.appliedIndex {
		d.appliedIndex, d.idleTicks = appliedIndex, 0
	}
	divisor, fasterCount := uint64(1), 0
	if d.isLagging() {
		divisor = lagHysteresis
	}
	for _, ageTicks := range peerAgeTicks {
		if ageTicks*delayRatio/divisor < ownAgeTicks {
			fasterCount++
		}
	}
	d.hasFasterPeer, ownAgeTicks = fasterCount > 0, ownAgeTicks*divisor
	if ownAgeTicks > lagTicks && 2*fasterCount > len(peerAgeTicks) || ownAgeTicks > severeLagTicks && d.hasFasterPeer {
		d.slowTicks++
	} else {
		d.slowTicks = 0
	}
}

// isLagging reports that other nodes would serve this node's clients much sooner.
func (d *lagDetector) isLagging() bool { return d.slowTicks > lagConfirmationTicks }

// isKeepingUp reports that the node applies entries, and that no peer is much faster.
func (d *lagDetector) isKeepingUp() bool { return d.idleTicks < idleTimeoutTicks && !d.hasFasterPeer }
