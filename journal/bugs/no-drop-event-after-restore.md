# A restored studio had no event for a mix that ended before its first connection

load4/02, found by an independent tester (a model).

**Symptom.** After `studio restore` and before the agent's start, another studio requested a mix and finished without this one. No `studio_dropped` followed.

**Cause.** Until the first copy of the coordinator's list, every new final record counted as history, whose events the lost store had emitted.

**First fix (13b8791).** A store recorded when it replaced another, and a mix that ended later was no history. That compared two clocks, and missed
the mixes that ended between the loss and the replacement, and between a join and the first connection. On the real programs, none of four drops
had an event, after two losses of `state/`, a restore and a join.

**Fix.** An end is history only with evidence that an earlier store has recorded it (`mixes/ended_mixes.go`):

- It is in the home's log `ended-mixes-1`, which is outside `state/`.
- It is a success of the studio's own mix, or the end of a local one. Only the agent causes those.
- It precedes the studio's latest work in the coordinator's list. The agent was connected then, and copies the list at each connection.

All four drops then had their event. The stored time of 13b8791, which no release has written, is gone.

**The same kind (load5/07, found by another independent tester, a model).** A studio that was removed after it had sent its head claims no drop, because the mix may have completed with it. When it had joined
again and learned that it was dropped, its record was already final, so no event followed. It does now, when the mix has ended.
That tester's case, with the agent stopped for the join, fails on 9419890 and passes on 88001e3, which includes this fix (6e5d76e).

**Rejected.** Emitting every event again in a new home: a hook would receive two years of failures. The certificate's time as that of the join: it misses
the mixes that ended while the studio had no machine.

**Cost.** A new file with 24 bytes per ended mix. A new store reads the coordinator's list twice. A new home repeats the events of the mixes that ended after the
studio's latest work, because nothing records whether the lost home emitted them.

**Test.** `ended_mixes_test.go` in `internal/studio`. `TestMixThatEndedAfterARestoreIsAnEventButAnEarlierOneIsNot` required that a mix which ended while no agent
ran has no event, which is this bug. `TestNewStoreHasEventsOnlyForMixesThatEndedSinceTheLoss` replaces it, and also requires that a reported one has none.
