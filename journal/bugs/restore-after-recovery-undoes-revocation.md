# A restore after a recovery with lost writes undid later revocations (review-replica/01)

An independent tester (a model) found it. 178d49d has it too.

- **Symptom.** After `cluster recover` had lost some invitations, a studio was revoked and another withdrew its consent. Restoring a
  backup that held both changes undid both.
- **Cause.** The rosters of one cluster are ordered by counters, which the recovery rolled back. The lost history's roster outranked every newer one.
- **Fix.** A plan with risks begins its epoch at `rollbackTermOffset`. From feature level 3, the first tick of such an epoch
  (`handleRollback`) gives the roster a new cluster identity, which stands for the rosters up to the fork. A restore then applies the
  restrictions of both histories. A command from the administrator was rejected: it would be missing after an interrupted `cluster recover`.
- **Test.** `TestOnlyARecoveryThatMayHaveLostWritesEndsTheHistory`.
- **Cost.** If a roster of the lost history survives, the next restore can narrow a consent that was widened after the recovery. It names the studio.
