# The loss of a whole home without a backup released held pairs

lost-holds. Found by a model that reviewed the earlier fixes.

- **How it showed.** The new home gave every pair to the style in which its files were. On the real programs, 2,000 held pairs entered the shared style, and a partner completed a mix with it.
- **Cause.** No disk has the record any more. The data set gets no file but `styles/NAME.txt`, and the coordinator must not learn file names or private styles.
- **A wrong argument.** An earlier entry said that two studios, of which one had released the pairs, look the same after the loss. They do not: the catalogue has the revision of each shared style, a hash of its pairs, and only the release changes it. That cannot name the held pairs, but it shows whether there can be any.
- **Fix.** A join in a home without records, or in a restored one, stores those revisions in `identity/expected-revisions.json`, before the credentials. The first import of a shared style fails unless it has that revision. `studio share` for the style ends the check.
- **First attempt.** A restored history ended the check too. But a backup knows only the pairs of its time, so pairs that were added and held after it were released.
- **Rejected.** Sharing nothing after each such join stops the mixes of studios whose pairs are unchanged. Withdrawing the style would leave its mixes permanently. Asking the coordinator at the import would make a new home's own mixes need a connection.
- **Cost.** One call per first join of a home, and a new file. A studio whose shared pairs changed after the lost home's last import, or whose default style was private, must repeat `studio share` although it held nothing.
- **Limits.** The owner's `studio share` in the new home shares whatever is in the style, as the join warns. There is no check where the coordinator has no catalogue entry: after a removal, and at feature level 1. Nor is there one after a restore without a join, which needs no connection. Two sets of pairs have the same revision with probability 2^-32.
- **Tests.** `TestLossOfBothDirectoriesReleasesNoPairUntilTheOwnerDecides`, which replaces the expected failure, `TestRestoredHomeReleasesNoPairThatWasHeldAfterItsBackup`, `TestNewHomeSharesTheUnchangedPairsAndLaterOnes`, `TestReplacementHomeSharesOtherPairsOnlyAfterADecision`.
