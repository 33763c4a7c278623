# A second restore of one backup reverted the styles of a home that had joined first

operator4/06, found by an independent tester (a model).

- **Symptom.** After a join, a restore and changes of the styles, a repair from the same backup returned a removed style and emptied a new one.
- **Cause.** The merged membership had its own record ID, so it never counted as a later state of the backup's.
- **Fix.** A membership has a version vector: `merged_write_counts` holds the write count of each record that was merged into it.
- **Rejected.** Taking the backup's ID: the home's own earlier backups would lose their order. Relying on the backup history alone: the
  membership may have been removed and inferred again.
- **Cost.** One optional field in `identity/style-membership.json`.
- **Test.** `TestRepeatedRestoreAfterAJoinKeepsTheLaterStyles`.
