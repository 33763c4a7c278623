# An older backup made an intact generator unusable

operator4/10, found by an independent tester (a model).

- **Symptom.** After a cluster restore and the loss of `state/store`, a studio backup from while the mix ran was restored. `draw` then found no
  generator, although its file was intact and drew without the restore.
- **Cause.** The agent takes the record in a generator's file only for a mix without a record, and the backup had an earlier one.
- **Fix.** The last step of a restore merges the record of each generator file that is later than the store's.
- **Cost.** The restore reads every generator once more. The file's record predates the completion, so such a mix draws but is listed as failed.
- **Test.** `TestRestoreKeepsAGeneratorThatIsLaterThanTheBackup`.
