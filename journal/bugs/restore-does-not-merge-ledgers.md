# A restore did not merge two ledgers

unmerged-ledgers

- **Found by** an independent tester (a model), as a lead from the code.
- **Symptom.** A home whose agent had run before the restore was refused. After `state/store` was moved away, as the refusal advised, the
  ledger entries since the join were only in the moved directory.
- **Cause.** A restore kept one whole store, the home's or the backup's.
- **Fix.** It merges the backup's records into any store of the same owner (`store/merge.go`).
  - Ledger keys hold a time and a random ID, so the ledger is the union. Of two states of one entry the larger stays, unless the home's is partial.
  - A mix takes the later status, the higher disclosure, the revisions of both, and any veto or deletion. The home's name takes precedence.
  - The home's generator stays, unless it is of an earlier version or was trained again without the division of the studio's own share.
  - The list cursor returns to 0, so the coordinator's later deletions and uploads apply to the added records.
  - Each write is idempotent, so an interrupted restore can be repeated.
  - A home that joined a replaced authority does not know the consortium's first ID. If it has a store, the backup's records take the home's ID.
- **Measured.** With real processes, a backup with 50,543 bytes in deltas and a rejoined home with 21,207 gave a ledger with 71,750.
- **Rejected.** Merging into the extracted store and replacing the home's: it needs a second crash-safe rename, and loses the events and the
  training state. Keeping either record of a number that two mixes use: it would hide the other's disclosure, so that restore is refused.
- **Cost.** The restore opens the home's database, and so migrates or rebuilds it. The next start reads the coordinator's whole list. An entry
  that an earlier release deleted after the backup returns, which overstates the total (release-ledger-deletion, open). That release left no tombstone,
  so the store equals one that has lost the entry by damage, and omitting it would understate what left the studio. See
  `TestKnownBugRestoreReturnsALedgerEntryThatAReleaseDeleted`. An ID that both stores use names the home's mix.
- **Test.** `backup/records_test.go`. The last assertion of `TestRestoreKeepsTheLaterRecordsOfAStore` required the refusal, and now requires
  the name and both entries.
