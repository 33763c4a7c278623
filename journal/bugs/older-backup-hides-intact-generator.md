# An older backup made an intact generator unusable

operator4/10, found by an independent tester (a model).

- **Symptom.** After a cluster restore and the loss of `state/store`, a studio backup from while the mix ran was restored. `draw` then found no
  generator, although its file was intact and drew without the restore.
- **Cause.** The agent takes the record in a generator's file only for a mix without a record, and the backup had an earlier one.
- **Fix.** The last step of a restore merges the record of each generator file that is later than the store's.
- **Second fix.** The file's record predates the completion, so the mix drew but took the restored coordinator's `failed`, also without a backup.
  The home's log `ended-mixes-1` has each final state. A live record with its final generator now keeps a logged success.
- **Rejected.** Writing the generator's file again after the completion: it doubles those writes, and races with a deletion.
- **Cost.** The restore reads every generator once more. Such a mix has the time of the coordinator's failure as its end, and a second `mix_complete`.
- **Test.** `TestRestoreKeepsAGeneratorThatIsLaterThanTheBackup`, `TestSuccessOutlivesTheStoreAndARestoreOfTheCluster`.
