package protocol

// purgeTimeoutTicks is how long a purge keeps the log for a peer that lags. The peer then needs a snapshot.
const purgeTimeoutTicks = 10 * 60 * ticksPerSecond

// purgeState removes the bytes of deleted values from this node's files when the state machine asks for it: the log starts
// a new segment, is truncated up to that segment, and then the store is rewritten.
type purgeState struct {
	// The three indexes are values of Checkpoint.PurgeIndex. runningIndex is 0 between purges.
	requestedIndex, runningIndex, doneIndex uint64
	// logIndex is the end of the log when the new segment began, or 0 before that.
	logIndex, deadlineTick uint64
	isRewriting            bool
}

func (c *Core) tickPurge() {
	purge := &c.purge
	if purge.requestedIndex <= purge.doneIndex {
		return
	}
	switch firstIndex, _ := c.log.FirstIndex(); {
	case purge.runningIndex == 0:
		purge.runningIndex, purge.deadlineTick = purge.requestedIndex, c.tick+purgeTimeoutTicks
		c.getNextAppend().task.ShouldStartPurge = true
	case purge.logIndex == 0 || purge.isRewriting || c.applies.isInstalling:
	case firstIndex > purge.logIndex:
		purge.isRewriting, c.effects.PurgeIndex = true, purge.runningIndex
	case c.flushes.flushedIndex < purge.logIndex:
		c.startFlush()
	case c.findNeededIndex(firstIndex) >= purge.logIndex || c.tick > purge.deadlineTick:
		c.getNextAppend().task.TruncateIndex = purge.logIndex
	}
}

// HandlePurged reports that the purge of Effects.PurgeIndex has finished.
func (c *Core) HandlePurged() {
	c.config.Logger.Info("removed deleted values from the data directory", "index", c.purge.runningIndex)
	c.purge = purgeState{requestedIndex: c.purge.requestedIndex, doneIndex: c.purge.runningIndex}
}
