# An upgraded home refused its own backup

upgraded-restore, found by an independent tester (a model).

- **Symptom.** Restoring a backup of 178d49d or 1dd2685 into the same home after the upgrade failed with "lacks records of the backup".
- **Cause.** The newest ledger entry was the only evidence that a store continues a backup. A backup with a mix and no entry, as in the first
  10 s of an agent that has uploaded nothing, gave none. With a delay of 12 s before the backup the same steps passed. A store of 1dd2685 that no
  later agent had opened was always refused.
- **Fix.** The restore needs no such evidence, and merges the stores. See
  [restore-does-not-merge-ledgers.md](restore-does-not-merge-ledgers.md).
- **Test.** `TestHomeRestoresItsOwnBackupThatHasAMixAndNoLedger`, `TestRestoreMergesIntoAStoreOfFormatVersion1ThatNoAgentUses`.
