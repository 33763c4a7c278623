# A rebuilt record had the counts of the cluster's backup

rebuilt-counts, the remainder of operator6/05, found by an independent tester (a model).

- **How it showed.** After a restore of the cluster and a loss of `state/`, a mix was `complete` with 0 rounds.
- **Cause.** `ended-mixes-1` kept the state, the drops and the disclosure, but no counts.
- **Fix.** For a success or a cancellation it also keeps the version, the refused rounds and each member's contributions. The first start adds
  those of stored mixes. A rebuilt cancellation now has the version of a backup's record, so a restore takes the one that ended first.
- **Rejected by reasoning.** Taking the version from `shown-versions-1`: it has only the versions that were shown, and no member's count.
- **Cost.** Up to 48 bytes for each mix and 24 for each member, and as many entries in memory.
- **Still open.** A failed mix has the status that the restored coordinator reports, with its counts. No fix was tried:
  `TestKnownBugRebuiltFailureHasTheCountsOfTheClusterBackup`.
- **Tests.** `TestRebuiltRecordHasTheFinalCounts`, `TestRebuiltCancellationHasTheFinalCounts`,
  `TestReportedCancellationBeatsARebuiltOneOfItsVersion`, `TestStoredEndLogHasTheDropsAndCounts`.
