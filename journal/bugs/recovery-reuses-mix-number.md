# A recovery with lost writes reused mix numbers (review-replica/03)

An independent tester (a model) found it. 178d49d has it too.

- **Symptom.** The next mix got the number of a lost one, and failed.
- **Cause.** Only a restore advanced the numbers.
- **Fix.** `handleRollback` continues in the cluster's next range, with the margin of a restore. The adjacent range belongs to the next restore.
- **Test.** `TestOnlyARecoveryThatMayHaveLostWritesEndsTheHistory`.
- **Cost.** Mix numbers have 7 digits afterwards.

## Again with deposits

A recovery forgets a mix beyond the survivor's commit index, unless a delta proves its number. It took a version for such a proof, but a mix of
deposits has one from its creation. For those, only a delivery counts now. Test: `TestRecoveryForgetsAnUncertainMixOfDepositsDespiteItsVersion`.
