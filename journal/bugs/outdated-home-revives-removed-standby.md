# An outdated home revived a removed standby after a restore from a roster (roster-standby)

Found by an independent tester (a model), and left open by [an earlier fix](restore-revives-replaced-standby.md).

**How it showed.** A home slept while its promoted copy replaced the standby. After a restore of the cluster it connected first, and repeated the addition of the removed standby.

**Cause.** Only the home that had removed a standby knew of that. A roster had just the present keys, so the outdated home could not tell a lost addition from a later removal.
The same happened, in any release, if the copy had only removed the standby.

**Fix.** The coordinator keeps each studio's last 32 removed keys, and refuses to add one again. Rosters have them, including those that only the audit events of 2f407166 name, and a restore or a
recovery unites the lists of all rosters. A home reads them with the lease. The lease's counter in the roster was rejected, because the roster would change with every update of a lease.

**Cost.** Feature level 5, which a restore or a recovery from such a roster reaches at once. 32 bytes per removal in the state and in the roster.

**Limit.** A roster of 2f407166 has no such keys. It is equal whether the listed standby precedes or follows the one that the home has stored. Waiting for the listed one would stop each studio whose removed home is gone.

**Tests.** `TestOutdatedHomeRevivesNoStandbyThatARosterListsAsRemoved`, `TestRosterKeepsTheKeyOfARemovedHomeRemoved`.
