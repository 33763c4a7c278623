# A restore or a lossy recovery undid a drop that the studio had shown

Found by the promise check of an independent tester (a model), in its load with a recovery that loses writes.

- **Symptom.** A running mix showed a dropped member. Once the recovery had failed the mix, that member was active again.
- **Cause.** The coordinator's final status replaced the members of a live mix. ace102c had fixed that only for a removed studio.
- **Fix.** Both cases use `mergeFinalStatus`, which keeps the drops unless the mix has succeeded.
- **Cost.** The agent shows a drop that the coordinator has lost.
- **Test.** `TestShownDropOutlivesARestoreOfTheCluster`, which fails without the fix.
