# A restart forked the state while a round had recalled a late member

rounds/02. Found by an independent tester (a model).

**How it showed.** A node that restarted during such a round had another state than its peers. After a second restart, all three
differed and none served.

**Cause.** `revokeSkips` counted a recalled member that was late, but its next call did not, and recalled another. A running node
makes that call when the timer of the mix expires. The timer is not stored, so a loaded node made it on its first tick.

**Fix.** From feature level 3, a late member is not counted, and the transition reaches a fixed point.

The upgrade itself restarts every node at level 2, where the running nodes of 178d49d define the result. There, `restoreTimers`
recomputes the timer of such a mix at the load. Once the node has caught up, it proposes an empty change of the settings, which
resets the timers in both releases. Of 1,000 random workloads at level 2 with a reload before every command, 117 forked before
this change and none after it.

No exact fix exists at level 2, because two histories with equal records can have different timers. Progress on another mix
postpones a deadline but not the timer, and a change of the settings or two changes of presence reset the timer without a trace. A
node can therefore still fork if such a timer expires between its last stored entry and its proposal. Only a running mix can be in
this state, so the documented upgrade begins while none runs.

**Alternatives.** Applying the new rule at level 2, or advancing every mix on each tick, would differ from the running nodes in
every such round.

**Test.** `TestRoundDoesNotCountOnARecalledLateMember`, `TestReloadAtLevel2KeepsTheRolesOfARunningNode`, and
`TestSkippingIdleMixesChangesNothing` with the new `runLateWorkload`, which fails on 178d49d. `TestLevel2LogsReplayBitForBit`
replays 104 logs to the stores that 178d49d computed. `TestRestartAfterATimerResetKeepsTheState` passes at level 3, and is the
expected failure at level 2.

**Cost.** An upgrade step. Nodes that 178d49d has already forked stay different, and must be replaced from one of them.
