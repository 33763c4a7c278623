# A recovery just after a restart warned of a loss, and failed the unfinished mixes

Found by a developer (a model), in a repetition of [the last promise check](../promise-check-round-end.md) on an overloaded machine.

- **How it showed.** `cluster recover --yes` ran 0.3 s after two of three nodes at feature level 5 had started. It warned that they were below level 3, and failed 7 unfinished mixes, although nothing was lost.
- **Cause.** A node reports the level of its state machine. That of a young cluster has no checkpoint, so it is 0 until the log is replayed. This was inferred from the nodes' logs.
- **Fix.** The command waits up to 30 s while a survivor is below level 3 and has committed entries to apply.
- **Test.** `TestRecoveryPlanWaitsForTheReplayOfTheLog`, which rewrites the nodes' statuses.
- **Cost.** None beyond that wait.
