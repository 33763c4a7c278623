# A failed mix became partial after the loss of the store

review5-home/03, found by an independent tester (a model). The fix in 5e467fa was incomplete.

- **How it showed.** A studio was removed during another's mix, and showed it as `failed`, also after a new join. After it had lost `state/`, it
  showed `partial`. A test also showed `waiting`, if the mix was still live, and both after the restore of an older backup.
- **Cause.** Only the stored record knew of the failure. A new record took the coordinator's state.
- **Fix.** `ended-mixes-1` has two further values for such a failure: before the outcome is known, and after it. A new record, or a live one from
  a backup, becomes what the lost store would have. The first value does not count as a reported outcome, so a drop still has its event.
- **Rejected by reasoning.** Keeping every logged failure: one that a restore of the cluster has caused would get a wrong reason.
- **Cost.** 24 bytes more for each such mix.
- **Limit.** A new home without a backup from after the removal has no record of the failure, and shows the coordinator's state. This is the known issue
  failed-then-partial, with the expected failure `TestKnownBugNewHomeShowsAnotherFinalStateThanTheRemovedOne`.
- **Test.** `TestMixThatFailedAtARemovedStudioStaysFailedAfterTheLossOfItsStore`.
