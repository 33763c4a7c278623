# An upgraded home on a restored cluster has a permanent notice of holders

review10-home/03, found by an independent tester (a model). It is open, and a cost of recorded-mix-hides-lost-holder.md.

- **How it shows.** 178d49d has restored the cluster without a loss. After the upgrade, `studio uses` names each holder of any style as a possible
  holder of every style. A home from `studio restore` on a restored cluster does the same.
- **Cause.** No release writes `ended-mixes-1`, and a log that begins after a restore cannot exclude a lost mix.
- **Rejected by reasoning.** Marking the log when a release's store is migrated: that store may itself be rebuilt or from an older backup, and
  lack a mix that the cluster has lost. If its requester has another recorded mix, a real holder would be omitted, as in review6-home/01.
  A log in the backup lacks the later heads likewise. Naming too many possible holders is the smaller error.
- **Needed.** Styles or counts of heads in the roster, which a restore by 178d49d has not kept.
- **Test.** `TestKnownBugUpgradedHomeNamesAHolderAfterALosslessRestore`.
