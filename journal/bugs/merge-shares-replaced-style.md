# A merge gave a withdrawn style the sharing of the earlier one of its name (merged-replacement)

Found by an independent tester (a model), on real processes.

- **How it showed.** While the standby was off, the agent replaced the style `flats` by other pairs, and withdrew it. The standby was promoted with a data directory that lacked the new definition, and the owner shared the `flats`
  that it showed. That stale home uploaded nothing. After the first home had returned and merged, a partner's mix used the later style's pairs.
- **Cause.** A consent names a style by its name alone, and applies to whichever style has that name at its position in the log.
- **Not fixed.** The record would have to name the generation that its author saw, and every reader would have to ignore it for another one. The coordinator has already committed the wider consent by then, and a home of
  2f407166 would derive another policy from the same log. Refusing such a widening in a stale home would block the documented confirmation after a restore. Neither was built.
- **Test.** `TestKnownBugSharingAnOlderStyleSharesItsWithdrawnSuccessorAfterAMerge`.
