# An interruption discarded an external trainer's per-member rounds

clients/02, found by an independent tester (a model).

- **How it showed.** After four of six rounds and a restart of the trainer or the agent, the phase began again with the earlier `local_state`.
- **Cause.** The row and the state were local variables until the last round.
- **Fix.** The mix's training state has the row and the number of rounds, with the revisions that shaped them. An earlier release ignores these fields
  and begins the phase again.
- **Cost.** One synced write of `local_state` per round, as in averaged rounds.
- **Tests.** `TestExternalHeadContinuesAfterAnErrorAndARestart`.
- **A fault of the first fix.** It continued only at the same version, which another member's head raises, so the test above failed in about 1 of 60 runs.
  `TestHeadContinuesAfterAnotherMembersHeadHasRaisedTheVersion` covers that.
