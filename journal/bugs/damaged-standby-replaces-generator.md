# A flipped bit in the standby cost the agent's intact generator

- **Found by** an independent tester (a model).
- **Symptom.** The successor trained the generator again and overwrote the original, and refused a photo beside its intact copy.
- **Cause.** A file's version covered its size and last 4 KB. Nothing verified a follower's file, or asked it for a lost one.
- **Fix.** A file counts only if all of its content matches its checksum. The homes compare every minute, and an agent asks its standby before it refuses a
  photo or trains again. See [merging two homes](../merging-homes.md).
- **Cost.** With a standby, each change of role and each day read all replicated files once. A comparison sends 32 KB.
- **Tests.** `TestIntactCopyRepairsEitherHome`, `TestConnectedHomesRepairEachOther`, `TestStandbyRepairsAGeneratorBeforeItIsTrainedAgain`.
