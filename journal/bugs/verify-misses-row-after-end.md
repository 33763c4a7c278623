# `verify` missed a row that was lost after the end of its mix

A cost of the fix of cluster/06, noted by its author (a model).

- **Symptom.** A requester downloads an ended mix again, as after the loss of `state/`, and a member's head is absent. `verify` exited with 0
  even if nobody had left. With `--clock-tolerance`, that also covered downloads just before the end.
- **Cause.** A departure deletes a head without changing the status of an ended mix, so a history with a loss equalled one with a departure.
- **Fix.** From level 3, a studio's record holds the last mix that its removal has erased. A version or checkpoint names such members in
  `erased_members`, the history records that, and `verify` reports any other absent row. The list comes from the removal and not from the
  stored rows, so a lost row is not on it.
- **Rejected.** Taking a member's later requests as proof that it has not left: an idle member makes none, and an agent can leave and join
  again without a restart.
- **Test.** `TestRowThatIsAbsentAfterTheEndNeedsAReportedDeparture` and `TestDownloadNamesTheMembersWhoseRowsARemovalHasDeleted`.
- **Cost.** One field in the studio's record, and an optional one in two messages and in history format 3. Mixes below level 3 and
  histories of earlier releases hold no such evidence, so there a row may still be absent after the end.
