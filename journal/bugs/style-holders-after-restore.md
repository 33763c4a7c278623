# A restore forgot who holds a studio's style

**IDs:** operator/11. **Found by** an independent tester (a model).

**How it showed.** `studio leave` said that nobody held the style, after a restore of a backup from before the mix.

**Cause.** The list came only from the coordinator's index, which the roster lacked.

**Fix.** The roster carries the holders, and a restore unites them. That alone left the case without a newer roster, so `studio leave` also
adds the agent's own records. `admin studio remove` has no such source, and says on a restored cluster what its list can lack.

**Tests.** `TestRestoreRemovesARejoinedStudioAndKeepsItsHolders`,
`TestLeavingListsAHolderThatARestoreHasLost`.

**Cost.** Each node scans the index once a second, outside the state machine's lock. It has one key for each pair of studios.
