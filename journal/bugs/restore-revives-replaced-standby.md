# A restore revived a standby that 2f407166 had replaced

Found by an independent tester (a model).

**How it showed.** A standby was replaced under 2f407166. After the upgrade, an earlier backup was restored without a later roster. The replacement was refused, and the
removed home copied later data and took over.

**Cause.** That release recorded no removed keys, and a home inferred an old removal only from a stored lease without homes.

**Fix.** A home keeps the last counter that 2f407166 has stored. An unknown peer in a restored lease below that counter was removed. The peer's report is
compared if there is one, because the peer can raise the lease's own counter. The same rule keeps a restored backup from between a removal and an addition
from removing the current standby.

**Cost.** `identity/lease.json` has one more field, which 2f407166 ignores. A lease that comes from a roster or from the peer's promotion has no usable counter,
so an original then keeps its stored homes. That is wrong for an original of 2f407166 that slept while its promoted copy replaced the standby, if it
connects before that copy and the new standby. Waiting for the peer's report would instead stop every studio whose removed home is gone. Rosters now
[list the removed keys](outdated-home-revives-removed-standby.md).

**Tests.** `TestStandbyThatThePreviousReleaseHasReplacedStaysRemoved`, `TestOutdatedHomeOfThePreviousReleaseKeepsALaterStandby`.
