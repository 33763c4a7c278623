# A lossy recovery below feature level 3 skipped its rollback

load3/02, found by an independent tester (a model). 178d49d has it too.

**Symptom.** A cluster of 178d49d lost its majority before its last node was upgraded. `cluster recover` printed that unfinished mixes fail
and that numbers continue in a new range. The next mix got a complete mix's number, the rolled-back mix stayed `waiting`, and lost
revocations and removals were not repeated.

**Causes and fixes.**

- The state machine ignored the recovery's tick below level 3. The tick now takes all steps to level 3 and then rolls back. Only this
  release applies that entry: the command refuses a survivor of an earlier one, and every other node starts from a later snapshot.
- A roster from a node of 178d49d has no histories, and one that its command stored names no authority, so the recovery read no revocation
  from it. If it is newer than the survivor's committed state, every key that it does not show is now revoked, and its removals are repeated.
- A survivor that had never applied a tick skipped the rollback at any level.

**A regression on the way.** With the raise alone, a returning node of 178d49d acknowledged the snapshot, was promoted, and then exited at
its format version. The sole voter lost its quorum in 2 of 2 runs. The leader now admits only a node that announces the state's level
(`CanLoadState`). Promoting only a learner that can serve was no option, because a learner never reports that.

**Cost.** After such a recovery, a node must be upgraded before it can join. From level 1, one entry indexes all stored mixes. A studio that
joined after a version 1 roster, in the survivor's uncommitted entries, may be revoked needlessly.

**Limit.** Nodes of 1dd2685 produce no roster, so the home cannot repeat a revocation that only they have stored. This is the known issue release-recovery,
with the expected failure `verifyKnownBugRecoveryLosesALevel1Revocation`.

**Tests.** `TestTickOfARecoveryRaisesTheLevelAndRollsBack` replaces `TestTickOfARecoveryIsIgnoredBelowLevel3`, which asserted the bug.
`TestRecoveryFromAStateWithoutATickRollsBack`, `TestRecoveryRepeatsTheRestrictionsOfANewerVersion1Roster`,
`TestRecoveryRepeatsTheRevocationOfAVersion1Roster`, and with the released binary `verifyRecoveryDuringUpgrade`.
