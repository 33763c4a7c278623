# A restore removed a studio that had been readmitted and then revoked

review2-last/01, found by an independent tester (a model).

**Symptom.** After a recovery that lost writes, a restore repeated an old removal and deleted the heads that the studio had sent
since its readmission.

**Cause.** The lost history's roster still showed the removal. A later join outranks it, but was looked up by the studio's key,
and a revoked studio has none.

**Fix.** For a studio without a key, the join time of the newest roster counts. The key stays revoked.

**Test.** `TestMergeDoesNotRemoveAStudioThatWasReadmittedAndThenRevoked`.
