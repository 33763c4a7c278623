# A restore does not merge two ledgers (open)

unmerged-ledgers

- **Found by** an independent tester (a model), as a lead from the code.
- **Symptom.** A home whose agent has run before the restore is refused. After `state/store` is moved away, as the refusal advises, the
  ledger entries since the join are only in the moved directory.
- **Cause.** A restore keeps one whole store, the home's or the backup's.
- **Fix.** None was attempted, for lack of time. It needs a crash-safe merge of the ledgers and the mix records.
- **Test.** `TestKnownBugRestoreDoesNotMergeTwoLedgers`, an expected failure, shows the refusal.
