# A cut-off agent showed its owner an older version than its successor had

**Found by** a tester (a model), once, in the [check of grants](../promise-check-grants.md). That record was lost, so this cause was found by reading. It gives the same symptom on real processes, and
the tester's load has its faults, but nothing proves that it was that case.

**How it showed.** The agent is paused, and its successor completes a mix and shows version 1. The first agent resumes while the coordinator and the successor are down. `studio mixes` there shows version 0.
In the other direction, a cut-off agent showed a version or an end that its standby lacked, and the successor showed the earlier state until it had connected.

**Cause.** For an owner on the agent's machine, `confirmRead` ignored a failed replication, so that she can draw while the agent is cut off.

**Fix.** `confirmAnswer` precedes every answer. While the standby can take over and the agent cannot confirm that it has not, the agent shows only the mixes whose end the standby has.
`mix list` and the page omit the others, and the command warns. `studio mixes`, `studio uses` and `mix status` fail if they would have one, because an incomplete audit would be a wrong answer.
An error such as "has already ended" now also follows the sync of that end.

| Option | Verdict |
|---|---|
| The successor shows nothing before its session | It covers only the second direction. |
| Refuse every view | A laptop without a network could not draw, because `draw` and the page read the mix first. |
| Hide the version | The API has no unknown version, and 0 is an older one. |

**Cost.** Those three commands fail on a cut-off agent with an unfinished mix, after the 45 s in which a command looks for a successor. Nothing changes while the standby is out of sync.

**Second fix (unreplicated-end).** An agent that restarted while it was cut off took every end in its store for replicated. On real processes, it showed a mix as failed that had ended after its standby was killed.
Taking none for replicated would keep a laptop that starts without a network from drawing. The store now gets a local key before each end, and the agent deletes it within a second of the next
replication, and at a handover. A stored time of the last replication was rejected by reasoning: it would be compared across restarts with a wall clock that can go back.

**Its cost.** With a standby, one more sync in each second in which a mix ends. An agent that crashes and restarts while it is cut off also hides the ends that were replicated in its last 2 s,
until it reaches the standby or the coordinator.

**Third fix.** A reviewer (a model) removed the store's manifest marker after SIGKILL. The rebuild dropped those keys, and the cut-off agent showed the end again. It now salvages them.
It sees no deletions, so each is preceded by the value 0. Otherwise it would revive the keys of replicated ends, and a laptop without a network could not draw.

**What remains.** If the whole store is deleted, the ends return from their summaries without those keys. Hiding them all would keep that laptop from drawing. A promotion can lose what was shown.
The members' roles, and the state in the answer to a change, come from the coordinator and are not stored. They include no version and no end.

**Tests.** `TestCutOffAgentShowsNoMixThatItsStandbyCouldContradict`, `TestRestartedCutOffAgentShowsOnlyTheEndsThatItsStandbyHas`, `TestRebuildKeepsExactlyTheUnreplicatedEnds`, `TestEndThatAnErrorReportsOutlastsAPowerLoss`. `TestCutOffAgentShowsLiveMixesWhileItsStandbyIsOutOfSync` bounds the cost.
