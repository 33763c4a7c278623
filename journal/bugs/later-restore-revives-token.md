# A second restore revived a removed token and a revoked worker

- **Found by** an independent tester (a model).
- **Symptom.** After a start between the restores of two backups, both worked again.
- **Cause.** The stale home deleted the grants that it had, and its total revocation hid the missed one from then on.
- **Fix.** It suspends every grant but its own later ones, until it has the missing decisions. See [merging two homes](../merging-homes.md).
- **Cost.** A stale home also replaces the built-in owner's token.
- **Tests.** `TestRestoreAfterAStartRevivesNothingAndEndsNothingElse`, `TestGrantOfAStaleHomeEndsOnlyWithALaterMissedRevocation`,
  `TestSuspensionOutlastsARollbackOfTheCluster`.
