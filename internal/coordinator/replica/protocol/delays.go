package protocol

import "slices"

const (
	// probeTicks is the period of the probes on each connection.
	probeTicks = heartbeatTicks
	// smoothingTicks is the time constant of a connection's mean delay.
	smoothingTicks = float64(ticksPerSecond)
	// decayDivisor slows the fall of that mean, because the connections of a lossy node stall at different times.
	decayDivisor = 2
	// maxDelayTicks caps a sample, so that the mean forgets a long outage within seconds.
	maxDelayTicks = ticksPerSecond / 2
	// maxBaselineTicks is the longest round trip that is attributed to distance.
	maxBaselineTicks = 15
	// baselineDriftTicks is the period at which the baseline rises by one tick, so that it follows a change of route.
	baselineDriftTicks = 10 * ticksPerSecond
	// priorSegmentCount is added to the sent segments, so that two retransmissions on an idle connection are no evidence.
	priorSegmentCount = 20
	// writeSampleCount is the number of log writes whose median is the disk's delay. Two outliers do not move it.
	writeSampleCount = 5
	// stalledWriteTicks (0.4 s) is the duration from which the latest write is the delay. A median of those would take seconds.
	stalledWriteTicks = 20
	// singleWriteTicks (1.6 s) is the duration from which a write degrades its node without a second slow one.
	singleWriteTicks = 80
	// stallMemoryTicks is how long after a stalled write a further slow one is no single stall.
	stallMemoryTicks = 30 * ticksPerSecond
	// writeSampleTicks is how long those samples describe an idle disk.
	writeSampleTicks = 2 * ticksPerSecond
)

// Delays measures what a node adds to the latency of a commit, in ticks.
type Delays struct {
	// Disk is the median duration of its recent log writes.
	Disk float64
	// Control and Bulk are the mean delays beyond the usual round trip with which it reaches a majority, on the control
	// connections and on both kinds. One bad peer raises only Bulk, and only while entries wait for its shared proposals.
	Control, Bulk float64
	// Loss is, likewise, the share of TCP segments that it retransmits.
	Loss float64
}

// delayEstimator measures one connection by the age of its oldest unanswered probe.
type delayEstimator struct {
	// answeredTick is when the newest answered probe was sent. It is 0 before the first answer.
	answeredTick uint64
	// baselineTicks is the shortest recent round trip.
	baselineTicks uint64
	meanTicks     float64
}

func (e *delayEstimator) recordAnswer(sentTick, tick uint64) {
	if e.answeredTick == 0 {
		e.baselineTicks = maxBaselineTicks
	}
	e.answeredTick, e.baselineTicks = max(e.answeredTick, sentTick), min(e.baselineTicks, tick-sentTick)
}

// updateMean must be called once per tick.
func (e *delayEstimator) updateMean(tick uint64) float64 {
	if e.answeredTick == 0 {
		return 0
	}
	if tick%baselineDriftTicks == 0 {
		e.baselineTicks = min(e.baselineTicks+1, maxBaselineTicks)
	}
	// One tick of slack hides the quantization of the round trip.
	dueTick := min(e.answeredTick+probeTicks+e.baselineTicks+1, tick)
	step := (float64(min(tick-dueTick, maxDelayTicks)) - e.meanTicks) / smoothingTicks
	e.meanTicks += max(step, step/decayDivisor)
	return e.meanTicks
}

func (p *peerState) getDelayEstimator(isBulk bool) *delayEstimator {
	if isBulk {
		return &p.bulkDelay
	}
	return &p.controlDelay
}

func (c *Core) handleProbe(from string, probe Probe) {
	if !probe.IsAnswer {
		probe.IsAnswer = true
		c.sendMessage(Message{To: from, Probe: &probe})
	} else if probe.Incarnation == c.incarnation {
		c.getPeer(from).getDelayEstimator(probe.IsBulk).recordAnswer(probe.SentTick, c.tick)
	}
}

// AddSegmentCounts reports TCP segments that were sent to a peer, and those of them that were retransmissions.
func (c *Core) AddSegmentCounts(peerName string, sentCount, retransmittedCount uint32) {
	peer := c.getPeer(peerName)
	peer.sentSegments += float64(sentCount)
	peer.retransmittedSegments += float64(retransmittedCount)
}

// measureDelays probes the other voters. It must be called once per tick.
func (c *Core) measureDelays() Delays {
	var control, bulk, loss []float64
	for _, member := range c.membership.Members {
		if !member.IsVoter || member.ID == c.identity.ID {
			continue
		}
		if c.tick%probeTicks == 0 {
			for _, isBulk := range []bool{false, true} {
				c.sendMessage(Message{To: member.Name, Probe: &Probe{Incarnation: c.incarnation, SentTick: c.tick, IsBulk: isBulk}})
			}
		}
		peer := c.getPeer(member.Name)
		peer.sentSegments *= 1 - 1/smoothingTicks
		peer.retransmittedSegments *= 1 - 1/smoothingTicks
		loss = append(loss, peer.retransmittedSegments/(peer.sentSegments+priorSegmentCount))
		controlTicks := peer.controlDelay.updateMean(c.tick)
		control, bulk = append(control, controlTicks), append(bulk, max(controlTicks, peer.bulkDelay.updateMean(c.tick)))
	}
	return Delays{
		Disk: c.measureDiskDelay(), Control: selectMajorityValue(control), Bulk: selectMajorityValue(bulk),
		Loss: selectMajorityValue(loss),
	}
}

// selectMajorityValue returns the highest value among the best peers that form a majority with this node.
func selectMajorityValue(peerValues []float64) float64 {
	if slices.Sort(peerValues); len(peerValues) == 0 {
		return 0
	}
	return peerValues[(len(peerValues)-1)/2]
}

func (c *Core) recordWriteDuration() {
	samples := &c.health.writeTicks
	copy(samples[:], samples[1:])
	samples[len(samples)-1], c.health.lastWriteTick = c.tick-c.appends.running.startedTick, c.tick
	if samples[len(samples)-1] >= stalledWriteTicks {
		c.health.stallEndTicks = [2]uint64{c.health.stallEndTicks[1], c.tick}
	}
}

// isSingleDiskStall reports that the disk's delay comes from one write, which costs the clients less than a move would.
func (c *Core) isSingleDiskStall() bool {
	slowCount := 0
	for _, durationTicks := range c.health.writeTicks {
		if durationTicks >= slowDiskTicks && durationTicks < stalledWriteTicks {
			slowCount++
		}
	}
	for _, endTick := range c.health.stallEndTicks { // The samples cover only milliseconds of a busy disk.
		if endTick != 0 && c.tick-endTick < stallMemoryTicks {
			slowCount++
		}
	}
	if c.appends.running != nil && c.tick-c.appends.running.startedTick >= slowDiskTicks {
		slowCount++
	}
	return slowCount < 2 && c.health.delays.Disk < singleWriteTicks
}

func (c *Core) measureDiskDelay() float64 {
	if c.appends.running == nil && c.tick-c.health.lastWriteTick > writeSampleTicks {
		clear(c.health.writeTicks[:])
	}
	samples := c.health.writeTicks
	if c.appends.running != nil {
		ageTicks := c.tick - c.appends.running.startedTick
		if latestTicks := max(ageTicks, samples[len(samples)-1]); latestTicks >= stalledWriteTicks {
			return float64(latestTicks)
		}
		samples[0] = max(samples[0], ageTicks)
	}
	slices.Sort(samples[:])
	return float64(samples[len(samples)/2])
}
