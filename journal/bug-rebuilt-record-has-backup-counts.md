# A rebuilt record has the counts of the cluster's backup

rebuilt-counts, the remainder of operator6/05, found by an independent tester (a model). It is open.

- **How it showed.** After a restore of the cluster and a loss of `state/`, a mix was `complete` with 0 rounds.
- **Cause.** `ended-mixes-1` keeps the state, the drops and the disclosure, but no counts.
- **Rejected by reasoning.** Taking the version from `shown-versions-1`: it has only the versions that were shown, and no member's count. A version
  below the final one, with no contributions, would be wrong too. A complete fix needs the whole final status outside `state/`.
- **Test.** `TestKnownBugRebuiltRecordHasTheCountsOfTheClusterBackup`.
