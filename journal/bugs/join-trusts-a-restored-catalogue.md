# A join trusted the catalogue of a restored cluster

A lead from a model's review, confirmed by the tests below.

- **How it showed.** A home was lost before it had connected to the restored cluster. If the backup lacked its catalogue entry, the new home made no check for held pairs. Otherwise it accepted the pairs of the backup's time, of which some may have been made private and held since.
- **Cause.** Nothing distinguished such an entry from a current one, or a missing one from that of a new studio.
- **Fix.** A restore sets `StudioProfile.predates_restore` for every studio that has joined, until it publishes again. A join accepts a revision of such an entry only if it is also the latest in the home's own history.
- **Rejected.** Clearing the revisions: every intact home would wait after `--new-authority`, and partners would lose the revisions of offline studios.
- **Cost.** One field, and a `studio share` per style in such a home.
- **Limit.** If the home and the cluster are both restored to the same earlier revision, no record of the later holds exists (lost-holds, the expected failure `TestKnownBugRestoringHomeAndClusterToBeforeAHoldReleasesHeldPairs`).
- **Tests.** `TestRestoreMarksStaleProfilesUntilTheyArePublished`, `TestRevisionOfARestoredCatalogueNeedsTheHomesHistory`.
