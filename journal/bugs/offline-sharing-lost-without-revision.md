# A home without a known revision lost a confirmed offline `share all`

A lead of an independent tester (a model).

- **How it showed.** An upgraded home, or a new one of a studio that had joined before, accepted `studio share all` offline. After a restart and its first connection, it shared with none.
- **Cause.** Neither had a record of the coordinator's revision, so every revision but the first looked like another home's withdrawal.
- **Fix.** `studio join` reads and records the revision. A home that still has none, as after an upgrade, fails an unconfirmed widening instead of promising to send it. Restrictions work offline as before.
- **Rejected.** Comparing the coordinator's consent with the home's earlier one. 178d49d stored no revision, so an upgraded copy could not see that another agent has since repeated `share none`, and would undo that.
- **Cost.** One more call per first join of a home. An upgraded home must connect once before it can widen its consent offline.
- **Tests.** `TestJoinInANewHomeKeepsAWiderConsentFromBeforeTheFirstConnection`, `TestUnconfirmedWideningFailsOnlyInAHomeWithoutARevision`.
